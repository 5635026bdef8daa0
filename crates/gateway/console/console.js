// The console. It polls the public routes of the gateway that served it, and keeps a minute of figures.

import { showOptions } from "/options.js";

const POLL_MS = 500;
const TIMEOUT_MS = 2500;
const SAMPLES_MAX = 120;
/** A result is stale once a saved update has waited this long to be in one. */
const DEADLINE_MS = { matching: 2000, betweenness: 30000 };
/** The rate is averaged over this many polls, as requests come in lumps. */
const RATE_POLLS = 5;
const QUERY = new URLSearchParams(location.search);
/** The graph of each measure that the cards show. It is kept in the address, so that it can be sent as a link. */
const SHOWN = { matching: QUERY.get("matching") ?? "compat", betweenness: QUERY.get("betweenness") ?? "routes" };
const route = (measure) => `/v1/graphs/${encodeURIComponent(SHOWN[measure])}/${measure}`;
const MATCHING = route("matching");
const LOOK_UP = /^#(left|right)\/(\d+)$/;

const $ = (selector) => document.querySelector(selector);
const count = (number) => Math.round(number).toLocaleString("en");
const mebibytes = (bytes) => `${(bytes / 2 ** 20).toFixed(0)} MiB`;
const samples = [];
/** The measure of each graph, as last heard. */
let measures = new Map();

function element(tag, className, ...children) {
  const made = Object.assign(document.createElement(tag), { className });
  made.append(...children);
  return made;
}

/** A route's JSON, an error's too. Vertex ids become strings, because a JavaScript number cannot hold 64 bits. */
async function get(path) {
  try {
    const response = await fetch(path, { signal: AbortSignal.timeout(TIMEOUT_MS) });
    return JSON.parse((await response.text()).replace(/"(left|right|vertex|owner)":(\d+)/g, '"$1":"$2"'));
  } catch {
    return { error: { code: "unreachable", message: "this gateway does not answer" } };
  }
}

/** Draws `value` over time, and `limit` as a dashed line. What was not known at the time is a gap. */
function chart(card, value, limit = () => undefined) {
  const series = [["limit", samples.map(limit)], ["value", samples.map(value)]];
  const top = Math.max(1, ...series.flatMap(([, values]) => values).filter(Number.isFinite)) * 1.1;
  $(`${card} svg`).replaceChildren(...series.map(([className, values]) => {
    const steps = values.map((number, at) => {
      const point = `${SAMPLES_MAX - values.length + at},${60 - (60 * number) / top}`;
      return Number.isFinite(number) ? (Number.isFinite(values[at - 1]) ? "L" : "M") + point : "";
    });
    const path = document.createElementNS("http://www.w3.org/2000/svg", "path");
    path.setAttribute("class", className);
    path.setAttribute("d", steps.join(""));
    return path;
  }));
}

function show(card, figure, note) {
  $(`${card} .figure`).textContent = figure;
  if (note !== undefined) $(`${card} .note`).textContent = note;
}

function takeSample(status, matching) {
  const saved = !Number.isInteger(status.leader)
    ? undefined
    : Object.values(status.saved_updates).reduce((sum, more) => sum + more, 0);
  const [atMs, earlier] = [performance.now(), samples.at(-RATE_POLLS) ?? samples[0]];
  const rate = (1000 * (saved - earlier?.saved)) / (atMs - earlier?.atMs);
  // While no updates come, the latest result's freshness is old news.
  const isBusy = matching.batch !== samples.at(-1)?.batch && rate > 0;
  const freshnessMs = Math.max(status.waiting_ms?.[SHOWN.matching], isBusy ? status.freshness_ms[SHOWN.matching] : 0);
  samples.push({ atMs, saved, rate, freshnessMs, ...matching });
  samples.splice(0, samples.length - SAMPLES_MAX);
  return samples.at(-1);
}

