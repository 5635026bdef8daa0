// Building the page, and bringing it up to date without disturbing the user.

export const $ = (selector) => document.querySelector(selector);
export const count = (number) => Math.round(number).toLocaleString("en");
export const mebibytes = (bytes) => `${(bytes / 2 ** 20).toFixed(0)} MiB`;
/** An id as it is shown. Spaces that the eye would miss are marked. */
export const spelt = (id) => id.replace(/^ +| +$| {2,}/g, (spaces) => "␣".repeat(spaces.length));

export function element(tag, className, ...children) {
  const made = Object.assign(document.createElement(tag), { className });
  made.append(...children);
  return made;
}

/** Writing the same text again would end a selection, and have a screen reader repeat it. */
export function setText(target, text) {
  if (target.textContent !== `${text}`) target.textContent = text;
}

/**
 * Gives `parent` one child for each of `keys`, in their order, and returns those. `make` is called only for a new key.
 * A child that was made anew would lose the focus, and a click whose press came before that and whose release after.
 */
export function keyedChildren(parent, keys, make) {
  const [wanted, kept] = [new Set(keys), new Map()];
  for (const child of [...parent.children]) {
    if (wanted.has(child.dataset.key)) kept.set(child.dataset.key, child);
    else child.remove();
  }
  return [...wanted].map((key, place) => {
    const child = kept.get(key) ?? make(key);
    child.dataset.key = key;
    if (parent.children[place] !== child) parent.insertBefore(child, parent.children[place] ?? null);
    return child;
  });
}

/** Gives `parent` a link for each of `labels`. Each keeps the current look-up. */
export function showLinks(parent, labels, addressOf) {
  keyedChildren(parent, labels, (label) => element("a", "", label)).forEach((link) => (link.href = addressOf(link.dataset.key) + location.hash));
}
