// Looking up the load or the carrier that the address names. It is kept there, so that a look-up can be sent as a link.

import { getWithIds, lastSegment } from "/api.js";
import { forgetGraph, isFirm, say, showConfirmation } from "/booking.js";
import { clearOptions, hasRow, notePlace, showOptions } from "/options.js";
import { $, count, setText, spelt } from "/page.js";

/** The most partners that a gateway lists, and that a sentence names. */
const LEFTS_MAX = 10000;
const LOADS_NAMED_MAX = 20;
/** How many further edges each press for more lists, and the most that a gateway does. */
const MORE_EDGES = 50;
const EDGES_MAX = 10000;

/** The gateway's reasons why a load has no carrier. It has looked at all edges, and not only at those that are listed. */
const REASONS = {
  retired: "It is retired, so its new edges are ignored.",
  blocked: "Its edges are blocked for a time, as after a declined offer.",
  no_edges: "It is unknown, or its edges have been removed.",
  all_claimed: "Each of its carriers is fully claimed, or has no capacity.",
  pending: "One of its carriers has room, so a later batch may pair them.",
  outbid: "Its carriers have gone to other loads, but not every place is claimed. Booking such a place takes it.",
};

const form = $("#lookup form");
/** What is being looked up. Each look-up has an object of its own, so that a late answer is known for one. */
let wanted;

function describeLoad({ known, left, right }) {
  return `Load ${spelt(left)} ${!known ? "has no edges" : right === null ? "has no carrier" : `goes with carrier ${spelt(right)}`}`;
}

/** The edges beyond the explained ones that have been asked for. Nothing is read about their other ends. */
async function furtherOptions(graph, { side, more }, id, { options, degree }) {
  if (!more || degree <= options.length) return [];
  const limit = Math.min(options.length + more, EDGES_MAX);
  const { edges = [] } = await getWithIds(`/v1/graphs/${graph.name}/edges?${side}=${encodeURIComponent(id)}&limit=${limit}&min_batch=0`);
  const isNew = ({ src, dst }) => !options.some(({ left, right }) => left === src && right === dst);
  return edges.filter(isNew).map(({ src, dst, weight }) => ({ left: src, right: dst, weight, held_by: [], isUnexplained: true }));
}

function describeCarrier({ known, right, lefts, capacity }) {
  if (lefts.length === 0) return `Carrier ${spelt(right)} ${!known ? "has no edges" : capacity === 0 ? "has a capacity of 0" : "is free"}`;
  if (lefts.length === 1) return `Load ${spelt(lefts[0])} goes with carrier ${spelt(right)}`;
  const named = lefts.slice(0, LOADS_NAMED_MAX).map(spelt).join(", ") + (lefts.length > LOADS_NAMED_MAX ? ", …" : "");
  return `Carrier ${spelt(right)} has ${count(lefts.length)}${lefts.length === LEFTS_MAX ? " or more" : ""} loads (${named})`;
}

/** The pairs of a carrier that are not among its options: all that have a row, and the first few others. */
async function otherPairs({ right, lefts, options }, read) {
  const others = lefts.filter((left) => !options.some((option) => option.left === left));
  const shown = others.filter((left, at) => at < LOADS_NAMED_MAX || hasRow({ left, right }));
  return (await Promise.all(shown.map((left) => read("left", left)))).filter((pair) => pair.error || pair.right === right);
}

/** Shows the vertex, if there is one, and returns the `batch` of that or the `error`. */
export async function lookUp(graph) {
  const asked = wanted;
  if (!asked) return {};
  const read = (side, id, more = "") => getWithIds(`/v1/graphs/${graph.name}/matching/${side}/${lastSegment(id)}min_batch=0${more}`);
  const [isLoad, id] = [asked.side === "left", graph.hasTextIds ? asked.id : asked.id.trim()];
  const found = await read(asked.side, id, "&explain=true");
  const { batch, left, right, owner, degree, options } = found;
  const [pairs, further, isBooked] = await Promise.all([
    isLoad || found.error ? [found].filter(({ right }) => right !== null) : otherPairs(found, read),
    found.error ? [] : furtherOptions(graph, asked, id, found),
    owner && isFirm(graph, found, batch),
  ]);
  if (asked !== wanted) return {};
  const error = pairs.find((pair) => pair.error)?.error;
  if (error) {
    if (error.code === "not_found") clearOptions();
    setText($("#lookup output"), error.message);
  } else {
    const listed = [...options, ...further];
    showOptions(graph, asked.side, listed, pairs);
    showConfirmation(graph, owner && !isBooked && { left, right, owner });
    $("#more").hidden = listed.length >= Math.min(degree, EDGES_MAX);
    setText($("#lookup output"), [
      `${isLoad ? describeLoad(found) : describeCarrier(found)} at batch ${count(batch)}.`,
      REASONS[found.reason] ?? (!found.known && "It may be unknown or retired, or its edges may have been removed or blocked."),
      owner && `Owner ${owner} has claimed it, as ${isBooked ? "a firm booking" : found.until_ms ? "an offer that will run out" : "a booking or as an offer that may run out"}.`,
      degree > listed.length && `The options are the ${listed.length} ${graph.hasCosts ? "cheapest" : "heaviest"} of its ${count(degree)} edges.`,
    ].filter(Boolean).join(" "));
  }
  notePlace();
  return { batch, error };
}

/** Leaves nothing of the answers so far. */
export function clearLookUp() {
  wanted &&= { ...wanted };
  clearOptions();
  forgetGraph();
  setText($("#lookup output"), "");
}

/** Calls `refresh` whenever the form or the address asks for a vertex. */
export function onNewLookUp(refresh) {
  const begin = () => {
    const [, side, encoded = ""] = location.hash.match(/^#(left|right)\/(.+)$/) ?? [];
    // Unlike `decodeURIComponent`, this takes a stray `%` as it stands.
    const id = new URLSearchParams(`id=${encoded.replace(/[+&]/g, encodeURIComponent)}`).get("id");
    [wanted, form.side.value, form.vertex.value] = [side && { side, id }, side ?? "left", id];
    say("");
    clearLookUp();
    refresh();
  };
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    const address = new URL(`#${form.side.value}/${encodeURIComponent(form.vertex.value)}`, location);
    if (address.href !== location.href) history.pushState(null, "", address);
    begin();
  });
  $("#more").addEventListener("click", () => {
    wanted = { ...wanted, more: (wanted.more ?? 0) + MORE_EDGES };
    refresh();
  });
  addEventListener("hashchange", begin);
  begin();
}
