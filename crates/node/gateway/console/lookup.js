// Looking up the load or the carrier that the address names. It is kept there, so that a look-up can be sent as a link.

import { getWithIds, lastSegment } from "/api.js";
import { say, showConfirmation } from "/booking.js";
import { clearOptions, hasRow, notePlace, showOptions } from "/options.js";
import { $, count, setText, spelt } from "/page.js";

/** The most partners that a gateway lists, and that a sentence names. */
const LEFTS_MAX = 10000;
const LOADS_NAMED_MAX = 20;

const form = $("#lookup form");
/** What is being looked up. Each look-up has an object of its own, so that a late answer is known for one. */
let wanted;

function describeLoad({ known, left, right }) {
  return `Load ${spelt(left)} ${!known ? "has no edges" : right === null ? "has no carrier" : `goes with carrier ${spelt(right)}`}`;
}

/** Only the first holders of a carrier are listed, so of a large fleet it may be unknown whether it has room. */
function whyUnmatched({ options }) {
  const isFull = ({ capacity, held_by: holders }) => holders.length >= (capacity ?? 1);
  if (options.some((option) => !isFull(option) && !option.held_by_more)) return "A carrier below has room, so a later batch may pair them.";
  if (options.every((option) => isFull(option) && option.held_by.every((pair) => pair.claimed))) {
    return "Each carrier below is fully claimed, or has no capacity.";
  }
  if (options.every((option) => option.held_by.every((pair) => pair.claimed))) {
    return "All the loads listed below have claimed their carriers. Booking tells whether a larger fleet has a place left.";
  }
  return "The carriers below have gone to other loads. Booking one takes it from a load that has not claimed it.";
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
export async function lookUp(graph, hasCosts) {
  const asked = wanted;
  if (!asked) return {};
  const read = (side, id, more = "") => getWithIds(`/v1/graphs/${graph.name}/matching/${side}/${lastSegment(id)}min_batch=0${more}`);
  const isLoad = asked.side === "left";
  const found = await read(asked.side, graph.hasTextIds ? asked.id : asked.id.trim(), "&explain=true");
  const pairs = isLoad || found.error ? [found].filter(({ right }) => right !== null) : await otherPairs(found, read);
  if (asked !== wanted) return {};
  const [{ batch, owner, degree, options }, error] = [found, pairs.find((pair) => pair.error)?.error];
  if (error) {
    if (error.code === "not_found") clearOptions();
    setText($("#lookup output"), error.message);
  } else {
    showOptions(graph.name, asked.side, options, pairs);
    showConfirmation(graph.name, found);
    setText($("#lookup output"), [
      `${isLoad ? describeLoad(found) : describeCarrier(found)} at batch ${count(batch)}.`,
      isLoad && found.right === null && options.length > 0 && whyUnmatched(found),
      owner && `Owner ${owner} has claimed it, as a booking or as an offer that may run out.`,
      degree > options.length && `The options are the ${options.length} ${hasCosts ? "cheapest" : "heaviest"} of its ${count(degree)} edges.`,
    ].filter(Boolean).join(" "));
  }
  notePlace();
  return { batch, error };
}

/** Leaves nothing of the answers so far. */
export function clearLookUp() {
  wanted &&= { ...wanted };
  clearOptions();
  say("");
  setText($("#lookup output"), "");
}

/** Calls `refresh` whenever the form or the address asks for a vertex. */
export function onNewLookUp(refresh) {
  const begin = () => {
    const [, side, encoded = ""] = location.hash.match(/^#(left|right)\/(.+)$/) ?? [];
    // Unlike `decodeURIComponent`, this takes a stray `%` as it stands.
    const id = new URLSearchParams(`id=${encoded.replace(/[+&]/g, encodeURIComponent)}`).get("id");
    [wanted, form.side.value, form.vertex.value] = [side && { side, id }, side ?? "left", id];
    clearLookUp();
    refresh();
  };
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    history.replaceState(null, "", `#${form.side.value}/${encodeURIComponent(form.vertex.value)}`);
    begin();
  });
  addEventListener("hashchange", begin);
  begin();
}
