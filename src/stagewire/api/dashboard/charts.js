// Line charts of the rates and latency quantiles between consecutive polls.

import { createElement, createSvgElement, formatNumber, getElement } from "./elements.js";

const WINDOW_S = 120;
const [LEFT, RIGHT, TOP, BOTTOM] = [46, 416, 8, 84];

class Chart {
  constructor(id, seriesNames) {
    this.seriesNames = seriesNames;
    this.samples = [];
    this.legend = createElement("div", { class: "chart-values" });
    this.svg = createSvgElement("svg", { viewBox: "0 0 420 102", "aria-hidden": "true" });
    getElement(id).append(this.legend, this.svg);
  }

  addSample(time, values) {
    this.samples = this.samples.filter((sample) => sample.time > time - WINDOW_S && sample.time < time);
    this.samples.push({ time, values });
    const maximum = roundUp(Math.max(1, ...this.samples.flatMap((sample) => sample.values)));
    const getX = (sample) => RIGHT - ((time - sample.time) / WINDOW_S) * (RIGHT - LEFT);
    const getY = (value) => BOTTOM - (value / maximum) * (BOTTOM - TOP);
    const gridLines = [0, maximum / 2, maximum].flatMap((value) => [
      createSvgElement("line", { x1: LEFT, x2: RIGHT, y1: getY(value), y2: getY(value) }),
      createSvgElement("text", { x: LEFT - 6, y: getY(value) + 4, "text-anchor": "end" }, formatNumber(value)),
    ]);
    const paths = this.seriesNames.map((_, series) => {
      const commands = this.samples.map((sample, index) => {
        if (sample.values[series] === null) return "";
        const isConnected = index > 0 && this.samples[index - 1].values[series] !== null;
        return `${isConnected ? "L" : "M"}${getX(sample)},${getY(sample.values[series])}h0`;
      });
      return createSvgElement("path", { class: `series-${series}`, d: commands.join("") });
    });
    this.svg.replaceChildren(
      ...gridLines,
      ...paths,
      createSvgElement("text", { x: LEFT, y: 99 }, `${WINDOW_S} s ago`),
      createSvgElement("text", { x: RIGHT, y: 99, "text-anchor": "end" }, "now"),
    );
    this.legend.replaceChildren(
      ...this.seriesNames.map((name, series) =>
        createElement("span", { class: `series-${series}` }, `${name} ${formatNumber(values[series])}`),
      ),
    );
  }
}

function roundUp(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return [1, 2, 4, 6, 8, 10].find((step) => step * magnitude >= value) * magnitude;
}

// Interpolates within a bucket, as Prometheus's histogram_quantile does. Returns null without observations.
function computeQuantileMs(bounds, counts, quantile) {
  let rank = quantile * counts.reduce((sum, count) => sum + count, 0);
  for (const [index, count] of counts.entries()) {
    if (count > 0 && rank <= count) {
      const lower = bounds[index - 1] ?? 0;
      return 1000 * (lower + (((bounds[index] ?? lower) - lower) * rank) / count);
    }
    rank -= count;
  }
  return null;
}

const throughputChart = new Chart("throughput-chart", ["current"]);
const latencyCharts = {
  inter_token_latency_seconds: new Chart("inter-token-chart", ["median", "p99"]),
  time_to_first_token_seconds: new Chart("first-token-chart", ["median", "p99"]),
};
let previous = null;

export function updateCharts(nodeId, activity) {
  if (previous?.nodeId !== nodeId) previous = activity; // A restart resets the counters.
  const time = activity.monotonic_time;
  const elapsedS = time - previous.monotonic_time;
  throughputChart.addSample(time, [elapsedS ? (activity.token_count - previous.token_count) / elapsedS : null]);
  for (const [name, chart] of Object.entries(latencyCharts)) {
    const counts = activity.histograms[name].map((count, index) => count - previous.histograms[name][index]);
    const quantiles = [0.5, 0.99].map((quantile) => computeQuantileMs(activity.bucket_bounds_s, counts, quantile));
    chart.addSample(time, quantiles);
  }
  previous = { nodeId, ...activity };
}
