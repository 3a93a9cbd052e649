// The problems, the totals, the grid of pipelines by stages, and the list of recent events.

import { createElement, createLink, formatEpoch, formatNumber, getElement, updateChildren } from "./elements.js";

const TABLE_COUNT = 3;
const MIN_TABLE_ROWS = 4;
const COLUMN_NAMES = ["Pipeline", "Stages", "Epoch", "Streams", "ms/token"];
const STAGE_SYMBOLS = { unresponsive: "?", failed: "!", blocked: "~", vacant: "×" };

export function renderProblems(problems) {
  const items = problems.map(({ severity, message, remedy, command, urls = [] }) =>
    createElement(
      "li",
      { class: `panel ${severity}`, "data-key": remedy },
      createElement("strong", {}, message),
      remedy,
      ...(command ? [createElement("code", {}, command)] : []),
      ...urls.map(createLink),
    ),
  );
  updateChildren(getElement("problems"), items);
}

const formatPercent = (rate) => `${(100 * rate).toFixed(1)}%`;
const formatGigabytes = (byteCount) => (byteCount / 1e9).toFixed(1);

export function renderTotals({ totals, activity, kv_cache: cache }) {
  const misses = Object.entries(cache.miss_rates).filter(([cause]) => cause !== "new");
  const nodes = totals.stage_nodes;
  const values = {
    "Ready pipelines": `${totals.ready_pipelines} / ${totals.expected_pipelines}`,
    "Running requests": formatNumber(activity.running_request_count),
    "Waiting requests": formatNumber(activity.waiting_request_count),
    "429s in 30 s": formatNumber(activity.prompts.overloaded + activity.prompts.limited),
    Failovers: formatNumber(activity.failover_count),
    "Serving stages": formatNumber(nodes.serving),
    Spares: formatNumber(nodes.spare),
    Loading: formatNumber(nodes.loading),
    "Unusable stages": formatNumber(nodes.failed + nodes.blocked + nodes.other_model + nodes.unresponsive),
    "Entry nodes": formatNumber(totals.entry_nodes),
    [`Cached in ${cache.window_s / 60} min`]: cache.hit_rate === null ? formatNumber(null) : formatPercent(cache.hit_rate),
    ...Object.fromEntries(misses.map(([cause, rate]) => [`Missed: ${cause.replace("_", " ")}`, formatPercent(rate)])),
    "KV memory, GB": `${formatGigabytes(cache.memory_bytes)} / ${formatGigabytes(cache.budget_bytes)}`,
    "KV disk, GB": formatGigabytes(cache.disk_bytes),
    "Conversations without a copy": formatNumber(cache.conversations_without_copy),
  };
  const tiles = Object.entries(values).map(([name, value]) =>
    createElement("div", {}, createElement("dt", {}, name), createElement("dd", {}, value)),
  );
  updateChildren(getElement("totals"), tiles);
}

function createStageCell(name, member) {
  const state = member?.state ?? "vacant";
  const label = member ? `${name} at ${member.address}: ${member.description}` : `${name}: vacant`;
  const attributes = { class: `stage ${state}`, title: label, "aria-label": label, "data-name": name };
  return createElement("button", attributes, STAGE_SYMBOLS[state] ?? "");
}

function createPipelineRow(pipeline, membersById) {
  const stageCells = pipeline.stages.map((nodeId, index) =>
    createStageCell(`pipeline/${pipeline.pipeline}/stage/${index}`, membersById.get(nodeId)),
  );
  const isDecoding = pipeline.ready && pipeline.sequence_count > 0;
  return createElement(
    "tr",
    { class: pipeline.ready ? "ready" : "not-ready", "data-key": pipeline.pipeline },
    createElement("td", { title: pipeline.reason ?? "ready" }, pipeline.pipeline),
    createElement("td", {}, createElement("div", { class: "stages" }, ...stageCells)),
    createElement("td", { title: `With its proposer's bits: ${pipeline.epoch}` }, formatEpoch(pipeline.epoch)),
    createElement("td", {}, formatNumber(pipeline.ready ? pipeline.sequence_count : null)),
    createElement("td", {}, formatNumber(isDecoding ? 1000 * pipeline.token_time_s : null)),
  );
}

export function renderPipelines({ members, pipelines }) {
  const membersById = new Map(members.map((member) => [member.node_id, member]));
  const rows = pipelines.map((pipeline) => createPipelineRow(pipeline, membersById));
  const rowsPerTable = Math.max(MIN_TABLE_ROWS, Math.ceil(rows.length / TABLE_COUNT));
  const tables = [];
  while (rows.length) {
    const header = createElement("tr", {}, ...COLUMN_NAMES.map((name) => createElement("th", {}, name)));
    tables.push(createElement("table", {}, header, ...rows.splice(0, rowsPerTable)));
  }
  updateChildren(getElement("pipelines"), tables.length ? tables : ["No stage holds a name."]);
}

export function renderEvents(events) {
  const items = events.map(({ time, message }) => {
    const timeElement = createElement("time", {}, new Date(1000 * time).toLocaleTimeString("en-GB"));
    return createElement("li", { "data-key": time }, timeElement, message);
  });
  if (!items.length) items.push(createElement("li", { class: "muted" }, "None since this entry node started."));
  updateChildren(getElement("events"), items);
}
