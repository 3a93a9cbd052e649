// The problems, the grid of pipelines by stages, and the list of recent events.

import { createElement, createLink, formatNumber, getElement, updateChildren } from "./elements.js";
import { describeState, getShownState } from "./nodes.js";

const TABLE_COUNT = 3;
const MIN_TABLE_ROWS = 4;
const COLUMN_NAMES = ["Pipeline", "Stages", "Epoch", "Streams", "ms/token"];
const STAGE_SYMBOLS = { slow: "s", unresponsive: "?", failed: "!", blocked: "~", vacant: "×" };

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

function createStageCell(name, member) {
  const state = member ? getShownState(member) : "vacant";
  const label = member ? `${name} at ${member.address}: ${describeState(member)}` : `${name}: vacant`;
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
    createElement("td", { class: "muted" }, String(pipeline.epoch || "–")),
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
  if (!items.length) items.push(createElement("li", { class: "muted" }, "None that a running entry node has seen."));
  updateChildren(getElement("events"), items);
}
