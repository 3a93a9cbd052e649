// DOM construction. Strings become text nodes, so no value is ever parsed as HTML.

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

export function createElement(tag, attributes = {}, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createLink(url) {
  return createElement("a", { href: url }, url);
}

export function createSvgElement(tag, attributes = {}, ...children) {
  return fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

// Changes only the nodes that differ, so that the selection, the focus and scroll positions outlast a poll.
// A child is matched with the existing child that has its `data-key`, or without a key, its index.
export function updateChildren(parent, children) {
  const getKey = (node, index) => `${node.nodeName} ${node.dataset?.key ?? `#${index}`}`;
  const nodes = children.map((child) => (child instanceof Node ? child : document.createTextNode(child)));
  const keys = new Set(nodes.map(getKey));
  const existingNodes = new Map();
  for (const [index, node] of [...parent.childNodes].entries()) {
    const key = getKey(node, index);
    if (keys.has(key) && !existingNodes.has(key)) existingNodes.set(key, node);
    else node.remove();
  }
  for (const [index, node] of nodes.entries()) {
    const key = getKey(node, index);
    const existingNode = existingNodes.get(key);
    existingNodes.delete(key);
    if (existingNode) updateNode(existingNode, node);
    // Moving a node clears its selection, so the nodes that precede a selected one move instead.
    if (existingNode && getSelection().containsNode(existingNode, true)) {
      existingNode.after(...[...parent.childNodes].slice(index, [...parent.childNodes].indexOf(existingNode)));
    }
    const nextNode = parent.childNodes[index] ?? null;
    if (existingNode !== nextNode) parent.insertBefore(existingNode ?? node, nextNode);
  }
}

function updateNode(node, template) {
  if (node.isEqualNode(template)) return;
  if (node instanceof Text) {
    node.data = template.data;
    return;
  }
  for (const name of node.getAttributeNames()) if (!template.hasAttribute(name)) node.removeAttribute(name);
  for (const { name, value } of template.attributes) node.setAttribute(name, value);
  updateChildren(node, [...template.childNodes]);
}

export function getElement(id) {
  return document.getElementById(id);
}

export function formatNumber(value) {
  return value === null ? "–" : value.toLocaleString("en", { maximumFractionDigits: value < 10 ? 1 : 0 });
}

export function formatDuration(seconds) {
  return seconds < 1 ? `${Math.round(1000 * seconds)} ms` : `${seconds.toFixed(1)} s`;
}
