// The busiest roads of a graph with demand, and what closing one would cost.

import { getWithIds, postLines } from "/api.js";
import { $, count, element, keyedChildren, setText, spelt } from "/page.js";

const ROADS = 10;
/** A what-if searches the graph twice. */
const WHAT_IF_MS = 120000;

const amount = (number) => number.toLocaleString("en", { maximumFractionDigits: 6 });
const change = (number) => (number === 0 ? "stay as it is" : `${number > 0 ? "rise" : "fall"} by ${amount(Math.abs(number))}`);
const road = ({ src, dst }) => `${spelt(src)} – ${spelt(dst)}`;

/** How many what-ifs have been asked, so that a late answer is known for one. */
let askedCount = 0;

async function askAbout(route, edge) {
  const [turn, output] = [++askedCount, $("#freight .answer")];
  setText(output, `Working out a closure of ${road(edge)} …`);
  const line = ["close", ...[edge.src, edge.dst].map((id) => (/^\d+$/.test(id) ? id : `"${id.replaceAll('"', '""')}"`))].join(",");
  const { error, batch, before, after, gains } = await postLines(`${route}/what-if?k=1`, `${line}\n`, WHAT_IF_MS);
  if (turn !== askedCount) return;
  if (error) return setText(output, error.message);
  setText(output, [
    `If ${road(edge)} closed at batch ${count(batch)}, the cost would ${change(after.cost - before.cost)}.`,
    after.unserved > before.unserved && `A further ${count(after.unserved - before.unserved)} would have no path, and cost nothing.`,
    gains.length > 0 && `${road(gains[0])} would gain most.`,
    "Nothing was changed.",
  ].filter(Boolean).join(" "));
}

/** Shows the graph at `route`, if its `ranking` says that it has demand. */
export async function showFreight(route, ranking) {
  if (ranking.error && ranking.error.code !== "not_found") return;
  $("#freight").hidden = ranking.demand === undefined;
  if ($("#freight").hidden) return setText($("#freight .answer"), "");
  const { error, batch, demand, unserved, cost, top } = await getWithIds(`${route}/edges?k=${ROADS}&min_batch=0`);
  if (error || demand === undefined) return;
  setText($("#freight .note"), `batch ${count(batch)} · demand ${count(demand)} · without a path ${count(unserved)} · cost ${amount(cost)}`);
  const newRow = (key) => {
    const [src, dst] = JSON.parse(key);
    const button = Object.assign(element("button", "", "What if it closes?"), { type: "button", onclick: () => askAbout(route, { src, dst }) });
    return element("tr", "", ...[road({ src, dst }), "", button].map((content) => element("td", "", content)));
  };
  const rows = keyedChildren($("#freight tbody"), top.map(({ src, dst }) => JSON.stringify([src, dst])), newRow);
  rows.forEach((row, place) => setText(row.cells[1], count(top[place].score * demand)));
}