function showHealth(status) {
  const isKnown = Number.isInteger(status.leader);
  $("#health").textContent = status.healthy ? "healthy" : isKnown ? "degraded" : "out of touch";
  $("#health").classList.toggle("good", status.healthy === true);
  $("#facts").textContent = isKnown
    ? `node ${status.leader} leads a log of ${mebibytes(status.log_bytes)} · ${count(100 * status.fullness)}% full`
    : "";
  const problems = [...(status.problems ?? [status.error.message]), ...(status.warnings ?? [])];
  $("#problems").replaceChildren(...problems.map((problem) => element("li", "", problem)));
  $("#problems").hidden = problems.length === 0;
  for (const [measure, deadlineMs] of Object.entries(DEADLINE_MS)) {
    const isStale = !isKnown || status.waiting_ms[SHOWN[measure]] > deadlineMs;
    document.querySelectorAll(`.of-${measure}`).forEach((card) => card.classList.toggle("stale", isStale));
  }
}

function showFigures({ freshnessMs, rate, saved, error, batch, rounds, size, weight, claimed, upper_bound: bound, edges }) {
  show("#freshness", Number.isFinite(freshnessMs) ? `${count(freshnessMs)} ms` : "unknown");
  $("#freshness").classList.toggle("late", !(freshnessMs <= DEADLINE_MS.matching));
  show("#rate", Number.isFinite(rate) ? count(rate) : "–", saved === undefined ? undefined : `${count(saved)} saved in all`);
  if (error?.code === "not_found") {
    for (const card of ["#rounds", "#size"]) show(card, "–", `There is no matching ${SHOWN.matching}: choose a graph below.`);
  } else if (!error) {
    show("#rounds", rounds, `${SHOWN.matching} · batch ${count(batch)} · ${count(edges)} edges`);
    const share = bound === 0 ? 100 : Math.floor((1000 * weight) / bound) / 10;
    const notes = [weight !== size && `weight ${count(weight)}`, `${share}% of the proved bound, ${count(bound)}`];
    show("#size", count(size), [...notes, claimed > 0 && `${count(claimed)} booked`].filter(Boolean).join(" · "));
  }
  chart("#freshness", (sample) => sample.freshnessMs, () => DEADLINE_MS.matching);
  chart("#rate", (sample) => sample.rate);
  chart("#rounds", (sample) => sample.rounds);
  chart("#size", (sample) => sample.weight, (sample) => sample.upper_bound);
}

function showNodes({ error, nodes, grids, memory_bytes_max: capBytes }) {
  $("#cluster").classList.toggle("stale", Boolean(error) || nodes[0].live === null);
  if (error) return;
  const byId = new Map(nodes.map((node) => [node.id, node]));
  const tile = (id) => {
    const { live, resident_bytes: bytes, machine, roles } = byId.get(id);
    const state = live === null ? "unknown" : live ? "live" : "silent";
    const made = element("span", `node ${state}`, `${id}`);
    made.title = `node ${id} on ${machine} (${roles.join(", ")}): ${live ? mebibytes(bytes) : state}`;
    made.style.setProperty("--used", `${(100 * bytes) / capBytes}%`);
    return made;
  };
  const cell = (ids) => element("span", "cell", ...ids.map(tile));
  const block = (title, ...rows) => element("div", "", element("h3", "", title), ...rows);
  const group = (title, members) => members.length === 0
    ? []
    : [block(title, element("div", "row loose", ...members.map((node) => cell([node.id]))))];
  const running = new Set(Object.values(grids).flat(3));
  $("#grids").replaceChildren(
    ...Object.entries(grids).filter(([graph]) => Object.values(SHOWN).includes(graph)).map(([graph, rows]) => block(
      `${graph}: the nodes of ${rows.length} × ${rows[0].length} cells`,
      ...rows.map((row) => element("div", "row", ...row.map(cell))),
    )),
    ...group("log", nodes.filter((node) => node.roles.includes("log"))),
    ...group("gateways", nodes.filter((node) => node.roles.includes("gateway"))),
    ...group("spare workers", nodes.filter((node) => node.roles.includes("worker") && !running.has(node.id))),
  );
  const live = nodes.filter((node) => node.live);
  const largest = mebibytes(Math.max(0, ...live.map((node) => node.resident_bytes)));
  $("#cluster .note").textContent = nodes[0].live === null
    ? "Their health is unknown while the log's leader is out of reach."
    : `${live.length} of ${nodes.length} are heard from. Bars show memory: the largest has ${largest} of ${mebibytes(capBytes)}.`;
}

