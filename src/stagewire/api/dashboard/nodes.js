// The searchable table of all nodes. Activating a stage in the grid of pipelines searches for its name.

import { createElement, createLink, getElement, updateChildren } from "./elements.js";

const search = getElement("node-search");
const collator = new Intl.Collator("en", { numeric: true });
let currentMembers = [];

export function getShownState({ state, slowness }) {
  return slowness && ["serving", "spare"].includes(state) ? "slow" : state;
}

export function describeState({ description, slowness }) {
  return slowness ? `${description}, slow: ${slowness}` : description;
}

function listCells(member) {
  const { address, name, role, url, site, version, fingerprint, node_id } = member;
  const cells = [address, describeState(member), name ?? `${role} node`, url, site, version, fingerprint, node_id];
  return cells.map((cell) => cell || "–");
}

// A whole name must be equal, because pipeline/0/stage/1 is a part of pipeline/0/stage/10.
function matchesTerm(member, term) {
  if (/^pipeline\/\d+\/stage\/\d+$/.test(term)) return member.name === term;
  return listCells(member).join(" ").toLowerCase().includes(term);
}

// Nodes with a problem come first, and then entry nodes and spares, which the grid of pipelines does not show.
function getSortKey(member) {
  const { role, name, address } = member;
  const rank = { serving: name ? 3 : 1, spare: 2, dead: 4, left: 5 }[getShownState(member)] ?? 0;
  return `${rank} ${role} ${name} ${address}`;
}

export function renderNodes(members) {
  currentMembers = members;
  const terms = search.value.toLowerCase().split(/\s+/);
  const rows = members
    .filter((member) => terms.every((term) => matchesTerm(member, term)))
    .sort((first, second) => collator.compare(getSortKey(first), getSortKey(second)))
    .map((member) => {
      const cells = listCells(member).map((cell) => createElement("td", {}, cell === member.url ? createLink(cell) : cell));
      return createElement("tr", { class: getShownState(member), "data-key": member.node_id }, ...cells);
    });
  updateChildren(getElement("nodes"), rows);
  updateChildren(getElement("node-count"), [`${rows.length} of ${members.length}`]);
}

export function initializeNodeSearch() {
  search.addEventListener("input", () => renderNodes(currentMembers));
  getElement("pipelines").addEventListener("click", ({ target }) => {
    if (!target.dataset.name) return;
    search.value = target.dataset.name;
    renderNodes(currentMembers);
    getElement("node-panel").scrollIntoView({ block: "nearest" });
  });
}
