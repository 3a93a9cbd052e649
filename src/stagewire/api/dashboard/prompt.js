// The prompt box: streams one chat completion at a time, and resumes it after a lost connection.

import { isTemporary, sendRequest } from "./api.js";
import { getElement } from "./elements.js";
import { createRequestLink, describeEnd } from "./timeline.js";

const RETRY_INTERVAL_MS = 1000;
const SCROLL_TOLERANCE_PX = 4;

const [form, answer, statusLine] = ["prompt-form", "answer", "answer-status"].map(getElement);
const [sendButton, cancelButton] = ["send", "cancel"].map(getElement);
let request = null;

class GenerationError extends Error {}

// Yields each complete server-sent event as an object with its `id` and `data` fields.
async function* readEvents(response) {
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  let remainder = "";
  for (;;) {
    const { value, done } = await reader.read();
    if (done) throw new Error("The connection closed before the end of the stream.");
    const frames = (remainder + value).split("\n\n");
    remainder = frames.pop();
    for (const frame of frames) {
      yield Object.fromEntries(frame.split("\n").map((line) => line.split(/: (.*)/s, 2)));
    }
  }
}

function appendText(text) {
  const isAtBottom = answer.scrollHeight - answer.scrollTop - answer.clientHeight < SCROLL_TOLERANCE_PX;
  answer.append(text);
  if (isAtBottom) answer.scrollTop = answer.scrollHeight;
}

async function readAnswer(response) {
  statusLine.replaceChildren("Accepted as ", createRequestLink(request.id));
  for await (const { id, data } of readEvents(response)) {
    if (data === "[DONE]") return;
    const chunk = JSON.parse(data);
    if (chunk.error) throw new GenerationError(chunk.error.message);
    appendText(chunk.choices[0]?.delta.content ?? "");
    if (id !== undefined) request.headers["Last-Event-ID"] = id;
    request.finishReason ??= chunk.choices[0]?.finish_reason;
    if (chunk.usage) {
      const length = `${chunk.usage.completion_tokens} tokens${describeEnd(request.finishReason)}`;
      statusLine.replaceChildren("Completed ", createRequestLink(request.id), `: ${length}`);
    }
  }
}

async function streamAnswer(content) {
  const body = { messages: [{ role: "user", content }], stream: true, stream_options: { include_usage: true } };
  request = { id: null, headers: {}, isCancelled: false, submission: new AbortController() };
  statusLine.textContent = "Waiting for this entry node to accept the prompt";
  cancelButton.hidden = false;
  const options = { method: "POST", body: JSON.stringify(body), signal: request.submission.signal };
  let response = await sendRequest("v1/chat/completions", options);
  request.id = response.headers.get("X-Request-Id");
  for (;;) {
    try {
      response ??= await sendRequest(`v1/requests/${request.id}/stream`, { headers: request.headers });
      return await readAnswer(response);
    } catch (error) {
      if (request.isCancelled || error instanceof GenerationError || !isTemporary(error)) throw error;
      response = null;
      statusLine.textContent = `Reconnecting to resume ${request.id}: ${error.message}`;
      await new Promise((resolve) => setTimeout(resolve, RETRY_INTERVAL_MS));
    }
  }
}

function showError(error) {
  const subject = request.id ? [" in ", createRequestLink(request.id)] : [];
  statusLine.replaceChildren("Error", ...subject, `: ${error.message}`);
}

export function initializePromptBox() {
  form.addEventListener("submit", async (event) => {
    event.preventDefault();
    sendButton.disabled = true;
    answer.textContent = statusLine.textContent = "";
    await streamAnswer(getElement("prompt").value).catch(showError);
    sendButton.disabled = false;
    cancelButton.hidden = true;
  });
  getElement("prompt").addEventListener("keydown", (event) => {
    if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
    event.preventDefault();
    sendButton.click();
  });
  cancelButton.addEventListener("click", () => {
    request.isCancelled = true;
    if (!request.id) return request.submission.abort(new Error("Cancelled before the entry node confirmed the prompt."));
    sendRequest(`v1/requests/${request.id}/cancel`, { method: "POST" }).catch(showError);
  });
}
