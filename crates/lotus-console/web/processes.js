// The supervision tree of one node. Only the visible page of each expanded supervisor is fetched.

/** @import { Overview } from "./api.js" */
/** @import { Content } from "./dom.js" */
import { callApi, describeError } from "./api.js";
import {
  createActionButton,
  createElement,
  createTable,
  getField,
  handleClicks,
  renderChildren,
} from "./dom.js";
import { formatCount } from "./format.js";

/**
 * @typedef {object} Child
 * @property {number} key
 * @property {string} name
 * @property {boolean} is_running
 * @property {string} restart
 * @property {number} restart_count
 * @property {number} mailbox_depth
 * @property {string | null} strategy
 * @property {number} child_count
 * @property {number} descendant_restart_count
 */

/**
 * For each expanded supervisor, the `after_key` of every page up to the visible one.
 * @type {Map<string, number[]>}
 */
const pageKeys = new Map();
let refreshCount = 0;
let allowsFaults = false;

/** @param {number} depth */
function createIndentation(depth) {
  return Array.from({ length: depth }, () => createElement("span.indent"));
}

/**
 * @param {number} node
 * @param {Child} child
 * @param {string} id
 * @param {number} depth
 */
function createChildRow(node, child, id, depth) {
  const { name, strategy, restart, restart_count, mailbox_depth } = child;
  const attributes = { "data-supervisor": id, "aria-expanded": String(pageKeys.has(id)) };
  const label = strategy ? createElement("button", name, attributes) : name;
  let detail = restart === "permanent" ? "" : restart;
  if (strategy) detail = `${strategy} · ${formatCount(child.child_count)}`;
  const hiddenCount = pageKeys.has(id) ? 0 : child.descendant_restart_count;
  const restarts =
    formatCount(restart_count) + (hiddenCount ? ` + ${formatCount(hiddenCount)} below` : "");
  const path = id.split("/").slice(1).map(Number);
  const crash = createActionButton("Crash", { type: "crash_process", node, path, name });
  crash.setAttribute("aria-label", `Crash ${name}`);
  return [
    [
      ...createIndentation(strategy ? depth : depth + 1),
      label,
      child.is_running
        ? createElement("small.muted", detail)
        : createElement("small.bad", "stopped"),
    ],
    createElement(restart_count + hiddenCount ? "b.warning" : "span.muted", restarts),
    createElement(mailbox_depth ? "b" : "span.muted", formatCount(mailbox_depth)),
    allowsFaults && child.is_running ? crash : "",
  ];
}

/**
 * @param {number} node
 * @param {number[]} path
 * @returns {Promise<(Content | Content[])[][]>}
 */
async function fetchRows(node, path) {
  const id = [node, ...path].join("/");
  const after_key = pageKeys.get(id)?.at(-1) ?? 0;
  /** @type {{children: Child[], has_more: boolean}} */
  const { children, has_more } = await callApi("children", { node, query: { path, after_key } });
  const subtrees = children.map(async (child) => {
    const childId = `${id}/${child.key}`;
    const descendants = pageKeys.has(childId) ? await fetchRows(node, [...path, child.key]) : [];
    return [createChildRow(node, child, childId, path.length), ...descendants];
  });
  const rows = (await Promise.all(subtrees)).flat();
  const buttons = [];
  if (after_key) buttons.push(createElement("button.info", "‹ Previous", { "data-previous": id }));
  if (has_more) {
    const attributes = { "data-next": id, "data-key": children[children.length - 1].key };
    buttons.push(createElement("button.info", "Next ›", attributes));
  }
  if (buttons.length) rows.push([[...createIndentation(path.length + 1), ...buttons], "", "", ""]);
  return rows;
}

export async function refreshProcesses() {
  const refreshNumber = ++refreshCount;
  const content = await fetchRows(Number(getField("process-node").value), []).then(
    (rows) => createTable(["Process", ">Restarts", ">Mailbox", ">"], rows),
    (error) => createElement("p.empty", describeError(error)),
  );
  if (refreshNumber === refreshCount) renderChildren("processes", [content]);
}

/** @param {Overview} overview */
export function renderNodeOptions({ nodes, allows_faults }) {
  allowsFaults = allows_faults;
  const options = nodes.map(({ id }) => createElement("option", `Node ${id}`, { value: id }));
  renderChildren("process-node", options);
}

getField("process-node").addEventListener("change", refreshProcesses);
handleClicks("data-supervisor", (id) => {
  if (!pageKeys.delete(id)) pageKeys.set(id, []);
  refreshProcesses();
});
handleClicks("data-next", (id, button) => {
  pageKeys.set(id, [...(pageKeys.get(id) ?? []), Number(button.getAttribute("data-key"))]);
  refreshProcesses();
});
handleClicks("data-previous", (id) => {
  pageKeys.get(id)?.pop();
  refreshProcesses();
});
