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
import { $, element, setText } from "/page.js";

/** A row that has been struck out for this long may go to a new option, unless the user is at it. */
const STRUCK_OUT_MS = 5000;
/** A press this soon after the table has moved, or its row has gone to a new option, was aimed at something else. */
const AIMING_MS = 1000;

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
  table.hidden = $("#booking").hidden = true;
  place = {};
}

/** Shows the options in `found`, the explanation of a left or a right vertex. */
export function showOptions(graph, side, found) {
  const options = new Map(optionsOf(side, found).map((option) => [keyOf(option), option]));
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
  setText(table.tHead.rows[0].cells[2], side === "left" ? "carrier" : "load");
  table.hidden = $("#booking").hidden = body.rows.length === 0;
}

/** Notes where the table is. It is to be called after every change to the page. */
export function notePlace() {
  const top = table.hidden ? undefined : table.offsetTop;
  if (top !== place.top) place = { top, movedMs: place.top === undefined ? undefined : performance.now() };
}

/** The explanation has only the heaviest edges and the first holders of each, so a load's own pair is added to both. */
function optionsOf(side, { left, right, weight, owner, options }) {
  if (side === "right" || right === null) return options;
  const own = { left, right, owner, claimed: owner !== null };
  const withOwn = (option) => ({ ...option, held_by: [own, ...option.held_by.filter((pair) => pair.left !== left)] });
  return options.some((option) => option.right === right)
    ? options.map((option) => (option.right === right ? withOwn(option) : option))
    : [...options, { left, right, weight, held_by: [own], held_by_more: true }];
}

function newRow() {
  const cells = ["action", "action", "", "", "", "", ""].map((className) => element("td", className));
  return body.appendChild(element("tr", "", ...cells));
}

function showOption(row, graph, side, { left, right, weight, price, capacity, held_by: holders, held_by_more: hasMore }) {
  const holder = (pair) => (side === "left" ? pair.left : pair.right) + (pair.claimed ? ` (claimed by ${pair.owner})` : "");
  const heldBy = holders.length === 0 ? "nobody" : holders.map(holder).join(", ") + (hasMore ? ", …" : "");
  const texts = [side === "left" ? right : left, weight, price?.toFixed(2) ?? "", capacity ?? "", heldBy];
  texts.forEach((text, at) => setText(row.cells[2 + at], text));

  const owner = holders.find((pair) => pair.left === left && pair.right === right)?.owner ?? null;
  const [action, old] = [`${keyOf({ left, right })}\n${owner}`, row.querySelector("button")];
  if (old?.value === action) return;
  old?.remove();
  const button = Object.assign(element("button", "", owner === null ? "Book" : "Release"), { value: action });
  button.onclick = () => {
    const hasJustMoved = [place.movedMs, reusedMs.get(row)].some((atMs) => performance.now() - atMs < AIMING_MS);
    if (hasJustMoved) return say("The page has just moved, so nothing was done. Press again.");
    return owner === null ? book(graph, left, right) : release(graph, left, right, owner);
  };
  row.cells[owner === null ? 0 : 1].append(button);
}
