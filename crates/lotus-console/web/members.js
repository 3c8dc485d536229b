// Searches for the members' connections and orders.

import { executeAction, requestConfirmation } from "./actions.js";
import { callApi, describeError } from "./api.js";
import { createElement, createTable, getElement, getField } from "./dom.js";
import { formatCount, formatName, formatTime } from "./format.js";

/**
 * @typedef {{kind: string, firm: string, session: string, symbol: string, id: string}} Search
 * @typedef {{session: number, firm: number, node: number, protocol: string, address: string}} Connection
 *
 * @typedef {object} Order
 * @property {string} symbol
 * @property {number} firm
 * @property {number} session
 * @property {string} order_id
 * @property {number} reference
 * @property {number} log_index
 * @property {string | null} client_order_id
 * @property {string | null} account
 * @property {string} side
 * @property {string} price
 * @property {string} open_quantity
 * @property {string} executed_quantity
 *
 * @typedef {object} Trace
 * @property {string} symbol
 * @property {number} session
 * @property {string | null} venue_order_id
 * @property {string} state
 * @property {boolean} is_carried
 * @property {{time: string, description: string, type: string, sequence?: number, quantity?: number, price?: string, trade_sequence?: number}[]} events
 */

const MAX_CONNECTION_COUNT = 500;

let searchCount = 0;

/**
 * @param {string} label
 * @param {() => void} handleClick
 */
function createButton(label, handleClick) {
  const button = createElement("button", label);
  button.addEventListener("click", handleClick);
  return button;
}

/**
 * @param {number} shownCount
 * @param {number} totalCount
 * @param {string} noun
 */
function createCaption(shownCount, totalCount, noun) {
  const time = formatTime(Date.now()).slice(0, 8);
  return createElement(
    "p.muted",
    `${formatCount(shownCount)} of ${formatCount(totalCount)} ${noun} at ${time} UTC`,
  );
}

/** @param {{connections: Connection[], unanswered_nodes: number[]}} list */
function createConnectionTable({ connections, unanswered_nodes }) {
  const rows = connections
    .slice(0, MAX_CONNECTION_COUNT)
    .map(({ session, firm, node, protocol, address }) =>
      [session, firm, node, protocol, address].map(String),
    );
  return [
    createCaption(rows.length, connections.length, "order-entry connections"),
    ...unanswered_nodes.map((node) => createElement("p.warning", `Node ${node} did not answer.`)),
    createTable(["Session", "Firm", "Node", "Protocol", "Address"], rows),
  ];
}

/**
 * @param {Order} order
 * @param {Search} search
 */
function createOrderRow(order, search) {
  const { symbol, session, order_id, reference, log_index, side, price, open_quantity } = order;
  const name = order.client_order_id ?? order_id;
  const cancelOrder = async () => {
    const question = `Cancel order ${name} of session ${session}: ${side} ${open_quantity} ${symbol} at ${price}?`;
    if (!(await requestConfirmation(question))) return;
    await executeAction({ type: "cancel_order", symbol, session, order_id, reference, log_index });
    await runSearch(search);
  };
  const traceOrder = () =>
    runSearch({ kind: "traces", firm: "", session: String(session), symbol, id: order_id });
  return [
    [createButton("Cancel", cancelOrder), createButton("Trace", traceOrder)],
    ...[
      symbol,
      side,
      price,
      open_quantity,
      order.executed_quantity,
      order.firm,
      session,
      name,
      order.account ?? "",
    ].map(String),
  ];
}

/**
 * @param {{orders: Order[], total_count: number}} list
 * @param {Search} search
 */
function createOrderTable({ orders, total_count }, search) {
  const headings = [
    "",
    "Symbol",
    "Side",
    ">Price",
    ">Open",
    ">Executed",
    ">Firm",
    ">Session",
    "Order",
    "Account",
  ];
  const rows = orders.map((order) => createOrderRow(order, search));
  return [createCaption(rows.length, total_count, "open orders"), createTable(headings, rows)];
}

/**
 * @param {Trace} trace
 * @param {Search} search
 */
function createTraceTable({ symbol, session, venue_order_id, state, is_carried, events }, search) {
  const parts = [`${formatName(state)}: ${symbol}`, `session ${session}`];
  if (venue_order_id) parts.push(`OrderID ${venue_order_id}`);
  if (is_carried) parts.push("entered before the searched history");
  const breakTrade = async (/** @type {Trace["events"][0]} */ { sequence, quantity, price }) => {
    const question = `Break trade ${symbol}#${sequence} of session ${session}, ${quantity} at ${price}, for both sides? This cannot be undone.`;
    if (!(await requestConfirmation(question))) return;
    await executeAction({ type: "break_trade", symbol, sequence });
    await runSearch(search);
  };
  const brokenSequences = new Set(events.map((event) => event.trade_sequence));
  const rows = events.map((event) => [
    event.type === "executed" && !brokenSequences.has(event.sequence)
      ? createButton("Break trade", () => breakTrade(event))
      : "",
    createElement("span.time.muted", event.time),
    event.description,
  ]);
  return [
    createElement("p", createElement("b", parts.join(", "))),
    createTable(["", "Time", "Report"], rows),
  ];
}

/**
 * Spaces around an id can belong to a `ClOrdID`, so they are removed only if it finds nothing.
 * @param {Search} search
 */
async function fetchResults(search) {
  const id = search.id.trim();
  if (id !== search.id) {
    const answer = await callApi("search", search).catch(() => undefined);
    if (answer && answer.total_count !== 0) return answer;
  }
  return callApi("search", { ...search, id });
}

/** @param {Search} search */
async function runSearch(search) {
  const [searchNumber, results] = [++searchCount, getElement("search-results")];
  results.replaceChildren(createElement("p.empty", "Searching…"));
  const content = await fetchResults(search).then(
    (answer) => {
      if (search.kind === "traces")
        return answer.flatMap((/** @type {Trace} */ trace) => createTraceTable(trace, search));
      return search.kind === "orders"
        ? createOrderTable(answer, search)
        : createConnectionTable(answer);
    },
    (error) => [createElement("p.bad", describeError(error))],
  );
  if (searchNumber !== searchCount) return;
  results.replaceChildren(...content);
  getElement("members-panel").scrollIntoView({ block: "nearest" });
}

getElement("search").addEventListener("submit", (event) => {
  event.preventDefault();
  const [firm, session, symbol] = ["firm", "session", "symbol"].map((name) =>
    getField(`search-${name}`).value.trim(),
  );
  runSearch({
    kind: event.submitter?.getAttribute("value") ?? "orders",
    firm,
    session,
    symbol,
    id: getField("search-id").value,
  });
});
getElement("search-id").addEventListener("keydown", (event) => {
  if (event.key !== "Enter") return;
  event.preventDefault();
  getElement("search-traces").click();
});
getElement("show-members").addEventListener("click", () => getField("search-firm").focus());
