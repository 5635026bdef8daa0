// The options of the vertex that is being looked up, each with a button that books it or releases it.

const TIMEOUT_MS = 35000;
const REASONS = {
  no_edge: "the edge no longer exists",
  left_taken: "the load has another claim",
  right_full: "the carrier is fully claimed",
  contended: "another claim came first; try again",
};

const table = document.querySelector("#options");
const form = document.querySelector("#booking");

/** Shows the `options` of a left or a right vertex. Rows are kept while they last, or a click could fall between two. */
export function showOptions(graph, side, options = []) {
  const rows = table.tBodies[0];
  table.hidden = form.hidden = options.length === 0;
  table.tHead.rows[0].cells[0].textContent = side === "left" ? "carrier" : "load";
  while (rows.rows.length > options.length) rows.deleteRow(-1);
  options.forEach(({ left, right, weight, price, capacity, held_by: holders, held_by_more: hasMore }, place) => {
    const row = rows.rows[place] ?? newRow(rows);
    const holder = (pair) => (side === "left" ? pair.left : pair.right) + (pair.claimed ? ` (booked by ${pair.owner})` : "");
    const heldBy = holders.length === 0 ? "nobody" : holders.map(holder).join(", ") + (hasMore ? ", …" : "");
    [side === "left" ? right : left, weight, price?.toFixed(2) ?? "", capacity ?? "", heldBy].forEach((text, at) => {
      row.cells[at].textContent = text;
    });
    const owner = holders.find((pair) => pair.left === left && pair.right === right)?.owner;
    const button = row.querySelector("button");
    const label = owner ? "Release" : "Book";
    if (button.textContent !== label) button.textContent = label;
    button.onclick = () => (owner ? release(graph, left, right, owner) : book(graph, left, right));
  });
}

function newRow(rows) {
  const row = rows.insertRow();
  Array.from({ length: 6 }, () => row.insertCell()).at(-1).append(document.createElement("button"));
  return row;
}

/** Claiming what one holds is granted again, so after an unknown outcome it is safe to press once more. */
async function book(graph, left, right) {
  if (!form.reportValidity()) return;
  const claim = JSON.stringify({ left, right, owner: form.owner.value });
  const outcome = await post(`/v1/graphs/${graph}/matching/claims`, "application/json", claim);
  if (outcome) say(outcome.granted ? `Booked load ${left} on carrier ${right}.` : `Refused: ${REASONS[outcome.reason] ?? outcome.reason}.`);
}

async function release(graph, left, right, owner) {
  if (!confirm(`Release owner ${owner}'s claim of load ${left} on carrier ${right}?`)) return;
  if (await post(`/v1/graphs/${graph}/updates`, "text/csv", `release,${left},${right},${owner}`)) say("Released.");
}

/** The answer, or nothing once the reason has been shown. The browser's own password may only read. */
async function post(path, type, body) {
  const token = form.token.value.trim();
  const headers = { "Content-Type": type, ...(token && { Authorization: `Bearer ${token}` }) };
  say("Waiting…");
  try {
    const response = await fetch(path, { method: "POST", headers, body, signal: AbortSignal.timeout(TIMEOUT_MS) });
    const answer = await response.json();
    if (response.ok) return answer;
    if (response.status !== 503) {
      form.token.hidden &&= ![401, 403].includes(response.status);
      return say(answer.error.message);
    }
  } catch {
    // It may have been saved, as after a 503.
  }
  say("The outcome is unknown. Press again to find out.");
}

function say(text) {
  document.querySelector("#outcome").textContent = text;
}

form.addEventListener("submit", (event) => event.preventDefault());
