// A line chart of the last one or two minutes, with a marker at each change of leader.

/** @import { Overview, Point } from "./api.js" */
/** @import { Formatter } from "./format.js" */
import { createElement, getElement, renderChildren } from "./dom.js";
import { getEventTone } from "./timeline.js";

/** @typedef {{label: string, tone: string, getValue: (point: Point) => number | undefined}} Series */

const MINUTE_MS = 60_000;
/** Points that are further apart are not connected. */
const MAX_GAP_MS = 4000;
const MARGIN = { left: 54, right: 14, top: 14, bottom: 22 };

/**
 * Returns the newest point, unless no node has answered lately.
 * @param {Overview} overview
 */
export function findCurrentPoint({ points, time_ms }) {
  return points.findLast((point) => time_ms - point.time_ms < MAX_GAP_MS);
}

/**
 * Returns round values from zero to at least `maximum`.
 * @param {number} maximum
 */
function computeTicks(maximum) {
  const magnitude = 10 ** Math.floor(Math.log10(maximum / 4));
  const step = ([1, 2, 5].find((factor) => factor * magnitude * 4 >= maximum) ?? 10) * magnitude;
  return Array.from({ length: Math.ceil(maximum / step) + 1 }, (_, index) => index * step);
}

/**
 * Returns the runs of consecutive values, as pairs of time and value.
 * @param {Point[]} points
 * @param {Series} series
 */
function splitSegments(points, { getValue }) {
  /** @type {[number, number][][]} */
  const segments = [];
  let previousTime = -Infinity;
  for (const point of points) {
    const value = getValue(point);
    if (value !== undefined) {
      if (point.time_ms - previousTime > MAX_GAP_MS) segments.push([]);
      segments.at(-1)?.push([point.time_ms, value]);
    }
    previousTime = value === undefined ? -Infinity : point.time_ms;
  }
  return segments;
}

/**
 * @param {string} id Of the chart's element. That of its legend ends in `-legend`.
 * @param {Overview} overview
 * @param {Series[]} seriesList
 * @param {Formatter} formatValue
 */
export function renderChart(id, overview, seriesList, formatValue) {
  const { clientWidth, clientHeight } = getElement(id);
  const [right, bottom] = [clientWidth - MARGIN.right, clientHeight - MARGIN.bottom];
  const historyMs = overview.time_ms - (overview.points.at(0)?.time_ms ?? overview.time_ms);
  const spanMs = historyMs > MINUTE_MS ? 2 * MINUTE_MS : MINUTE_MS;
  const startTime = overview.time_ms - spanMs;
  const points = overview.points.filter((point) => point.time_ms >= startTime);
  const values = seriesList.flatMap(({ getValue }) => points.map((point) => getValue(point) ?? 0));
  const ticks = computeTicks(Math.max(4, ...values));
  /** @param {number} time */
  const scaleX = (time) => MARGIN.left + ((time - startTime) / spanMs) * (right - MARGIN.left);
  /** @param {number} value */
  const scaleY = (value) => bottom - (value / Math.max(...ticks)) * (bottom - MARGIN.top);

  const shapes = ticks.flatMap((tick) => {
    const y = scaleY(tick);
    const position = { x: MARGIN.left - 8, y: y + 3.5, "text-anchor": "end" };
    return [
      createElement("line", [], { x1: MARGIN.left, x2: right, y1: y, y2: y }),
      createElement("text", tick === 0 ? "0" : formatValue(tick), position),
    ];
  });
  for (const age of [4, 3, 2, 1, 0].map((quarterCount) => (quarterCount * spanMs) / 4000)) {
    const x = scaleX(overview.time_ms - age * 1000);
    const position = { x, y: bottom + 15, "text-anchor": age ? "middle" : "end" };
    shapes.push(createElement("text", age ? `−${age} s` : "now", position));
  }
  for (const series of seriesList) {
    for (const segment of splitSegments(points, series)) {
      const line = `M${segment.map(([time, value]) => [scaleX(time), scaleY(value)]).join("L")}h0`;
      const area = `${line}V${bottom}H${scaleX(segment[0][0])}Z`;
      shapes.push(createElement(`path.area.${series.tone}`, [], { d: area }));
      shapes.push(createElement(`path.line.${series.tone}`, [], { d: line }));
    }
  }
  for (const { kind, time_ms } of overview.events) {
    if (time_ms < startTime || (kind !== "failover" && kind !== "handover")) continue;
    const position = { x1: scaleX(time_ms), x2: scaleX(time_ms), y1: MARGIN.top, y2: bottom };
    shapes.push(createElement(`line.marker.${getEventTone(kind)}`, [], position));
  }
  renderChildren(id, [
    createElement("svg", shapes, { role: "img", "aria-label": `Chart of ${id}` }),
  ]);

  const current = findCurrentPoint(overview);
  const legend = seriesList.map(({ label, tone, getValue }) => {
    const value = createElement("b", formatValue(current && getValue(current)));
    return createElement(`span.dot.${tone}`, [`${label} `, value]);
  });
  renderChildren(`${id}-legend`, legend);
}
