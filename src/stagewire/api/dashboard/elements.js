// DOM construction. Strings become text nodes, so no value is ever parsed as HTML.

const PROPOSER_RANGE = 2 ** 24; // An epoch's low 24 bits identify its proposer.

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

export function createElement(tag, attributes = {}, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createSvgElement(tag, attributes = {}, ...children) {
  return fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

export function getElement(id) {
  return document.getElementById(id);
}

export function formatNumber(value) {
  return value === null ? "–" : value.toLocaleString("en", { maximumFractionDigits: value < 10 ? 1 : 0 });
}

export function formatEpoch(epoch) {
  return epoch ? String(Math.floor(epoch / PROPOSER_RANGE)) : "–";
}
