// The console. It polls the public routes of the gateway that served it, and keeps a minute of figures.

import { get, getGraph, getWithIds } from "/api.js";
import { showFreight } from "/freight.js";
import { showHealth } from "/health.js";
import { clearLookUp, lookUp, onNewLookUp } from "/lookup.js";
import { showNodes } from "/nodes.js";
import { notePlace } from "/options.js";
import { $, count, element, keyedChildren, setText, showLinks, spelt } from "/page.js";

const POLL_MS = 500;
const SAMPLES_MAX = 120;
/** A result is stale once a saved update has waited this long to be in one. */
const DEADLINE_MS = { matching: 2000, betweenness: 30000 };
/** The rate is averaged over this many polls, as requests come in lumps. */
const RATE_POLLS = 5;
/** A name may have come to another measure, so the graphs are listed this often. */
const MEASURES_MS = 5000;
const LINKS_MAX = 8;
const QUERY = new URLSearchParams(location.search);
/** The graph of each measure that the cards show. It is kept in the address, so that it can be sent as a link. */
const SHOWN = { matching: QUERY.get("matching") ?? "compat", betweenness: QUERY.get("betweenness") ?? "routes" };
const pathOf = (measure) => `/v1/graphs/${encodeURIComponent(SHOWN[measure])}`;
const route = (measure) => `${pathOf(measure)}/${measure}`;

/** A look-up that is refused in these ways says nothing about the cluster. */
const REFUSALS = ["not_found", "bad_request"];
const addressWith = (measure, name) => `?${new URLSearchParams({ ...SHOWN, [measure]: name })}`;

const amount = (number) => number.toLocaleString("en", { maximumFractionDigits: 6 });
const sum = (numbers) => numbers.reduce((total, more) => total + more, 0);
const samples = [];
/** The measure of each graph, as last heard. */
let measures = new Map();
let measuresDueMs = 0;
/** Each graph's saved updates in the last status, and how many have been saved while the page was open. */
let savedCounts;
let seenCount = 0;
/** The batches that the leader last said were published, and when. */
let lastKnown;
/** The graph that has the matching's name, once that is known. */
let graph;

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
  setText($(`${card} .figure`), figure);
  if (note !== undefined) setText($(`${card} .note`), note);
}

/** How many updates have been saved since the last status. A graph that was dropped takes its count with it, and brings it back if it is undropped. */
function newlySaved(status) {
  const [before, now] = [savedCounts, new Map(Object.entries(status.saved_updates))];
  savedCounts = now;
  if ([...now].some(([name, saved]) => saved < before?.get(name))) measuresDueMs = 0;
  const gain = ([name, saved]) => (saved >= before.get(name) ? saved - before.get(name) : 0);
  return before ? sum([...now].map(gain)) : 0;
}

function takeSample(status, matching) {
  const isKnown = Number.isInteger(status.leader);
  const saved = isKnown ? sum(Object.values(status.saved_updates)) : undefined;
  const seen = isKnown ? (seenCount += newlySaved(status)) : undefined;
  const [atMs, earlier] = [performance.now(), samples.at(-RATE_POLLS) ?? samples[0]];
  const rate = (1000 * (seen - earlier?.seen)) / (atMs - earlier?.atMs);
  // While no updates come, the latest result's freshness is old news.
  const isBusy = matching.batch !== samples.at(-1)?.batch && rate > 0;
  const freshnessMs = Math.max(status.waiting_ms?.[SHOWN.matching], isBusy ? status.freshness_ms[SHOWN.matching] : 0);
  samples.push({ atMs, saved, seen, rate, freshnessMs, ...matching });
  samples.splice(0, samples.length - SAMPLES_MAX);
  return samples.at(-1);
}

/** A cluster that has never been written to says how to begin, until the last step has been taken. */
function showFirstStep({ leader, saved_updates: saved }) {
  if (!Number.isInteger(leader)) return;
  $("#welcome").hidden = sum(Object.values(saved)) > 0 && ($("#welcome").hidden || location.hash !== "");
  const graph = `${location.origin}/v1/graphs/${encodeURIComponent(SHOWN.matching)}`;
  const creation = Object.hasOwn(saved, SHOWN.matching) ? "" : `curl -X PUT -d '{"measure": "matching"}' ${graph}\n`;
  setText($("#welcome pre"), `${creation}curl -H 'Content-Type: text/csv' -d 'insert,1,40' ${graph}/updates`);
}

/** Points to the other matchings that have been written to, if this one never was, or takes no such id. */
function showElsewhere({ saved_updates: saved = {} }, { error }) {
  const names = Object.keys(saved).filter((name) => saved[name] > 0 && measures.get(name) === "matching" && name !== SHOWN.matching);
  showLinks($("#elsewhere span"), names.slice(0, LINKS_MAX), (name) => addressWith("matching", name));
  $("#elsewhere").hidden = names.length === 0 || (saved[SHOWN.matching] > 0 && !REFUSALS.includes(error?.code));
}

