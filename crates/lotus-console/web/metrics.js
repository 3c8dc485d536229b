// The headline figures and the three charts.

/** @import { Overview } from "./api.js" */
/** @import { Series } from "./chart.js" */
import { findCurrentPoint, renderChart } from "./chart.js";
import { createElement, getField, renderChildren } from "./dom.js";
import { formatCount, formatMicroseconds, formatName, formatRate } from "./format.js";

const OUTCOME_TONES = { accepted: "good", rejected: "warning", invalid: "other" };
const REFUSAL_TONES = {
  deadline_expired: "warning",
  overloaded: "other",
  unavailable: "bad",
  throttled: "info",
  overtaken: "muted",
};

/** @param {number[]} values */
function computeSum(values) {
  return values.reduce((sum, value) => sum + value, 0);
}

/** @param {Overview} overview */
function renderFigures(overview) {
  const { nodes, partitions } = overview;
  const point = findCurrentPoint(overview);
  const [requestRate, refusalRate] = ["requests", "refusals"].map(
    (family) => point && computeSum(Object.values(point.rates[family] ?? {})),
  );
  const upCount = nodes.filter((node) => !node.error && !node.is_isolated).length;
  const tradingCount = partitions.filter((partition) => partition.is_trading).length;
  const figures = [
    ["Nodes up", `${upCount} / ${nodes.length}`, upCount < nodes.length ? "warning" : ""],
    [
      "Partitions trading",
      `${tradingCount} / ${partitions.length}`,
      tradingCount < partitions.length ? "bad" : "",
    ],
    ["Sessions", formatCount(computeSum(nodes.map((node) => node.session_count ?? 0)))],
    ["Requests/s", formatCount(requestRate)],
    ["Refusals/s", formatCount(refusalRate), refusalRate ? "warning" : ""],
    ["Response p50", formatMicroseconds(point?.stages_us.response?.[0])],
    ["Response p99", formatMicroseconds(point?.stages_us.response?.[1])],
    ["Journal write p99", formatMicroseconds(point?.stages_us.journal_write?.[1])],
  ];
  const elements = figures.map(([label, value, tone = ""]) =>
    createElement("div", [createElement("dt", label), createElement(`dd.${tone}`, value)]),
  );
  renderChildren("figures", elements);
}

/**
 * Returns a series for each counter of `family` that has grown lately.
 * @param {Overview} overview
 * @param {string} family
 * @param {Record<string, string>} tones By label value.
 * @returns {Series[]}
 */
function listRateSeries({ points }, family, tones) {
  return Object.entries(tones)
    .filter(([name]) => points.some((point) => point.rates[family]?.[name]))
    .map(([name, tone]) => ({
      label: formatName(name),
      tone,
      getValue: (point) => Math.round(point.rates[family]?.[name] ?? 0),
    }));
}

/** @param {Overview} overview */
export function renderMetrics(overview) {
  const stage = getField("stage").value;
  /** @type {Series[]} */
  const latencies = [
    { label: "p50", tone: "good", getValue: (point) => point.stages_us[stage]?.[0] },
    { label: "p99", tone: "info", getValue: (point) => point.stages_us[stage]?.[1] },
  ];
  const responses = listRateSeries(overview, "responses", OUTCOME_TONES);
  const refusals = listRateSeries(overview, "refusals", REFUSAL_TONES);
  renderFigures(overview);
  renderChart("latency", overview, latencies, formatMicroseconds);
  renderChart("throughput", overview, responses, formatRate);
  renderChart("refusals", overview, refusals, formatRate);
  if (refusals.length === 0)
    renderChildren("refusals-legend", [createElement("span.muted", "None")]);
}
