// Booking and releasing a pair, and saying what came of it.

import { get, getGraph, getLines, getWithIds, lastSegment } from "/api.js";
import { $, element, setText, spelt } from "/page.js";

const TIMEOUT_MS = 35000;
const RETRY_MS = 1000;
/** A result shows the end of an offer within this time. */
const EXPIRY_MS = 2000;
const OWNER_MAX = 2n ** 64n - 1n;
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
/** How many presses and look-ups there have been. */
let turn = 0;

const inWords = ({ left, right }) => `load ${spelt(left)} on carrier ${spelt(right)}`;
const routeOf = (graph, rest) => `/v1/graphs/${graph.name}/${rest}`;
const pause = () => new Promise((resolve) => setTimeout(resolve, RETRY_MS));
const tooLate = () => element("span", "of-dropped", "Nothing was done: the graph that was shown has been dropped.");
const button = (label, onclick) => Object.assign(element("button", "", label), { onclick });

/**
 * Claiming what one holds is granted again, so after an unknown outcome it is safe to try once more.
 * That takes a button of its own, since the row's has become Release if the claim was granted.
 */
export function book(graph, left, right) {
  if (!form.reportValidity()) return;
  if (BigInt(form.owner.value) > OWNER_MAX) return say(`An owner is a number up to ${OWNER_MAX}.`);
  const [pair, seconds] = [{ left, right, owner: form.owner.value.trim() }, form.seconds.valueAsNumber];
  const attempt = async () => {
    const [tell, again] = [tellerOf(pair), button(seconds ? "Offer again" : "Try again", attempt)];
    const grant = await claim(graph, { ...pair, ...(seconds && { ttl_ms: 1000 * seconds }) }, tell, again);
    if (!grant) return;
    if (!seconds) return showBooking(graph, pair, grant, tell);
    const confirmation = button("Confirm", () => confirmOffer(graph, pair));
    const notice = element("span", "", `Offered load ${spelt(left)} to carrier ${spelt(right)} for ${seconds} s. `, confirmation);
    tell(notice);
    follow(graph, pair, grant, notice, seconds);
  };
  return attempt();
}

async function confirmOffer(graph, pair) {
  const [tell, again] = [tellerOf(pair), button("Confirm", () => confirmOffer(graph, pair))];
  const grant = await claim(graph, { ...pair, renew: true }, tell, again);
  if (grant) showBooking(graph, pair, grant, tell);
}

function showBooking(graph, pair, grant, tell) {
  const notice = element("span", "", `Booked ${inWords(pair)}.`);
  tell(notice);
  follow(graph, pair, grant, notice);
}

/** Whether the owner holds the pair in `batch` or later, by a claim that `fits`, or nothing if that cannot be read. */
async function holds(graph, pair, batch, fits = () => true) {
  const now = await getWithIds(routeOf(graph, `matching/left/${lastSegment(pair.left)}min_batch=${batch}`));
  return now.error ? undefined : now.right === pair.right && now.owner === `${BigInt(pair.owner)}` && fits(now);
}

/** Whether the pair is held without a deadline. Until a cluster is upgraded, its results show none, and it lists no claims by term. */
export async function isFirm(graph, pair, batch) {
  graph.showsDeadlines ||= (await getLines(routeOf(graph, `matching/claims?owner=${BigInt(pair.owner)}&timed=true&min_batch=${batch}`), RETRY_MS)).lines !== undefined;
  if (!graph.showsDeadlines) {
    const { error, has_deadlines: hasDeadlines, unpublished_updates: unpublished } = await get(routeOf(graph, "state"));
    if (error || hasDeadlines || unpublished > 0) return false;
  }
  return (await holds(graph, pair, batch, (claim) => claim.until_ms === undefined)) === true;
}

/** Keeps the `notice` of a booking, or of an offer for so many `seconds`, true while others change the claim. */
async function follow(graph, pair, { batch }, notice, seconds) {
  const dueMs = performance.now() + 1000 * seconds + EXPIRY_MS;
  for (let kind = seconds ? "offer" : "booking"; notice.isConnected; await pause()) {
    const [isDue, isHeld] = [performance.now() > dueMs, await holds(graph, pair, batch)];
    if (isHeld === false) return notice.replaceWith(`The ${kind} of ${inWords(pair)} has ended.`);
    if (!isHeld || kind === "booking") continue;
    if (await isFirm(graph, pair, batch)) {
      setText(notice, `The offer of ${inWords(pair)} has been confirmed.`);
      kind = "booking";
    } else if (isDue) {
      setText(notice, `The offer's ${seconds} s have passed, and owner ${pair.owner} still holds ${inWords(pair)}.`);
    }
  }
}

/** Shows the button that confirms the claim of `pair`, if there is one that may be an offer. */
export function showConfirmation(graph, pair) {
  form.confirmation.hidden = !pair;
  form.confirmation.onclick = () => {
    if (confirm(`Confirm owner ${pair.owner}'s offer of ${inWords(pair)}?`)) confirmOffer(graph, pair);
  };
}

