// Polls the entry node and updates the page.

import { StatusError, fetchJson, getApiKey, setApiKey } from "./api.js";
import { renderCharts } from "./charts.js";
import { renderEvents, renderPipelines, renderProblems } from "./cluster.js";
import { getElement, updateChildren } from "./elements.js";
import { initializeNodeSearch, renderNodes } from "./nodes.js";
import { initializePromptBox } from "./prompt.js";
import { initializeRequestSearch, showLinkedRequest } from "./timeline.js";
import { renderTotals } from "./totals.js";

const POLL_INTERVAL_MS = 1000;
const HEALTH_LABELS = { healthy: "Healthy", degraded: "Degraded", down: "Down" };

let otherEntryUrls = []; // From the last answer, for when this entry node no longer answers.

function describeModels(models) {
  const [current, previous] = models.map(({ model, fingerprint }) => `${model} (${fingerprint})`);
  return previous ? `Changing from model ${previous} to ${current}` : `Model ${current}`;
}

function showHealth(text, health) {
  updateChildren(getElement("health"), [text]);
  getElement("health").className = `badge ${health}`;
  document.title = `${text} - stagewire`;
}

function showKeyForm() {
  getElement("key-form").hidden = false;
  getElement("api-key").focus();
}

async function refreshPage() {
  const content = getElement("content");
  try {
    const [cluster, { history }] = await Promise.all(["v1/cluster", "v1/cluster/activity"].map(fetchJson));
    otherEntryUrls = cluster.members
      .filter(({ url, status, node_id }) => url && status === "alive" && node_id !== cluster.node_id)
      .map(({ url }) => url)
      .sort();
    const identity = `${describeModels(cluster.models)}, as seen by entry node ${cluster.node_id}`;
    updateChildren(getElement("identity"), [identity]);
    showHealth(HEALTH_LABELS[cluster.health], cluster.health);
    renderProblems(cluster.problems);
    renderTotals(cluster);
    renderPipelines(cluster);
    renderNodes(cluster.members);
    renderEvents(cluster.events);
    renderCharts(history, cluster.activity);
    if (content.hidden) {
      content.hidden = false;
      showLinkedRequest();
    }
    content.classList.remove("stale");
    getElement("change-key").hidden = !getApiKey();
  } catch (error) {
    if (error instanceof StatusError && error.status === 401) {
      showHealth(getApiKey() ? "Invalid API key" : "API key required", "down");
      content.hidden = true;
      showKeyForm();
      return;
    }
    showHealth("No data from this entry node", "down");
    const message = `This entry node does not answer (${error.message}), so the figures below are out of date.`;
    const remedy = "Open the dashboard of another entry node.";
    renderProblems([{ severity: "critical", message, remedy, urls: otherEntryUrls }]);
    content.classList.add("stale");
  }
  setTimeout(refreshPage, POLL_INTERVAL_MS);
}

getElement("key-form").addEventListener("submit", (event) => {
  event.preventDefault();
  setApiKey(getElement("api-key").value.trim());
  event.target.reset();
  event.target.hidden = true;
  if (getElement("content").hidden) refreshPage(); // Otherwise the polling has not stopped.
  else showLinkedRequest();
});
getElement("change-key").addEventListener("click", showKeyForm);
initializeNodeSearch();
initializePromptBox();
initializeRequestSearch();
refreshPage();
