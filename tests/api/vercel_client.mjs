// Holds a conversation with the Vercel AI SDK's default provider. Each turn uses another of the entry node URLs.

import { createOpenAI } from "@ai-sdk/openai";
import { generateText, streamText } from "ai";

const [first, second] = process.argv.slice(2).map((url) => createOpenAI({ baseURL: `${url}/v1` })("synthetic"));
const options = { maxOutputTokens: 20, maxRetries: 0 };
const messages = [{ role: "user", content: "Hello" }];

const stream = streamText({ ...options, model: first, messages });
messages.push(...(await stream.response).messages, { role: "user", content: "Why?" });
const result = await generateText({ ...options, model: second, messages });

console.log(JSON.stringify([await stream.text, result.text]));
