// The prompt box: streams one chat completion at a time.

import { sendRequest } from "./api.js";
import { getElement } from "./elements.js";

const [form, answer, statusLine] = ["prompt-form", "answer", "answer-status"].map(getElement);
const [sendButton, cancelButton] = ["send", "cancel"].map(getElement);
let requestId = null;

async function* readChunks(response) {
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  let remainder = "";
  for (;;) {
    const { value, done } = await reader.read();
    if (done) throw new Error("The connection closed before the end of the stream.");
    const lines = (remainder + value).split("\n");
    remainder = lines.pop();
    for (const line of lines) {
      if (line === "data: [DONE]") return;
      if (line.startsWith("data: ")) yield JSON.parse(line.slice("data: ".length));
    }
  }
}

async function streamAnswer(content) {
  const body = { messages: [{ role: "user", content }], stream: true, stream_options: { include_usage: true } };
  const response = await sendRequest("v1/chat/completions", { method: "POST", body: JSON.stringify(body) });
  requestId = response.headers.get("X-Request-Id");
  statusLine.textContent = `Accepted as ${requestId}`;
  cancelButton.hidden = false;
  for await (const chunk of readChunks(response)) {
    if (chunk.error) throw new Error(chunk.error.message);
    answer.append(chunk.choices[0]?.delta.content ?? "");
    answer.scrollTop = answer.scrollHeight;
    if (chunk.usage) statusLine.textContent = `Completed ${requestId}: ${chunk.usage.completion_tokens} tokens`;
  }
}

function showError(error) {
  statusLine.textContent = `Error: ${error.message}`;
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
    sendRequest(`v1/requests/${requestId}/cancel`, { method: "POST" }).catch(showError);
  });
}