/** Marks the cards whose figures may be old: updates are overdue, the gateway is behind, or the last read has failed and left them as they were. */
function markStale(status, answers) {
  const isKnown = Number.isInteger(status.leader);
  // A read may rightly be older than the status that came with it, but not than one from just before.
  const { published } = performance.now() - lastKnown?.atMs < DEADLINE_MS.matching ? lastKnown : status;
  if (isKnown) lastKnown = { published: status.published, atMs: performance.now() };
  for (const card of ["#freshness", "#rate", "#graphs"]) $(card).classList.toggle("stale", !isKnown);
  for (const [measure, deadlineMs] of Object.entries(DEADLINE_MS)) {
    const isLate = !isKnown || status.waiting_ms[SHOWN[measure]] > deadlineMs;
    for (const card of document.querySelectorAll(`.of-${measure}`)) {
      const { error, batch } = answers[card.id] ?? answers[measure] ?? {};
      card.classList.toggle("stale", isLate || batch < published[SHOWN[measure]] || (Boolean(error) && !REFUSALS.includes(error.code)));
    }
  }
}

/** With costs, a gap of over one unmatched load is mostly about how many pairs there are, and says little of what they cost. */
function qualityOfCosts(gap, share) {
  if (gap <= 0) return "proved the best";
  return gap < graph?.unmatchedCost ? `at most ${amount(Number(gap.toFixed(graph.decimals)))} above the best` : `${share}, which is mostly about the number of pairs`;
}

/** Says that a result is exact, unless the note on its costs has, and under which switch cost. */
function exactness({ exact, size, weight, cost, upper_bound: bound, switch_cost: switchCost }) {
  if (!exact || size === 0) return undefined;
  const quality = bound !== weight ? "exact" : cost === undefined && "optimal";
  return [quality, switchCost > 0 && `with a switch cost of ${amount(switchCost)}`].filter(Boolean).join(", ");
}

function showFigures(figures) {
  const { freshnessMs, rate, saved, error, batch, rounds, size, weight, cost, claimed, upper_bound: bound, edges } = figures;
  show("#freshness", Number.isFinite(freshnessMs) ? `${count(freshnessMs)} ms` : "unknown");
  $("#freshness").classList.toggle("late", !(freshnessMs <= DEADLINE_MS.matching));
  show("#rate", Number.isFinite(rate) ? count(rate) : "–", saved === undefined ? undefined : `${count(saved)} saved in all`);
  if (error?.code === "not_found") {
    for (const card of ["#rounds", "#size"]) show(card, "–", `There is no matching ${SHOWN.matching}: choose a graph below.`);
  } else if (!error) {
    show("#rounds", rounds, `${SHOWN.matching} · batch ${count(batch)} · ${count(edges)} edges`);
    const share = `${Math.floor(1000 * (weight / bound) + 1e-12) / 10}% of the proved bound`;
    const quality = bound > 0
      ? cost === undefined ? `${share}, ${amount(bound)}` : qualityOfCosts(bound - weight, share)
      : edges === 0 ? "the graph has no edges yet" : "no pair is possible";
    const notes = cost === undefined
      ? [weight !== size && `weight ${amount(weight)}`, quality]
      : [`cost ${amount(cost)}`, size > 0 && `${amount(Math.round((100 * cost) / size) / 100)} a pair`, quality];
    show("#size", count(size), [...notes, exactness(figures), claimed > 0 && `${count(claimed)} claimed`].filter(Boolean).join(" · "));
  }
  chart("#freshness", (sample) => sample.freshnessMs, () => DEADLINE_MS.matching);
  chart("#rate", (sample) => sample.rate);
  chart("#rounds", (sample) => sample.rounds);
  chart("#size", (sample) => sample.weight, (sample) => sample.upper_bound);
}

/** Lists every graph. Its name leads to the cards of its measure, or to its result if that has none. */
function showGraphs(status) {
  if (!Number.isInteger(status.leader)) return;
  const names = Object.keys(status.published);
  const newRow = (name) => element("tr", "", ...[element("a", "", name), "", "", "", "", ""].map((cell) => element("td", "", cell)));
  keyedChildren($("#graphs tbody"), names, newRow).forEach((row, place) => {
    const [name, link] = [names[place], row.querySelector("a")];
    const measure = measures.get(name) ?? "";
    link.href = measure in SHOWN ? addressWith(measure, name) : `/v1/graphs/${name}/${measure}`;
    link.ariaCurrent = SHOWN[measure] === name;
    const freshness = `${count(Math.max(status.waiting_ms[name], status.freshness_ms[name]))} ms`;
    const memory = `${(status.memory_bytes[name] / 2 ** 20).toFixed(1)} MiB`;
    const texts = [measure, count(status.published[name]), count(status.saved_updates[name]), freshness, memory];
    texts.forEach((text, at) => setText(row.cells[1 + at], text));
  });
  filterGraphs();
}

