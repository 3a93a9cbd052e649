// Line charts of the samples that the entry node takes each second.

import { createElement, createSvgElement, formatNumber, getElement, updateChildren } from "./elements.js";

const WINDOW_S = 120;
const MAX_SAMPLE_GAP_S = 3; // Samples further apart are not joined by a line.
const [LEFT, RIGHT, TOP, BOTTOM] = [46, 416, 8, 84];

class Chart {
  constructor(id, seriesNames, getValues, minMaximum = 1) {
    this.minMaximum = minMaximum;
    this.seriesNames = seriesNames;
    this.getValues = getValues;
    this.legend = createElement("div", { class: "chart-values" });
    this.svg = createSvgElement("svg", { viewBox: "0 0 420 102", "aria-hidden": "true" });
    getElement(id).append(this.legend, this.svg);
  }

  render(history, current) {
    const { time } = current;
    const values = this.getValues(current);
    const samples = history
      .filter((activity) => activity.time > time - WINDOW_S && activity.time <= time)
      .map((activity) => ({ time: activity.time, values: this.getValues(activity) }));
    const maximum = roundUp(Math.max(this.minMaximum, ...samples.flatMap((sample) => sample.values)));
    const getX = (sample) => RIGHT - ((time - sample.time) / WINDOW_S) * (RIGHT - LEFT);
    const getY = (value) => BOTTOM - (value / maximum) * (BOTTOM - TOP);
    const gridLines = [0, maximum / 2, maximum].flatMap((value) => [
      createSvgElement("line", { x1: LEFT, x2: RIGHT, y1: getY(value), y2: getY(value) }),
      createSvgElement("text", { x: LEFT - 6, y: getY(value) + 4, "text-anchor": "end" }, formatLabel(value)),
    ]);
    const paths = this.seriesNames.map((_, series) => {
      const commands = samples.map((sample, index) => {
        if (sample.values[series] === null) return "";
        const previous = samples[index - 1];
        const isConnected = previous && previous.values[series] !== null && sample.time - previous.time < MAX_SAMPLE_GAP_S;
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
    updateChildren(
      this.legend,
      this.seriesNames.map((name, series) =>
        createElement("span", { class: `series-${series}` }, `${name} ${formatNumber(values[series])}`),
      ),
    );
  }
}

// It has at most four characters, which fit left of the axis.
function formatLabel(value) {
  return value.toLocaleString("en", { notation: "compact" });
}

function roundUp(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return [1, 2, 4, 6, 8, 10].find((step) => step * magnitude >= value) * magnitude;
}

function convertToMs({ median, p99 }) {
  return [median, p99].map((seconds) => (seconds === null ? null : 1000 * seconds));
}

const charts = [
  new Chart("utilization-chart", ["current"], ({ utilization }) => [utilization === null ? null : 100 * utilization], 100),
  new Chart("throughput-chart", ["current"], (activity) => [activity.tokens_per_s]),
  new Chart("inter-token-chart", ["median", "p99"], (activity) => convertToMs(activity.inter_token_s)),
  new Chart("first-token-chart", ["median", "p99"], (activity) => convertToMs(activity.first_token_s)),
];

export function renderCharts(history, current) {
  for (const chart of charts) chart.render(history, current);
}
