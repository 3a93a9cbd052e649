// Streams, resumes and cancels with the openai Node SDK. The arguments are entry node URLs.

import OpenAI from "openai";

const [first, second] = process.argv.slice(2).map((url) => new OpenAI({ baseURL: `${url}/v1` }));
const messages = [{ role: "user", content: "Hello wörld" }];
const options = { model: "synthetic", ignore_eos: true };
const result = { resumed: "" };

result.streamed = await first.chat.completions.stream({ ...options, messages, max_tokens: 20 }).finalContent();

const response = await first.responses.create({ ...options, input: messages, max_output_tokens: 20, background: true });
for await (const event of second.responses.stream({ response_id: response.id })) {
  if (event.type === "response.output_text.delta") result.resumed += event.delta;
}

try {
  for await (const chunk of await first.chat.completions.create({ ...options, messages, stream: true })) {
    await second.post(`/requests/${chunk.id}/cancel`);
  }
} catch (error) {
  result.errorCode = error.code;
}

console.log(JSON.stringify(result));
