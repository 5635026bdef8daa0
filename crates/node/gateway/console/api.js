// Reading from the gateway that served the page.

const TIMEOUT_MS = 2500;
/** A field with numbers for ids. Other strings match too, so that nothing is looked for inside a text id. */
const IDS = /("(?:left|lefts|right|src|dst|vertex|owner)":(?:\d+|\[[\d,]*\]))|"(?:[^"\\]|\\.)*"/g;

/** A route's JSON, an error's too. */
export const get = (path) => read(path, (text) => JSON.parse(text), TIMEOUT_MS);

/**
 * The same for an answer about vertices. Their ids become strings, because a JavaScript number cannot hold 64 bits.
 * It is not for an answer that has the names of graphs as keys, since a graph may be called `owner`.
 */
export const getWithIds = (path) => read(path, withIds, TIMEOUT_MS);

/** The same for a read that is asked with some `lines` of updates. */
export const postLines = (path, lines, timeoutMs) => read(path, withIds, timeoutMs, { method: "POST", headers: { "Content-Type": "text/csv" }, body: lines });

const withIds = (text) => JSON.parse(text.replace(IDS, (string, field) => field?.replace(/\d+/g, '"$&"') ?? string));

/** A route's CSV as `{ lines }`, or its error. */
export const getLines = (path, timeoutMs) => read(path, (text) => ({ lines: text.split("\n") }), timeoutMs);

/** A graph's definition, with an `identity` that no namesake has. */
export const getGraph = (path) => read(path, (text, headers) => ({ ...JSON.parse(text), identity: headers.get("Roundhouse-Graph-Id") }), TIMEOUT_MS);

/** A vertex as the end of a path, and the start of a query. A browser would take `.` and `..` for steps. */
export const lastSegment = (id) => ([".", ".."].includes(id) ? `-?vertex=${id}&` : `${encodeURIComponent(id)}?`);

async function read(path, parse, timeoutMs, request = {}) {
  try {
    const response = await fetch(path, { ...request, signal: AbortSignal.timeout(timeoutMs) });
    // A text id may begin with a byte order mark, which `text()` would drop.
    const text = new TextDecoder("utf-8", { ignoreBOM: true }).decode(await response.arrayBuffer());
    if (response.ok) return parse(text, response.headers);
    // This throws for a proxy's own error.
    const { code, message } = JSON.parse(text).error;
    return { error: { code, message: message.toString() } };
  } catch (failure) {
    const message = failure.name === "TimeoutError" ? "this gateway, or the data behind it, is out of reach" : "this gateway does not answer";
    return { error: { code: "unreachable", message } };
  }
}
