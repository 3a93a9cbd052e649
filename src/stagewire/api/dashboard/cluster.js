// The totals, the grid of pipelines by stages, and the list of recent events.

import { createElement, formatEpoch, formatNumber, getElement } from "./elements.js";

const TABLE_COUNT = 3;
const MIN_TABLE_ROWS = 4;
const COLUMN_NAMES = ["Pipeline", "Stages", "Epoch", "Streams", "ms/token"];

function isLive(member) {
  return member?.status === "alive" || member?.status === "suspect";
}

export function renderTotals({ members, pipelines }) {
  const countMembers = (predicate) => formatNumber(members.filter(isLive).filter(predicate).length);
  const readyPipelines = pipelines.filter((pipeline) => pipeline.ready);
  const totals = {
    "Ready pipelines": `${readyPipelines.length} / ${pipelines.length}`,
    "Streams in the cluster": formatNumber(readyPipelines.reduce((sum, pipeline) => sum + pipeline.sequence_count, 0)),
    Stages: countMembers((member) => member.role === "stage" && member.name),
    Spares: countMembers((member) => member.role === "stage" && !member.name),
    "Entry nodes": countMembers((member) => member.role === "entry"),
    "Suspected nodes": countMembers((member) => member.status === "suspect"),
  };
  getElement("totals").replaceChildren(
    ...Object.entries(totals).map(([name, value]) =>
      createElement("div", {}, createElement("dt", {}, name), createElement("dd", {}, value)),
    ),
  );
}

function createStageCell(pipeline, index, member) {
  let status = isLive(member) ? member.status : "vacant";
  if (status === "alive" && pipeline.blocked_link?.includes(member.node_id)) status = "blocked";
  const lines = [`pipeline/${pipeline.pipeline}/stage/${index}: ${status}`, member?.address, member?.site, member?.node_id];
  const symbol = { alive: "", suspect: "?", blocked: "!", vacant: "×" }[status];
  return createElement("span", { class: `stage ${status}`, title: lines.filter(Boolean).join("\n") }, symbol);
}

function createPipelineRow(pipeline, membersById) {
  const stageCells = pipeline.stages.map((nodeId, index) => createStageCell(pipeline, index, membersById.get(nodeId)));
  const isDecoding = pipeline.ready && pipeline.sequence_count > 0;
  return createElement(
    "tr",
    { class: pipeline.ready ? "ready" : "not-ready" },
    createElement("td", {}, pipeline.pipeline),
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
  getElement("pipelines").replaceChildren(...(tables.length ? tables : ["No stage has claimed a name yet."]));
  getElement("problems").replaceChildren(
    ...pipelines
      .filter((pipeline) => !pipeline.ready)
      .map((pipeline) => createElement("li", {}, `Pipeline ${pipeline.pipeline}: ${pipeline.reason ?? "not ready"}`)),
  );
}

function describeEvent(event) {
  if (event.event === "rewiring") return `Pipeline ${event.pipeline} committed epoch ${formatEpoch(event.epoch)}`;
  if (event.event === "failover") {
    return `A stream moved from pipeline ${event.from_pipeline ?? "–"} to ${event.to_pipeline} (${event.reason})`;
  }
  const change = { alive: "is alive again", suspect: "is suspected", dead: "was declared dead", left: "left" };
  return `${event.name ?? `The ${event.role} node`} at ${event.address} ${change[event.status]}`;
}

export function renderEvents(events) {
  const items = events
    .toSorted((first, second) => second.time - first.time)
    .map((event) => {
      const time = createElement("time", {}, new Date(1000 * event.time).toLocaleTimeString("en-GB"));
      return createElement("li", {}, time, describeEvent(event));
    });
  if (!items.length) items.push(createElement("li", { class: "muted" }, "None since this entry node started."));
  getElement("events").replaceChildren(...items);
}
