// The console's HTTP API, its types, and the session token.

/**
 * @typedef {object} ClusterNode
 * @property {number} id
 * @property {number} zone
 * @property {string} address
 * @property {string | null} error Why it did not answer.
 * @property {boolean} is_draining
 * @property {boolean} is_drained
 * @property {boolean} is_isolated
 * @property {number | null} session_count
 * @property {string[] | null} shards The roles of each scheduler thread.
 * @property {number | null} request_rate
 * @property {number | null} rss_bytes
 * @property {{level: string, available_bytes: number | null} | null} disk
 *
 * @typedef {{node: number, state: string, lag: number | null, waiting_for: number[]}} Replica
 *
 * @typedef {object} Partition
 * @property {number} id
 * @property {number | null} leader
 * @property {boolean} is_trading
 * @property {boolean} is_mirroring
 * @property {boolean} is_unknown
 * @property {number} tolerated_failure_count
 * @property {number} term
 * @property {number} commit_index
 * @property {Replica[]} replicas
 *
 * @typedef {object} Point
 * @property {number} time_ms
 * @property {Partial<Record<string, Record<string, number>>>} rates
 * @property {Partial<Record<string, [number, number]>>} stages_us The p50 and p99.
 *
 * @typedef {{node: number, time_ms: number, kind: string, summary: string, cause: string}} NodeEvent
 * @typedef {{phase: string, day_number: number, business_date: ?string, next_transition: ?{time: string, transition: "end_day" | {enter_phase: string}}, wait_cause: ?("not_issued" | "recalled" | "clocks_disagree" | "reference_outdated"), listed_instrument_count: number, interruptions: {symbol: string, phase: string, is_halted_with_all: boolean}[]}} Market
 * @typedef {"kill" | "pause" | "cut"} Fault
 *
 * @typedef {object} Overview
 * @property {number} time_ms
 * @property {string} cluster_id
 * @property {ClusterNode[]} nodes
 * @property {Partition[]} partitions
 * @property {Partition} control
 * @property {number} tolerated_failure_count The least of any group.
 * @property {{role: "primary" | "standby" | "superseded", lag_ms: number | null} | null} site
 * @property {Record<number, Market>} markets
 * @property {number} symbol_count
 * @property {boolean} allows_faults
 * @property {Point[]} points
 * @property {NodeEvent[]} events
 * @property {{faults: Partial<Record<number, Fault>>, reports: string[], late_outcome: string | null} | null} demo
 */

const TOKEN_KEY = "lotus-token";
const QUERY_TIMEOUT_MS = 5000;
const ACTION_TIMEOUT_MS = 70000;

export class AuthenticationError extends Error {}

/** The server did not answer, so it may or may not have received the request. */
export class ConnectionError extends Error {}

export function getToken() {
  return sessionStorage.getItem(TOKEN_KEY) ?? "";
}

/** @param {string} token Empty to log out. */
export function setToken(token) {
  sessionStorage.setItem(TOKEN_KEY, token);
}

/**
 * @param {string} name
 * @param {unknown} [body]
 * @param {string} [token]
 * @returns {Promise<any>}
 */
export async function callApi(name, body, token = getToken()) {
  const throwConnectionError = () => {
    throw new ConnectionError("The console's server does not answer.");
  };
  const response = await fetch(`api/${name}`, {
    method: "POST",
    headers: { Authorization: `Bearer ${token}`, "Content-Type": "application/json" },
    body: JSON.stringify(body),
    signal: AbortSignal.timeout(
      ["action", "search"].includes(name) ? ACTION_TIMEOUT_MS : QUERY_TIMEOUT_MS,
    ),
  }).catch(throwConnectionError);
  const text = await response.text().catch(throwConnectionError);
  if (response.ok) return JSON.parse(text);
  // The body of such a response may be the error page of a proxy.
  if (response.status >= 500) throwConnectionError();
  throw response.status === 401 ? new AuthenticationError(text) : new Error(text);
}

/** @param {unknown} error */
export function describeError(error) {
  return error instanceof Error ? error.message : String(error);
}
