// Polls the entry node and updates the page.

import { AuthenticationError, fetchJson, getApiKey, setApiKey } from "./api.js";
import { updateCharts } from "./charts.js";
import { renderEvents, renderPipelines, renderTotals } from "./cluster.js";
import { getElement } from "./elements.js";
import { initializePromptBox } from "./prompt.js";

const POLL_INTERVAL_MS = 1000;

function showHealth(text, isHealthy) {
  getElement("health").textContent = text;
  getElement("health").classList.toggle("healthy", isHealthy);
}

async function refreshPage() {
  const content = getElement("content");
  try {
    const [cluster, activity, health] = await Promise.all(["v1/cluster", "v1/cluster/activity", "health"].map(fetchJson));
    getElement("identity").textContent = `Model ${cluster.model}, as seen by entry node ${cluster.node_id}`;
    showHealth(health.reason ?? "Healthy", !health.reason);
    renderTotals(cluster);
    renderPipelines(cluster);
    renderEvents(activity.events);
    updateCharts(cluster.node_id, activity);
    content.hidden = false;
    content.classList.remove("stale");
  } catch (error) {
    if (error instanceof AuthenticationError) {
      showHealth(getApiKey() ? "Invalid API key" : "API key required", false);
      content.hidden = true;
      getElement("key-form").hidden = false;
      getElement("api-key").focus();
      return;
    }
    showHealth(`No data from this entry node: ${error.message}`, false);
    content.classList.add("stale");
  }
  setTimeout(refreshPage, POLL_INTERVAL_MS);
}

getElement("key-form").addEventListener("submit", (event) => {
  event.preventDefault();
  setApiKey(getElement("api-key").value.trim());
  event.target.reset();
  event.target.hidden = true;
  refreshPage();
});
initializePromptBox();
refreshPage();
