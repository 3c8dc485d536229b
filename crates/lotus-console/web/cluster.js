// The summary line, and the tables of nodes and partitions.

/** @import { ClusterNode, Overview, Partition, Replica } from "./api.js" */
import { createActionButton, createElement, createTable, renderChildren } from "./dom.js";
import { formatBytes, formatCount, formatName } from "./format.js";

const FAULT_STATES = { kill: "Killed", pause: "Paused", cut: "Cut off" };
const MAX_LISTED_INTERRUPTIONS = 4;
const MAX_NORMAL_LAG_MS = 1000;

/** @param {Replica} replica */
function isHealthy({ state }) {
  return state === "leader" || state === "standby";
}

/**
 * @param {Overview} overview
 * @returns {[string, string]} A tone and a label.
 */
function describeCluster({ nodes, partitions, control, site }) {
  if (site?.role === "superseded") return ["bad", "Superseded by the other site"];
  const unknownCount = partitions.filter((partition) => partition.is_unknown).length;
  const [key, activity] =
    site?.role === "standby"
      ? /** @type {const} */ (["is_mirroring", "following"])
      : /** @type {const} */ (["is_trading", "trading"]);
  const stoppedCount = partitions.filter((partition) => !partition[key]).length - unknownCount;
  if (stoppedCount > 0)
    return ["bad", `${stoppedCount} of ${partitions.length} partitions not ${activity}`];
  if (unknownCount > 0)
    return ["bad", `${unknownCount} of ${partitions.length} partitions unknown from here`];
  const isReplicated = [...partitions, control].every(({ replicas }) => replicas.every(isHealthy));
  const isComplete = nodes.every((node) => !node.error && !node.is_isolated);
  if (!isReplicated || !isComplete) return ["warning", "Reduced redundancy"];
  return nodes.every((node) => node.disk?.level === "normal")
    ? ["good", "Healthy"]
    : ["warning", "Low disk space"];
}

/** @param {Overview} overview */
function createRedundancyLabels({ tolerated_failure_count: count, site }) {
  const labels = [
    count === 0
      ? createElement("span.warning", "One more failure can stop a group")
      : createElement("span.muted", `Survives ${count} more failure${count === 1 ? "" : "s"}`),
  ];
  if (!site || site.role === "superseded") return labels;
  const subject = site.role === "primary" ? "Standby site" : "This is the standby site";
  const lag = site.lag_ms === null ? "lag unknown" : `${formatCount(site.lag_ms)} ms behind`;
  const tone = site.lag_ms !== null && site.lag_ms <= MAX_NORMAL_LAG_MS ? "muted" : "badge.bad";
  return [...labels, createElement(`span.${tone}`, `${subject}: ${lag}`)];
}

/** Replaces the summary, which is no longer known to be true. */
export function renderUnknownHealth() {
  document.title = "Not live · Lotus Exchange";
  renderChildren("summary", [createElement("span.badge.dot.muted", "State unknown")]);
}

const WAIT_CAUSES = {
  not_issued: "The trading day is not issued",
  recalled: "The trading days are being changed",
  clocks_disagree: "The nodes' clocks do not agree on the phase",
  reference_outdated: "A partition is catching up with the reference data",
};

/** @param {import("./api.js").Market} market */
function describeDay({ day_number, business_date, phase, next_transition }) {
  const parts = [`Day ${day_number}`, business_date, formatName(phase)];
  if (next_transition) {
    const { time, transition } = next_transition;
    const name = transition === "end_day" ? "End of day" : formatName(transition.enter_phase);
    const date = time.slice(0, 10) === business_date ? "" : `${time.slice(0, 10)} `;
    parts.push(`${name} at ${date}${time.slice(11, 19)} UTC`);
  }
  return parts.filter(Boolean).join(" · ");
}

/** @param {Overview} overview */
function renderSummary(overview) {
  const [tone, label] = describeCluster(overview);
  const markets = Object.values(overview.markets);
  const phases = new Set(markets.map(describeDay));
  const waitCauses = new Set(markets.flatMap((market) => market.wait_cause ?? []));
  const instrumentCount = markets.reduce((sum, market) => sum + market.listed_instrument_count, 0);
  const allInterruptions = markets.flatMap((market) => market.interruptions);
  const interruptions = allInterruptions.filter((found) => !found.is_halted_with_all);
  const haltedCount = allInterruptions.length - interruptions.length;
  const unlistedCount = interruptions.splice(MAX_LISTED_INTERRUPTIONS).length;
  const name = overview.demo ? "Demo cluster" : `Cluster ${overview.cluster_id.slice(0, 8)}`;
  document.title = `${label} · Lotus Exchange`;
  renderChildren("summary", [
    createElement(`span.badge.dot.${tone}`, label),
    ...[name, `${formatCount(instrumentCount)} instruments`, ...phases].map((text) =>
      createElement("span.muted", text),
    ),
    ...createRedundancyLabels(overview),
    ...[...waitCauses].map((cause) => createElement("span.warning", WAIT_CAUSES[cause])),
    ...(haltedCount
      ? [createElement("span.badge.bad", `Market halted: ${formatCount(haltedCount)} instruments`)]
      : []),
    ...interruptions.map(({ symbol, phase }) =>
      createElement("button.warning", `${symbol}: ${formatName(phase)}`, { "data-symbol": symbol }),
    ),
    createElement("span.warning", unlistedCount ? `and ${unlistedCount} more` : ""),
  ]);
  const haltQuestion = "Halt every instrument? They accept only cancels until they are resumed.";
  const resumeQuestion = "End the market's halt? Instruments that were halted singly stay halted.";
  renderChildren("market-actions", [
    ...(haltedCount
      ? [createActionButton("Resume all", { type: "resume_all" }, resumeQuestion)]
      : []),
    createActionButton("Halt all", { type: "halt_all" }, haltQuestion),
  ]);
}

