// Booking and releasing a pair, and saying what came of it.

import { getLines } from "/api.js";
import { $, element } from "/page.js";

const TIMEOUT_MS = 35000;
const RETRY_MS = 1000;
const TICKET = "Roundhouse-Ticket";
const REASONS = {
  no_edge: "the edge no longer exists",
  left_taken: "the load has another claim",
  right_full: "the carrier is fully claimed",
  not_held: "the claim has run out",
  contended: "another claim came first; try again",
};

const form = $("#booking");
/** What the next write shows. It is `renew` if an earlier one may still be on its way, as one from before a reload may. */
let ticket = "renew";
/** Settles when the latest write has been answered or given up. */
let lastWrite = Promise.resolve();

const button = (label, onclick) => Object.assign(element("button", "", label), { onclick });

/**
 * Claiming what one holds is granted again, so after an unknown outcome it is safe to try once more.
 * That takes a button of its own, since the row's has become Release if the claim was granted.
 */
export function book(graph, left, right) {
  if (!form.reportValidity()) return;
  const [pair, seconds] = [{ left, right, owner: form.owner.value.trim() }, form.seconds.valueAsNumber];
  const booked = `Booked load ${left} on carrier ${right}.`;
  const confirmation = button("Confirm", async () => (await claim(graph, { ...pair, renew: true }, confirmation)) && say(booked));
  const attempt = async () => {
    const again = button(seconds ? "Offer again" : "Try again", attempt);
    if (!(await claim(graph, { ...pair, ...(seconds && { ttl_ms: 1000 * seconds }) }, again))) return;
    if (!seconds) return say(booked);
    say(`Offered load ${left} to carrier ${right} for ${seconds} s. `, confirmation);
  };
  return attempt();
}

/** Whether it was granted. If not, the reason has been shown. */
async function claim(graph, fields, again) {
  const outcome = await post(`/v1/graphs/${graph}/matching/claims`, JSON.stringify(fields), again);
  if (outcome?.granted === false) say(`Refused: ${REASONS[outcome.reason] ?? outcome.reason}.`);
  return outcome?.granted;
}

/** A release is saved whether or not it ends a claim, so its receipt says nothing. The owner's claims are read before and after. */
export async function release(graph, left, right, owner) {
  const pair = `load ${left} on carrier ${right}`;
  if (!confirm(`Release owner ${owner}'s claim of ${pair}?`)) return;
  // The load's own route would not do: a browser cannot put the ids `.` and `..` in a path.
  const read = (query) => getLines(`/v1/graphs/${graph}/matching/claims?owner=${owner}${query}`, TIMEOUT_MS);
  const field = (id) => (/[",]/.test(id) ? `"${id.replaceAll('"', '""')}"` : id);
  const isHeld = ({ lines }) => lines.includes([left, right, owner].map(field).join(","));
  say("Waiting…");
  const before = await read("");
  if (before.error) return say(`The release was not sent: ${before.error.message}.`);
  if (!isHeld(before)) return say(`Nothing was released: owner ${owner} no longer holds ${pair}.`);
  const body = JSON.stringify({ updates: [{ op: "release", src: left, dst: right, owner }] });
  const receipt = await post(`/v1/graphs/${graph}/updates`, body);
  if (!receipt) return;
  const after = await read(`&min_batch=${receipt.batch}&wait_ms=30000`);
  if (after.error) return say(`The release is saved, but its outcome is unknown: ${after.error.message}.`);
  say(isHeld(after) ? `Owner ${owner} has claimed ${pair} again.` : `Released ${pair}.`);
}

/** The answer, or nothing once the reason has been shown with the button to try `again`. The browser's own password may only read. */
async function post(path, body, again = "") {
  const token = form.token.value.trim();
  const headers = { "Content-Type": "application/json", ...(token && { Authorization: `Bearer ${token}` }) };
  say("Waiting…");
  // With this ticket the request does nothing but void the others, so a copy that a proxy holds can no longer be applied.
  const renewal = { method: "POST", headers: { ...headers, [TICKET]: "renew" }, body, keepalive: true };
  const callOff = () => fetch(path, { ...renewal, signal: AbortSignal.timeout(TIMEOUT_MS) }).then(isFinal).catch(() => false);
  const warn = (event) => event.preventDefault();
  const inDoubt = new AbortController();
  addEventListener("pagehide", callOff, { signal: inDoubt.signal });
  try {
    const { isKnown, answer } = await attemptPost(path, headers, body, again);
    if (isKnown) return answer;
    const notice = new Text("No answer. The request may still take effect, so keep this page open until it has been called off.");
    say(notice);
    addEventListener("beforeunload", warn, { signal: inDoubt.signal });
    while (!(await callOff())) await new Promise((resolve) => setTimeout(resolve, RETRY_MS));
    notice.replaceWith("The outcome is unknown. ", again || "Press again to find out.");
  } finally {
    inDoubt.abort();
  }
}

/** Whether the cluster itself has said that the tickets are void, or that it takes no such request, or has taken this one. */
async function isFinal(response) {
  // A proxy has then dropped the ticket, and each further attempt would be applied too.
  if (response.ok) return "batch" in (await response.json());
  if (response.status === 412) return response.headers.has(TICKET);
  return [400, 401, 403, 404].includes(response.status) && "code" in (await response.json()).error;
}

async function attemptPost(path, headers, body, again) {
  try {
    const response = await sendInTurn(path, { method: "POST", headers, body, signal: AbortSignal.timeout(TIMEOUT_MS) });
    const answer = await response.json();
    if (response.ok) return { isKnown: true, answer };
    if (response.status < 500 || response.status === 507) {
      form.token.hidden &&= ![401, 403].includes(response.status);
      say(`${answer.error.message} `, again);
      return { isKnown: true };
    }
  } catch {
    // It may have been saved, as after a 503.
  }
  return { isKnown: false };
}

/** Sends a write so that none of the page's earlier ones can be applied after it. */
function sendInTurn(path, request) {
  const write = lastWrite.then(async () => {
    let shown = ticket;
    ticket = "renew";
    for (;;) {
      const response = await fetch(path, { ...request, headers: { ...request.headers, [TICKET]: shown } });
      if (response.ok) ticket = shown;
      if (response.status !== 412 || !response.headers.has(TICKET)) return response;
      shown = response.headers.get(TICKET);
    }
  });
  lastWrite = write.catch(() => {});
  return write;
}

export function say(...parts) {
  $("#outcome").replaceChildren(...parts);
}

form.addEventListener("submit", (event) => event.preventDefault());