function filterGraphs() {
  const [rows, wanted] = [[...$("#graphs tbody").rows], $("#graphs input").value.trim().toLowerCase()];
  rows.forEach((row) => (row.hidden = !row.dataset.key.includes(wanted)));
  setText($("#graphs .note"), wanted ? `${rows.filter((row) => !row.hidden).length} of ${rows.length} graphs` : "");
}

/** Only the leader can list the graphs, so they are seldom asked for, and never hold up the rest. */
async function learnMeasures(status) {
  const isNew = Object.keys(status.published ?? {}).some((name) => !measures.has(name));
  if (!isNew && performance.now() < measuresDueMs) return;
  measuresDueMs = performance.now() + MEASURES_MS;
  const { graphs } = await get("/v1/graphs");
  if (graphs) measures = new Map(graphs.map(({ name, measure }) => [name, measure]));
}

function showDepots({ error, batch, vertices, error_bound: bound, rough, top }, status) {
  if (error?.code === "not_found") {
    $("#depots tbody").replaceChildren();
    return setText($("#depots .note"), `There is no route graph ${SHOWN.betweenness}: choose a graph below.`);
  }
  if (error) {
    if ($("#depots tbody").rows.length === 0) setText($("#depots .note"), error.message);
    return;
  }
  const warning = rough ? " · rough: the ranking may say little" : "";
  const exactness = bound > 0 ? `within ${bound.toPrecision(2)}${warning}` : "exact";
  $("#depots .note").classList.toggle("rough", rough);
  const isComing = status.waiting_ms?.[SHOWN.betweenness] > 0 || status.published?.[SHOWN.betweenness] > batch;
  const emptiness = isComing ? "The first ranking is being computed." : "The route graph is empty.";
  const zeros = top.length === 0 ? " · every score is 0: no shortest route was found to pass through a depot" : "";
  setText($("#depots .note"), vertices === 0 ? emptiness : `batch ${count(batch)} · ${count(vertices)} depots · ${exactness}${zeros}`);
  const newRow = (vertex) => element("tr", "", ...["", spelt(vertex), ""].map((text) => element("td", "", text)));
  const rows = keyedChildren($("#depots tbody"), top.map(({ vertex }) => vertex), newRow);
  rows.forEach((row, place) => {
    setText(row.cells[0], place + 1);
    setText(row.cells[2], top[place].score.toFixed(4) + (top[place].margin > 0 ? ` ± ${top[place].margin.toPrecision(1)}` : ""));
  });
}

/** Forgets what was shown of an earlier graph of the matching's name. */
function noteGraph({ error, identity, ids, objective, unmatched_cost: unmatchedCost, decimals = 0 }) {
  if ((error && error.code !== "not_found") || (graph && graph.identity === identity)) return;
  graph = { name: encodeURIComponent(SHOWN.matching), identity, hasTextIds: ids === "text", hasCosts: objective === "min_cost", unmatchedCost, decimals };
  measuresDueMs = 0;
  samples.splice(0, samples.length, ...samples.map(({ atMs, saved, seen, rate }) => ({ atMs, saved, seen, rate })));
  clearLookUp();
}

/** The first figures make the cards above taller, and would move the options. */
const refreshLookUp = async () => (graph && samples.length > 0 ? lookUp(graph) : {});

async function refresh() {
  const [status, matching, layout, depots, definition, found] = await Promise.all([
    ...["/v1/status", `${route("matching")}?min_batch=0`, "/v1/nodes"].map(get),
    getWithIds(`${route("betweenness")}?k=10&min_batch=0`),
    getGraph(pathOf("matching")),
    refreshLookUp(),
  ]);
  noteGraph(definition);
  showHealth(status, layout);
  showFirstStep(status);
  markStale(status, { matching, betweenness: depots, lookup: found });
  showFigures(takeSample(status, matching));
  showNodes(layout, Object.values(SHOWN));
  showDepots(depots, status);
  showElsewhere(status, found);
  showGraphs(status);
  learnMeasures(status);
  if (samples.length === 1) await refreshLookUp();
  await showFreight(pathOf("betweenness"), depots);
}

async function poll() {
  try {
    await refresh();
  } catch (failure) {
    const status = { error: { message: `this page cannot show the gateway's answer (${failure.message})` } };
    showHealth(status, {});
    markStale(status, {});
  } finally {
    setTimeout(poll, POLL_MS);
    notePlace();
  }
}

$("#graphs input").addEventListener("input", filterGraphs);
for (const [measure, name] of Object.entries(SHOWN)) {
  document.querySelectorAll(`.${measure}-name`).forEach((label) => setText(label, name));
}
onNewLookUp(refreshLookUp);
poll();
