// The events of all nodes, with their causes.

/** @import { NodeEvent, Overview } from "./api.js" */
import { createElement, createTable, renderChildren } from "./dom.js";
import { formatName, formatTime } from "./format.js";

/** @type {Partial<Record<string, string>>} */
const TONES = {
  failover: "warning",
  pause: "warning",
  handover: "info",
  election: "info",
  suspicion: "bad",
  restart: "bad",
  contact: "good",
};
/** Reports of one event by several nodes within this time share a row. */
const MERGE_WINDOW_MS = 1000;

/** @param {string} kind */
export function getEventTone(kind) {
  return TONES[kind] ?? "muted";
}

/** @param {NodeEvent[]} events Oldest first. */
function mergeEvents(events) {
  /** @type {(NodeEvent & {nodes: number[]})[]} */
  const entries = [];
  for (const event of events) {
    const entry = entries.findLast(({ summary }) => summary === event.summary);
    const isSame = entry && event.time_ms - entry.time_ms < MERGE_WINDOW_MS;
    if (isSame && !entry.nodes.includes(event.node)) entry.nodes.push(event.node);
    else entries.push({ ...event, nodes: [event.node] });
  }
  return entries;
}

/** @param {Overview} overview */
export function renderTimeline({ events }) {
  const rows = mergeEvents(events).map(({ time_ms, kind, summary, cause, nodes }) => {
    const title = nodes.sort((left, right) => left - right).join(", ");
    return [
      createElement("span.time.muted", formatTime(time_ms), {
        title: new Date(time_ms).toISOString(),
      }),
      createElement(`span.badge.${getEventTone(kind)}`, formatName(kind)),
      [summary, createElement("span.cause.muted", cause)],
      createElement("span.muted", nodes.length > 3 ? `${nodes.length} nodes` : title, { title }),
    ];
  });
  renderChildren("timeline", [
    createTable(["Time", "Kind", "Event and cause", ">Seen by"], rows.reverse()),
  ]);
}
