// The cluster's figures, in groups. Each has a sentence that explains it.

import { createElement, formatNumber, getElement, updateChildren } from "./elements.js";

const BOTTLENECKS = { tokens: "output tokens", prompts: "prompts", kv_memory: "KV memory" };

const formatPercent = (rate, digits = 0) => (rate === null ? formatNumber(null) : `${(100 * rate).toFixed(digits)}%`);
const formatGigabytes = (byteCount) => (byteCount / 1e9).toFixed(1);

function listCapacityFigures({ load, totals }) {
  const bottleneck = load.bottleneck ? ` Most of it is ${BOTTLENECKS[load.bottleneck]}.` : "";
  const target = formatPercent(load.target_utilization);
  return [
    ["Utilization", formatPercent(load.utilization), `The work asked for in the last 30 s, with refused prompts, over the capacity.${bottleneck}`, load.utilization > load.target_utilization],
    ["Ready pipelines", `${totals.ready_pipelines} / ${totals.expected_pipelines}`, "Ready, of those expected. `stagewire resize` sets the expected number.", totals.ready_pipelines < totals.expected_pipelines],
    ["Pipelines needed", load.pipelines_needed, `For this load, at a utilization of at most ${target} and at least half of the idle speed.`, load.pipelines_needed > totals.ready_pipelines],
  ];
}

function listRequestFigures({ activity, drafts }) {
  const acceptance = formatPercent(drafts.accepted_count / drafts.proposed_count);
  const refusedCount = activity.prompts.overloaded + activity.prompts.limited;
  return [
    ["Running requests", activity.running_request_count, "They are receiving tokens."],
    ["Waiting requests", activity.waiting_request_count, "They wait for their first token, or for a pipeline."],
    ["429s in 30 s", refusedCount, "Prompts refused for overload, or by the limit of an API key.", refusedCount > 0],
    ["Failovers", activity.failover_count, "Streams that continued on another pipeline or entry node, in total."],
    ...(drafts.proposed_count ? [["Drafts accepted", acceptance, "Guessed tokens of the last 30 s that were right. They use only idle time."]] : []),
  ];
}

function listNodeFigures({ totals }) {
  const nodes = totals.stage_nodes;
  const unusableCount = nodes.failed + nodes.blocked + nodes.other_model + nodes.unresponsive;
  return [
    ["Serving stages", nodes.serving, "Stage nodes that are part of a pipeline."],
    ["Spares", nodes.spare, "Stage nodes that can replace a lost one."],
    ["Loading", nodes.loading, "Stage nodes that are loading their weights."],
    ["Unusable stages", unusableCount, "They fail, do not answer, or have another model.", unusableCount > 0],
    ["Entry nodes", totals.entry_nodes, "They accept prompts, record them and stream the answers."],
  ];
}

function listCacheFigures({ kv_cache: cache }) {
  const misses = Object.entries(cache.miss_rates).filter(([cause]) => cause !== "new");
  return [
    [`Cached in ${cache.window_s / 60} min`, formatPercent(cache.hit_rate, 1), "Prompt tokens that needed no prefill."],
    ...misses.map(([cause, rate]) => [`Missed: ${cause.replace("_", " ")}`, formatPercent(rate, 1), "Prompt tokens that were computed again."]),
    ["KV memory, GB", `${formatGigabytes(cache.memory_bytes)} / ${formatGigabytes(cache.budget_bytes)}`, "Used, of the stages' budgets."],
    ["KV disk, GB", formatGigabytes(cache.disk_bytes), "Blocks of idle conversations on the stages' disks."],
    ["Conversations without a copy", cache.conversations_without_copy, "A lost stage would make them compute their context again."],
  ];
}

const GROUPS = { Capacity: listCapacityFigures, Traffic: listRequestFigures, Machines: listNodeFigures, "KV cache": listCacheFigures };

function createTile([name, value, explanation, needsAttention = false]) {
  const text = typeof value === "number" ? formatNumber(value) : value;
  const attributes = { title: explanation, class: needsAttention ? "attention" : "" };
  return createElement("div", attributes, createElement("dt", {}, name), createElement("dd", {}, text));
}

export function renderTotals(cluster) {
  const panels = Object.entries(GROUPS).map(([title, listFigures]) => {
    const list = createElement("dl", {}, ...listFigures(cluster).map(createTile));
    return createElement("section", { class: "panel" }, createElement("h2", {}, title), list);
  });
  updateChildren(getElement("totals"), panels);
}
