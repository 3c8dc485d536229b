// Builds and updates elements. A string always becomes a text node, never markup.

/** @typedef {Node | string} Content */
/** @typedef {Record<string, string | number>} Attributes */

const SVG_TAGS = new Set(["svg", "line", "path", "rect", "text"]);

/**
 * @param {string} selector A tag and its classes, such as `span.badge.good`.
 * @param {Content | Content[]} [content]
 * @param {Attributes} [attributes]
 */
export function createElement(selector, content = [], attributes = {}) {
  const [tag, ...classes] = selector.split(".");
  const element = SVG_TAGS.has(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  element.classList.add(...classes.filter(Boolean));
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.append(...[content].flat());
  return element;
}

/** @param {string} id */
export function getElement(id) {
  const element = document.getElementById(id);
  if (!element) throw new Error(`the page has no element with the id ${id}`);
  return element;
}

/** @param {string} id Of an `input` or a `select`. */
export function getField(id) {
  return /** @type {HTMLInputElement | HTMLSelectElement} */ (getElement(id));
}

/**
 * Makes `children` the content of an element. It keeps existing nodes where it can, so that a
 * refresh disturbs no focus, selection, scroll position or click.
 * @param {string} id
 * @param {Node[]} children
 */
export function renderChildren(id, children) {
  patchChildren(getElement(id), children);
}

/**
 * @param {Element} parent
 * @param {Node[]} children
 */
function patchChildren(parent, children) {
  const existing = [...parent.childNodes];
  existing.slice(children.length).forEach((child) => child.remove());
  children.forEach((next, index) => {
    const current = existing.at(index);
    if (!current) parent.append(next);
    else if (current.isEqualNode(next)) return;
    else if (current instanceof Element && next instanceof Element && isReusable(current, next)) {
      for (const name of current.getAttributeNames()) {
        if (!next.hasAttribute(name)) current.removeAttribute(name);
      }
      for (const { name, value } of next.attributes) current.setAttribute(name, value);
      patchChildren(current, [...next.childNodes]);
    } else current.replaceWith(next);
  });
}

/**
 * A button must not change its action between the press and the release.
 * @param {Element} current
 * @param {Element} next
 */
function isReusable(current, next) {
  const hasSameAction = current.getAttribute("data-action") === next.getAttribute("data-action");
  return current.tagName === next.tagName && hasSameAction;
}

/**
 * @param {string[]} headings A leading `>` aligns the column to the right.
 * @param {(Content | Content[])[][]} rows
 */
export function createTable(headings, rows) {
  /** @type {(tag: string, cells: (Content | Content[])[]) => Element} */
  const createRow = (tag, cells) =>
    createElement(
      "tr",
      cells.map((cell, index) =>
        createElement(headings[index].startsWith(">") ? `${tag}.number` : tag, cell),
      ),
    );
  const labels = headings.map((heading) => heading.replace(/^>/, ""));
  const body = rows.map((row) => createRow("td", row));
  return createElement("table", [
    createElement("thead", createRow("th", labels)),
    createElement("tbody", body),
  ]);
}

/**
 * @param {string} label
 * @param {object} action The body of the request that a click sends.
 * @param {string} [question] What the operator must confirm first.
 */
export function createActionButton(label, action, question = "") {
  return createElement("button", label, {
    "data-action": JSON.stringify(action),
    "data-question": question,
  });
}

/**
 * Handles clicks on every present and future element that has `attribute`.
 * @param {string} attribute
 * @param {(value: string, element: Element, isRepeated: boolean) => void} handle
 *   `isRepeated` is true from the second click of a double click.
 */
export function handleClicks(attribute, handle) {
  document.addEventListener("click", ({ target, detail }) => {
    const element = target instanceof Element && target.closest(`[${attribute}]`);
    if (element) handle(element.getAttribute(attribute) ?? "", element, detail > 1);
  });
}
