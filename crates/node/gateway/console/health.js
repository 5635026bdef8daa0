// How the cluster is doing, in words: what is wrong, what that means, and what would help.

import { $, count, element, keyedChildren, mebibytes, setText, showLinks } from "/page.js";

/** These problems come by the dozen, and mend themselves. */
const ROUTINE = /^(cell |relay |the checkpoint of cell |log node \d+ is silent|and \d+ more$)/;
const NODES_NAMED_MAX = 12;

/** When the log's leader was last heard from, and the gateways as last listed. */
let lastContact;
let gateways = [];

export function showHealth(status, { nodes }) {
  const isKnown = Number.isInteger(status.leader);
  if (isKnown) lastContact = new Date();
  if (nodes) gateways = nodes.map((node) => node.http).filter((address) => address && address !== location.host);
  const down = status.silent?.length ?? 0;
  const remark = down === 0 ? "" : `, ${down} ${down === 1 ? "node" : "nodes"} down`;
  setText($("#health"), (status.healthy ? "healthy" : isKnown ? "degraded" : "out of touch") + remark);
  $("#health").className = `badge ${!status.healthy ? "" : down > 0 ? "fair" : "good"}`;
  setText($("#facts"), isKnown ? `node ${status.leader} leads a log of ${mebibytes(status.log_bytes)} · ${count(100 * status.fullness)}% full` : "");

  const problems = status.problems ?? [];
  const routine = problems.filter((problem) => ROUTINE.test(problem));
  const sentences = [
    isKnown ? down > 0 && describeLoss(status) : describeSilence(status),
    ...problems.filter((problem) => !ROUTINE.test(problem)),
    // Whoever runs a single node knows that it has no spare.
    (down > 0 || gateways.length > 1) && status.single_point_of_failure,
    ...(status.warnings ?? []),
  ].filter(Boolean).map((text) => text[0].toUpperCase() + text.slice(1).replace(/\.?$/, "."));
  const item = (text) => element("li", "", ...text.split("`").map((part, at) => (at % 2 ? element("code", "", part) : part)));
  keyedChildren($("#problems > ul"), sentences, item);
  keyedChildren($("#problems details ul"), routine, item);
  showLinks($("#others span"), gateways, (address) => `//${address}/${location.search}`);
  $("#problems details").hidden = routine.length === 0;
  $("#others").hidden = isKnown || gateways.length === 0;
  $("#problems").hidden = sentences.length + routine.length === 0;
}

function describeLoss({ silent, healthy }) {
  const named = silent.slice(0, NODES_NAMED_MAX).join(", ") + (silent.length > NODES_NAMED_MAX ? ", …" : "");
  return [
    silent.length === 1 ? `node ${named} does not answer.` : `nodes ${named} do not answer.`,
    healthy ? "The others have taken over, and all saved data has its replicas." : "Lose no further disk until the cluster is healthy.",
    "Start a stopped node again, as with `roundhouse up`. If it is gone for good, run `roundhouse drain` for a worker, or `roundhouse replace` for a log node",
  ].join(" ");
}

function describeSilence({ error }) {
  const cause = error ? error.message : "this gateway runs, but the data is out of its reach, and it takes no writes";
  return lastContact ? `${cause}. The figures below are from ${lastContact.toLocaleTimeString()}` : cause;
}
