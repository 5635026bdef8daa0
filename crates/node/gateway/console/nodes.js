// A tile for each node: in the grids of the graphs that are shown, and by role.

import { $, element, keyedChildren, mebibytes, setText } from "/page.js";

/** Shows the answer of `/v1/nodes`, with the grids of the `shown` graphs. */
export function showNodes({ error, nodes, grids, memory_bytes_max: capBytes }, shown) {
  $("#cluster").classList.toggle("stale", Boolean(error) || nodes[0].live === null);
  if (error) return;
  keyedChildren($("#grids"), blocks(nodes, grids, shown).map((block) => JSON.stringify(block)), (key) => newBlock(...JSON.parse(key)));
  const byId = new Map(nodes.map((node) => [`${node.id}`, node]));
  for (const tile of document.querySelectorAll("#grids .node")) {
    const { id, live, resident_bytes: bytes, machine, roles } = byId.get(tile.textContent);
    const state = live === null ? "unknown" : live ? "live" : "silent";
    tile.className = `node ${state}`;
    tile.title = `node ${id} on ${machine} (${roles.join(", ")}): ${live ? mebibytes(bytes) : state}`;
    tile.style.setProperty("--used", `${(100 * bytes) / capBytes}%`);
  }
  const live = nodes.filter((node) => node.live);
  const largest = mebibytes(Math.max(0, ...live.map((node) => node.resident_bytes)));
  setText($("#cluster .note"), nodes[0].live === null
    ? "Their health is unknown while the log's leader is out of reach."
    : `${live.length} of ${nodes.length} are heard from. Bars show memory: the largest has ${largest} of ${mebibytes(capBytes)}.`);
}

/** Each is a title, rows of cells of nodes' ids, and whether a row may wrap. */
function blocks(nodes, grids, shown) {
  const shownGrids = Object.entries(grids).filter(([graph]) => shown.includes(graph));
  const [inShown, inAny] = [shownGrids.map(([, rows]) => rows), Object.values(grids)].map((all) => new Set(all.flat(3)));
  const isOther = (node) => node.roles.includes("worker") && node.live !== false && !inShown.has(node.id);
  const groups = Object.entries({
    "down": (node) => node.live === false,
    "log": (node) => node.roles.includes("log"),
    "gateways": (node) => node.roles.includes("gateway"),
    "workers of other graphs": (node) => isOther(node) && inAny.has(node.id),
    "spare workers": (node) => isOther(node) && !inAny.has(node.id),
  }).map(([title, belongs]) => [title, [nodes.filter(belongs).map((node) => [node.id])], true]);
  return [
    ...shownGrids.map(([graph, rows]) => [`${graph}: the nodes of ${rows.length} × ${rows[0].length} cells`, rows, false]),
    ...groups.filter(([, [cells]]) => cells.length > 0),
  ];
}

function newBlock(title, rows, mayWrap) {
  const cell = (ids) => element("span", "cell", ...ids.map((id) => element("span", "node", `${id}`)));
  return element("div", "", element("h3", "", title), ...rows.map((row) => element("div", mayWrap ? "row loose" : "row", ...row.map(cell))));
}