/**
 * @param {ClusterNode} node
 * @param {Overview} overview
 * @returns {[string, string]} A tone and a label.
 */
function describeNode(node, { demo, partitions }) {
  const fault = demo?.faults[node.id];
  const replicas = partitions.flatMap(({ replicas }) =>
    replicas.filter((replica) => replica.node === node.id),
  );
  if (fault) return ["bad", FAULT_STATES[fault]];
  if (node.error) return ["bad", "Unreachable"];
  if (node.is_isolated) return ["bad", "Isolated"];
  if (node.is_draining) return ["info", node.is_drained ? "Drained" : "Draining"];
  return replicas.every(isHealthy) ? ["good", "Up"] : ["warning", "Recovering"];
}

/**
 * @param {ClusterNode} node
 * @param {Overview} overview
 */
function createNodeButtons({ id: node, is_draining }, { demo }) {
  if (demo?.faults[node])
    return [createActionButton("Restore", { type: "set_fault", node, fault: null })];
  const question = `Drain node ${node}? Its leaderships, replicas and sessions move to other nodes.`;
  return [
    ...Object.keys(demo ? FAULT_STATES : {}).map((fault) =>
      createActionButton(formatName(fault), { type: "set_fault", node, fault }),
    ),
    is_draining
      ? createActionButton("Undrain", { type: "undrain", node })
      : createActionButton("Drain", { type: "drain", node }, question),
  ];
}

/** @param {Overview} overview */
function renderNodes(overview) {
  const nodes = overview.nodes.toSorted((left, right) => left.zone - right.zone);
  const rows = nodes.map((node) => {
    const [tone, label] = describeNode(node, overview);
    const diskTone = node.disk && node.disk.level !== "normal" ? "bad" : "";
    return [
      createElement("b", `Node ${node.id}`, { title: node.address }),
      String(node.zone),
      createElement(`span.dot.${tone}`, label, { title: node.error ?? "" }),
      formatCount(overview.partitions.filter(({ leader }) => leader === node.id).length),
      formatCount(node.session_count),
      formatCount(node.request_rate),
      createElement("span", formatCount(node.shards?.length), {
        title: node.shards?.join("\n") ?? "",
      }),
      formatBytes(node.rss_bytes),
      createElement(`span.${diskTone}`, formatBytes(node.disk?.available_bytes)),
      createNodeButtons(node, overview),
    ];
  });
  const numbers = [">Leads", ">Sessions", ">Req/s", ">Shards", ">Memory", ">Free disk"];
  renderChildren("nodes", [createTable(["Node", "Zone", "State", ...numbers, ">"], rows)]);
}

/** @param {Replica} replica */
function createReplicaBadge(replica) {
  const { node, state, waiting_for } = replica;
  const wait = waiting_for.length ? `, waiting for nodes ${waiting_for.join(", ")}` : "";
  const tone = { leader: "leader", standby: "muted", unreachable: "bad" }[state] ?? "warning";
  const name = state === "unreachable" ? "down" : formatName(state).toLowerCase();
  const label = isHealthy(replica) ? String(node) : `${node} ${name}`;
  return createElement(`span.badge.replica.${tone}`, label, {
    title: `Node ${node}: ${name}${wait}`,
  });
}

/**
 * @param {string} name
 * @param {Partition} partition
 */
function createPartitionRow(name, partition) {
  const { leader, replicas, tolerated_failure_count, term, commit_index } = partition;
  const lags = replicas.flatMap((replica) => replica.lag ?? []);
  const numbers = [tolerated_failure_count, term, commit_index, Math.max(...lags)];
  return [
    createElement(leader === null ? "b.bad" : "b", name),
    replicas.map(createReplicaBadge),
    ...numbers.map((number) => formatCount(lags.length ? number : null)),
  ];
}

/** @param {Partition} partition */
function getSeverity({ leader, replicas }) {
  if (leader === null) return 2;
  return replicas.every(isHealthy) ? 0 : 1;
}

/** @param {Overview} overview */
export function renderCluster(overview) {
  renderSummary(overview);
  renderNodes(overview);
  const partitions = overview.partitions.toSorted(
    (left, right) => getSeverity(right) - getSeverity(left),
  );
  const rows = partitions.map((partition) => createPartitionRow(String(partition.id), partition));
  rows.push(createPartitionRow("Control", overview.control));
  const headings = ["Partition", "Replicas on nodes", ">Survives", ">Term", ">Commit", ">Lag"];
  renderChildren("partitions", [createTable(headings, rows)]);
}
