// The options of the vertex that is being looked up, each with a button that books it or releases it.
//
// A press must act on what the user saw, though the options change while they aim. So a button is made for one action on one
// pair, and no other button takes its place in a hurry:
//
// - An option keeps its row for as long as the look-up lasts. One that is gone is struck out, so those below do not move up.
// - Book and Release have a column each.
// - If the whole table has just moved, as when a warning appears above it, a press does nothing. Nor does one on a row that
//   has just gone to a new option: a finger does not hover, so the page cannot know what it is aimed at.

import { book, release, say } from "/booking.js";
import { $, element, setText, spelt } from "/page.js";

/** A row that has been struck out for this long may go to a new option, unless the user is at it. */
const STRUCK_OUT_MS = 5000;
/** A press this soon after the table has moved, or its row has gone to a new option, was aimed at something else. */
const AIMING_MS = 1000;
/** A price that is so many times its option's cost says nothing as a number. */
const OFF_SCALE = 100;

/** A text id may have commas, but no line break. */
const keyOf = ({ left, right }) => `${left}\n${right}`;

const table = $("#options");
const body = table.tBodies[0];
/** For each row, when its option was last listed. */
const listedMs = new WeakMap();
/** For each row that has had another option, when it got this one. */
const reusedMs = new WeakMap();
let place = {};

/** Starts a new look-up. */
export function clearOptions() {
  body.replaceChildren();
  table.hidden = $("#booking").hidden = $("#more").hidden = true;
  place = {};
}

export const hasRow = (pair) => [...body.rows].some((row) => row.dataset.key === keyOf(pair));

/** Shows the options that are `listed` for a left or a right vertex, and its own `pairs`. */
export function showOptions(graph, side, listed, pairs) {
  const options = new Map(pairs.reduce(withPair, listed).map((option) => [keyOf(option), option]));
  const rows = () => [...body.rows];
  const isFree = (row) =>
    !options.has(row.dataset.key) && performance.now() - listedMs.get(row) > STRUCK_OUT_MS && !row.matches(":hover, :focus-within");
  // In a tab that has slept, a row's time would otherwise be up as soon as it is struck out.
  rows().filter((row) => !row.matches(".gone")).forEach((row) => listedMs.set(row, performance.now()));
  for (const [key, option] of options) {
    const row = rows().find((row) => row.dataset.key === key) ?? rows().find(isFree) ?? newRow();
    if (row.dataset.key && row.dataset.key !== key) reusedMs.set(row, performance.now());
    row.dataset.key = key;
    showOption(row, graph, side, option);
  }
  rows().forEach((row) => row.classList.toggle("gone", !options.has(row.dataset.key)));
  // The vertex's own pairs are always listed, so one that is gone has no claim to release.
  for (const row of rows().filter((row) => row.matches(".gone"))) {
    row.cells[1].replaceChildren();
    setText(row.cells[6], "");
  }
  setText(table.tHead.rows[0].cells[2], side === "left" ? "carrier" : "load");
  table.hidden = $("#booking").hidden = body.rows.length === 0;
}

/** Notes where the table is. It is to be called after every change to the page. */
export function notePlace() {
  const top = table.hidden ? undefined : table.offsetTop;
  // On a phone, a row's height depends on its name.
  const rowTops = [...body.rows].map((row) => row.offsetTop);
  const hasMoved = place.top !== undefined && (top !== place.top || place.rowTops.some((old, at) => old !== rowTops[at]));
  place = { top, rowTops, movedMs: hasMoved ? performance.now() : place.movedMs };
}

/** An explanation has only the heaviest edges and the first holders of each, so a pair of the vertex itself is added to both. */
function withPair(options, { left, right, weight, owner }) {
  const own = { left, right, owner, claimed: owner !== null };
  const isOwn = (pair) => keyOf(pair) === keyOf(own);
  const withOwn = (option) => ({ ...option, held_by: [own, ...option.held_by.filter((pair) => !isOwn(pair))] });
  return options.some(isOwn)
    ? options.map((option) => (isOwn(option) ? withOwn(option) : option))
    : [...options, { left, right, weight, held_by: [own], held_by_more: true }];
}

function newRow() {
  const cells = ["action", "action", "", "", "", "", ""].map((className) => element("td", className));
  return body.appendChild(Object.assign(element("tr", "", ...cells), { tabIndex: -1 }));
}

/** With costs, losing a pair is priced at about the cost of an unmatched load, which may be beyond all scale. */
function priceInWords({ unmatchedCost, decimals }, price, cost) {
  return price > unmatchedCost / 2 && price > OFF_SCALE * Math.max(cost, 1) ? "a whole pair" : price?.toFixed(Math.max(decimals, 2)) ?? "";
}

function showOption(row, graph, side, { left, right, weight, price, capacity, held_by: holders, held_by_more: hasMore, isUnexplained }) {
  const holder = (pair) => spelt(side === "left" ? pair.left : pair.right) + (pair.claimed ? ` (claimed by ${pair.owner})` : "");
  const heldBy = holders.length === 0 ? (isUnexplained ? "" : "nobody") : holders.map(holder).join(", ") + (hasMore && side === "left" ? ", …" : "");
  const texts = [spelt(side === "left" ? right : left), weight, priceInWords(graph, price, weight), capacity ?? "", heldBy];
  texts.forEach((text, at) => setText(row.cells[2 + at], text));

  const owner = holders.find((pair) => pair.left === left && pair.right === right)?.owner ?? null;
  const [action, old] = [`${keyOf({ left, right })}\n${owner}`, row.querySelector("button")];
  if (old?.value === action) return;
  // The new button does not get the focus, or a second Enter would undo the first.
  if (old === document.activeElement) row.focus({ preventScroll: true });
  old?.remove();
  const button = Object.assign(element("button", "", owner === null ? "Book" : "Release"), { value: action });
  button.onclick = ({ detail: clickCount }) => {
    if (clickCount > 1) return;
    const hasJustMoved = [place.movedMs, reusedMs.get(row)].some((atMs) => performance.now() - atMs < AIMING_MS);
    if (hasJustMoved) return say("The page has just moved, so nothing was done. Press again.");
    return owner === null ? book(graph, left, right) : release(graph, left, right, owner);
  };
  row.cells[owner === null ? 0 : 1].append(button);
}
