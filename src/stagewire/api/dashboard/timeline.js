// Looks a request up by its id, and draws its timeline. The id is in the page's fragment, so a link can share it.

import { fetchJson, isTemporary } from "./api.js";
import { createElement, formatDuration, formatNumber, getElement } from "./elements.js";

const FRAGMENT_PREFIX = "#request=";
const POLL_INTERVAL_MS = 1000;
const FINAL_STATUSES = ["completed", "failed", "cancelled"];

const [input, result] = ["request-id", "request-result"].map(getElement);
let lookupCount = 0;

export function createRequestLink(requestId) {
  const link = createElement("a", { href: FRAGMENT_PREFIX + requestId }, requestId);
  link.addEventListener("click", () => link.hash === location.hash && showLinkedRequest()); // No hashchange follows.
  return link;
}

export function describeEnd(finishReason) {
  return finishReason === "length" ? ", cut off at its token limit" : "";
}

function createSpanRow({ name, start_s, duration_s, description }, total_s) {
  const [x, width] = [start_s, duration_s].map((seconds) => (100 * seconds) / (total_s || 1));
  const bar = createElement("div", { class: "bar" });
  // The content security policy forbids the style attribute, but not its properties.
  Object.assign(bar.style, { marginLeft: `min(${x}%, 100% - 3px)`, width: `${Math.min(width, 100 - x)}%` });
  return createElement(
    "li",
    { class: name },
    createElement("b", {}, name),
    createElement("span", { class: "duration" }, name === "failover" ? `at ${formatDuration(start_s)}` : formatDuration(duration_s)),
    createElement("div", { class: "track" }, bar),
    createElement("span", { class: "description" }, description),
  );
}

function describeRequest({ status, token_count, finish_reason, error, timeline }) {
  const outcome = `Status: ${status}, ${formatNumber(token_count)} tokens${describeEnd(finish_reason)}`;
  const ending = error ? ` ${error.code}: ${error.message}` : "";
  if (!timeline) return [createElement("p", {}, `${outcome}.${ending} No timeline was recorded.`)];
  const trace = timeline.trace_id ? ` Trace ${timeline.trace_id}.` : "";
  return [
    createElement("p", { id: "request-summary" }, timeline.summary),
    createElement("p", { class: "muted" }, `${outcome}, in ${formatDuration(timeline.duration_s)}.${trace}${ending}`),
    createElement("ol", { id: "spans" }, ...timeline.spans.map((span) => createSpanRow(span, timeline.duration_s))),
  ];
}

async function showRequest(requestId) {
  const lookupNumber = ++lookupCount;
  for (let isFinal = false; !isFinal; await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS))) {
    let elements;
    try {
      const request = await fetchJson(`v1/requests/${encodeURIComponent(requestId)}`);
      [elements, isFinal] = [describeRequest(request), FINAL_STATUSES.includes(request.status)];
    } catch (error) {
      const hint = error.status === 404 ? " Only the API key that sent a request can read it, until it expires." : "";
      isFinal = !isTemporary(error);
      const text = `Error: ${error.message}.${isFinal ? hint : " Retrying."}`;
      elements = [createElement("p", { class: "error" }, text.replace("..", "."))];
    }
    if (lookupNumber !== lookupCount) return;
    result.replaceChildren(...elements);
  }
}

export function showLinkedRequest() {
  if (!location.hash.startsWith(FRAGMENT_PREFIX)) return;
  input.value = location.hash.slice(FRAGMENT_PREFIX.length);
  showRequest(input.value);
  getElement("request-panel").scrollIntoView({ block: "center" });
}

export function initializeRequestSearch() {
  addEventListener("hashchange", showLinkedRequest);
  getElement("request-form").addEventListener("submit", (event) => {
    event.preventDefault();
    history.replaceState(null, "", FRAGMENT_PREFIX + input.value.trim());
    showRequest(input.value.trim());
  });
}