/** Its outcome if it was granted. If not, the reason has been shown. */
async function claim(graph, fields, tell, again) {
  const outcome = await post(graph, "matching/claims", JSON.stringify(fields), tell, again);
  if (outcome?.granted === false) tell(`Refused: ${REASONS[outcome.reason] ?? outcome.reason}.`);
  return outcome?.granted && outcome;
}

/** A release is saved whether or not it ends a claim, and another client may have been first. So the owner's claims are read before and after. */
export async function release(graph, left, right, owner) {
  const pair = inWords({ left, right });
  if (!confirm(`Release owner ${owner}'s claim of ${pair}?`)) return;
  const tell = tellerOf({ left, right });
  const read = (query) => getLines(routeOf(graph, `matching/claims?owner=${owner}${query}`), TIMEOUT_MS);
  const field = (id) => (/[",]/.test(id) ? `"${id.replaceAll('"', '""')}"` : id);
  const isHeld = ({ lines }) => lines.includes([left, right, owner].map(field).join(","));
  tell("Waiting…");
  const before = await read("");
  const now = await getGraph(`/v1/graphs/${graph.name}`);
  if (now.error ? now.error.code === "not_found" : now.identity !== graph.identity) return tell(tooLate());
  if (before.error) return tell(`The release was not sent: ${before.error.message}.`);
  if (!isHeld(before)) return tell(`Nothing was released: owner ${owner} no longer holds ${pair}.`);
  const body = JSON.stringify({ updates: [{ op: "release", src: left, dst: right, owner }] });
  const receipt = await post(graph, "updates", body, tell);
  if (!receipt) return;
  const after = await read(`&min_batch=${receipt.batch}&wait_ms=30000`);
  if (after.error) return tell(`The release is saved, but its outcome is unknown: ${after.error.message}.`);
  tell(isHeld(after) ? `Owner ${owner} has claimed ${pair} again.` : `Owner ${owner} no longer holds ${pair}.`);
}

/** The answer, or nothing once the reason has been shown with the button to try `again`. The browser's own password may only read. */
async function post(graph, route, body, tell, again = "") {
  // The name may have passed to another graph since this one was shown.
  const path = routeOf(graph, `${route}?graph_id=${graph.identity}`);
  const token = form.token.value.trim();
  const headers = { "Content-Type": "application/json", ...(token && { Authorization: `Bearer ${token}` }) };
  tell("Waiting…");
  // With this ticket the request does nothing but void the others, so a copy that a proxy holds can no longer be applied.
  const renewal = { method: "POST", headers: { ...headers, [TICKET]: "renew" }, body, keepalive: true };
  const callOff = () => fetch(path, { ...renewal, signal: AbortSignal.timeout(TIMEOUT_MS) }).then(isFinal).catch(() => false);
  const warn = (event) => event.preventDefault();
  const inDoubt = new AbortController();
  addEventListener("pagehide", callOff, { signal: inDoubt.signal });
  try {
    const { isKnown, answer } = await attemptPost(path, headers, body, tell, again);
    if (isKnown) return answer;
    tell("No answer. The request may still take effect, so keep this page open until it has been called off.");
    addEventListener("beforeunload", warn, { signal: inDoubt.signal });
    while (!(await callOff())) await pause();
    tell("The outcome is unknown. ", again || "Press again to find out.");
  } finally {
    inDoubt.abort();
  }
}

/** Whether the cluster itself has said that the tickets are void, or that it takes no such request, or has taken this one. */
async function isFinal(response) {
  // A proxy has then dropped the ticket, and each further attempt would be applied too.
  if (response.ok) return "batch" in (await response.json());
  if (response.status === 412) return response.headers.has(TICKET);
  return [400, 401, 403, 404].includes(response.status) && (await response.json()).error.from === "roundhouse";
}

async function attemptPost(path, headers, body, tell, again) {
  try {
    const response = await sendInTurn(path, { method: "POST", headers, body, signal: AbortSignal.timeout(TIMEOUT_MS) });
    const answer = await response.json();
    if (response.ok) return { isKnown: true, answer };
    if (response.status < 500 || response.status === 507) {
      form.token.hidden &&= ![401, 403].includes(response.status);
      if (answer.error.code === "not_found") tell(tooLate());
      else tell(`${answer.error.message} `, again);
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

/** Replaces all that was said. */
export function say(text) {
  turn += 1;
  $("#outcome").textContent = text;
}

/** Takes back what was said of a graph that has gone, except that a press has come too late for it. */
export function forgetGraph() {
  turn += 1;
  $("#outcome").replaceChildren(...$("#outcome").querySelectorAll(".line:has(.of-dropped)"));
}

/** What says how a press on `pair` goes. Once the user has moved on, it names the pair, and leaves what is said of others. */
function tellerOf(pair) {
  say("");
  const [own, line] = [turn, element("span", "line")];
  return (...parts) => {
    line.replaceChildren(own === turn ? "" : `Your earlier press, for ${inWords(pair)}: `, ...parts);
    $("#outcome").append(line);
  };
}

form.addEventListener("submit", (event) => event.preventDefault());
form.owner.addEventListener("keydown", ({ key }) => key === "Enter" && say("Press Book beside the option that you want."));