/** Lists every graph. Its name leads to the cards of its measure, or to its result if that has none. */
function showGraphs(status, { graphs }) {
  if (graphs) measures = new Map(graphs.map(({ name, measure }) => [name, measure]));
  if (!Number.isInteger(status.leader)) return;
  const row = (tag, ...cells) => element("tr", "", ...cells.map((cell) => element(tag, "", cell)));
  $("#graphs table").replaceChildren(
    row("th", "graph", "measure", "batch", "updates", "freshness", "memory"),
    ...Object.entries(status.published).map(([name, batch]) => {
      const measure = measures.get(name) ?? "";
      const href = measure in SHOWN ? `?${new URLSearchParams({ ...SHOWN, [measure]: name })}` : `/v1/graphs/${name}/${measure}`;
      const title = SHOWN[measure] === name ? element("b", "", name) : Object.assign(element("a", "", name), { href });
      const freshness = `${count(Math.max(status.waiting_ms[name], status.freshness_ms[name]))} ms`;
      const memory = `${(status.memory_bytes[name] / 2 ** 20).toFixed(1)} MiB`;
      return row("td", title, measure, count(batch), count(status.saved_updates[name]), freshness, memory);
    }),
  );
}

function showDepots({ error, batch, vertices, error_bound: bound, rough, top }) {
  if (error) {
    if ($("#depots table").rows.length === 0) $("#depots .note").textContent = error.message;
    return;
  }
  const warning = rough ? " · rough: the ranking may say little" : "";
  const exactness = bound > 0 ? `within ${bound.toPrecision(2)}${warning}` : "exact";
  $("#depots .note").classList.toggle("rough", rough);
  $("#depots .note").textContent = vertices === 0 ? "The route graph is empty." : `${SHOWN.betweenness} · batch ${count(batch)} · ${count(vertices)} depots · ${exactness}`;
  $("#depots table").replaceChildren(...top.map(({ vertex, score }) =>
    element("tr", "", element("td", "", vertex), element("td", "", score.toFixed(4)))));
}

/** Answers for the vertex in the address, if any. It is kept there, so that a look-up can be sent as a link. */
async function lookUp() {
  const [wanted, side] = location.hash.match(LOOK_UP) ?? [];
  if (!wanted) return;
  const { error, batch, left, right, known, options } = await get(`${MATCHING}/${wanted.slice(1)}?min_batch=0&explain=true`);
  if (wanted !== location.hash) return;
  showOptions(encodeURIComponent(SHOWN.matching), side, options);
  const answer = !known ? `${side === "left" ? `Load ${left}` : `Carrier ${right}`} has no edges`
    : left === null ? `Carrier ${right} is free`
    : right === null ? `Load ${left} has no carrier`
    : `Load ${left} goes with carrier ${right}`;
  $("#lookup output").textContent = error ? error.message : `${answer} at batch ${count(batch)}.`;
}

async function poll() {
  const paths = ["/v1/status", `${MATCHING}?min_batch=0`, "/v1/nodes", `${route("betweenness")}?k=10&min_batch=0`];
  const [status, matching, layout, depots] = await Promise.all([...paths.map(get), lookUp()]);
  setTimeout(poll, POLL_MS);
  showHealth(status);
  showFigures(takeSample(status, matching));
  showNodes(layout);
  showDepots(depots);
  // Only the leader can list the graphs, so they are asked for when one is new, and never hold up the rest.
  const names = Object.keys(status.published ?? {});
  showGraphs(status, names.every((name) => measures.has(name)) ? {} : await get("/v1/graphs"));
}

const form = $("#lookup form");
form.addEventListener("submit", (event) => {
  event.preventDefault();
  history.replaceState(null, "", `#${form.side.value}/${form.vertex.value}`);
  lookUp();
});
[, form.side.value = "left", form.vertex.value = ""] = location.hash.match(LOOK_UP) ?? [];
poll();
