// The busiest roads of a graph with demand, and what closing one would cost.

import { getGraph, getWithIds, postLines } from "/api.js";
import { $, count, element, keyedChildren, setText, spelt } from "/page.js";

const ROADS = 10;
/** A what-if searches the graph twice. */
const WHAT_IF_MS = 120000;

const amount = (number) => number.toLocaleString("en", { maximumFractionDigits: 6 });
const change = (number) => (number === 0 ? "stay as it is" : `${number > 0 ? "rise" : "fall"} by ${amount(Math.abs(number))}`);
const road = ({ directed }, { src, dst }) => `${spelt(src)} ${directed ? "→" : "–"} ${spelt(dst)}`;

/** How many what-ifs have been asked, so that a late answer is known for one. */
let askedCount = 0;
/** The identity of the graph whose roads are listed. */
let shownIdentity;

async function askAbout(path, graph, edge) {
  const [turn, output] = [++askedCount, $("#freight .answer")];
  setText(output, `Working out a closure of ${road(graph, edge)} …`);
  const line = ["close", ...[edge.src, edge.dst].map((id) => (/^\d+$/.test(id) ? id : `"${id.replaceAll('"', '""')}"`))].join(",");
  const { error, batch, before, after, gains } = await postLines(`${path}/betweenness/what-if?k=1`, `${line}\n`, WHAT_IF_MS);
  // The name may have passed to another graph, which has then answered.
  const now = await getGraph(path);
  if (turn !== askedCount) return;
  if (error ?? now.error) return setText(output, (error ?? now.error).message);
  if (now.identity !== graph.identity) return setText(output, "The graph that was shown has been dropped.");
  const closure = `${road(graph, edge)} closed${graph.directed ? " in that direction" : ""}`;
  setText(output, [
    `If ${closure} at batch ${count(batch)}, the cost would ${change(after.cost - before.cost)}.`,
    after.unserved > before.unserved && `A further ${count(after.unserved - before.unserved)} would have no path, and cost nothing.`,
    gains.length > 0 && `${road(graph, gains[0])} would gain most.`,
    "Nothing was changed.",
  ].filter(Boolean).join(" "));
}

/** Leaves nothing of an earlier graph of the name. */
function noteIdentity(identity) {
  if (identity === shownIdentity) return;
  [shownIdentity, askedCount] = [identity, askedCount + 1];
  $("#freight tbody").replaceChildren();
  for (const part of [".answer", ".note"]) setText($(`#freight ${part}`), "");
}

/** Shows the graph at `path`, if its `ranking` says that it has demand. */
export async function showFreight(path, ranking) {
  if (ranking.error && ranking.error.code !== "not_found") return;
  $("#freight").hidden = ranking.demand === undefined;
  if ($("#freight").hidden) return noteIdentity(undefined);
  // In this order, no road of an earlier graph is listed under a later one's identity.
  const graph = await getGraph(path);
  if (graph.error) return;
  noteIdentity(graph.identity);
  const { error, batch, demand, unserved, cost, top } = await getWithIds(`${path}/betweenness/edges?k=${ROADS}&min_batch=0`);
  if (error || demand === undefined) return;
  setText($("#freight .note"), `batch ${count(batch)} · demand ${count(demand)} · without a path ${count(unserved)} · cost ${amount(cost)}`);
  const newRow = (key) => {
    const [src, dst] = JSON.parse(key);
    const button = Object.assign(element("button", "", "What if it closes?"), { type: "button", onclick: () => askAbout(path, graph, { src, dst }) });
    return element("tr", "", ...[road(graph, { src, dst }), "", button].map((content) => element("td", "", content)));
  };
  const rows = keyedChildren($("#freight tbody"), top.map(({ src, dst }) => JSON.stringify([src, dst])), newRow);
  rows.forEach((row, place) => setText(row.cells[1], count(top[place].score * demand)));
}
