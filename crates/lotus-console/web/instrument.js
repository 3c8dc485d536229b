// The depth and trades of the selected instrument.

/** @import { Overview } from "./api.js" */
import { callApi, describeError } from "./api.js";
import { createActionButton, createElement, createTable } from "./dom.js";
import { getField, handleClicks, renderChildren } from "./dom.js";
import { formatCount, formatName, formatTime } from "./format.js";
import { setTicketSymbol } from "./ticket.js";

/**
 * @typedef {[price: string, quantity: string]} Level
 *
 * @typedef {object} Instrument
 * @property {string} phase
 * @property {boolean} is_delisted
 * @property {string | null} last_price
 * @property {number} order_count
 * @property {Level[]} bids
 * @property {Level[]} offers
 * @property {{time_ms: number, price: string, quantity: string}[]} trades
 */

const SYMBOL_KEY = "lotus-symbol";
const LEVEL_COUNT = 8;
const MAX_SUGGESTION_COUNT = 50;

/** @type {Map<string, string>} */
let partitionsBySymbol = new Map();
let selectedSymbol = "";
let refreshCount = 0;
/** @type {Overview["markets"]} */
let marketsByPartition = {};

/** Text in the symbol field shows that the user means another instrument than the selected one. */
function updateTicketSymbol() {
  setTicketSymbol(getField("symbol").value.trim() ? "" : selectedSymbol);
}

/** @param {string} symbol */
function selectSymbol(symbol) {
  selectedSymbol = symbol;
  sessionStorage.setItem(SYMBOL_KEY, symbol);
  getField("symbol").value = "";
  renderSuggestions();
  updateTicketSymbol();
  renderPlaceholder("Loading…");
  refreshInstrument();
}

/** @param {Overview} overview */
export async function refreshSymbols({ symbol_count, markets }) {
  marketsByPartition = markets;
  if (symbol_count === partitionsBySymbol.size) return;
  /** @type {Record<string, string[]>} */
  const symbols = await callApi("symbols");
  /** @type {[string, string][]} */
  const entries = [];
  for (const id in symbols) symbols[id].forEach((symbol) => entries.push([symbol, id]));
  partitionsBySymbol = new Map(entries.sort());
  renderSuggestions();
  if (!selectedSymbol && entries.length)
    selectSymbol(sessionStorage.getItem(SYMBOL_KEY) ?? entries[0][0]);
}

function listMatchingSymbols() {
  const prefix = getField("symbol").value.trim().toUpperCase();
  return [...partitionsBySymbol.keys()].filter((symbol) => symbol.toUpperCase().startsWith(prefix));
}

function renderSuggestions() {
  const symbols = listMatchingSymbols().slice(0, MAX_SUGGESTION_COUNT);
  const options = symbols.map((value) => createElement("option", [], { value }));
  renderChildren("symbols", options);
}

/** @param {Instrument} instrument */
function createDepthTable(instrument) {
  const [bids, offers] = [instrument.bids, instrument.offers].map((levels) =>
    levels.slice(0, LEVEL_COUNT),
  );
  const maxQuantity = Math.max(...[...bids, ...offers].map((level) => Number(level[1])));
  /** @type {(level: Level | undefined, tone: string) => (Node | string)[]} */
  const createCells = (level, tone) => {
    if (!level) return ["", ""];
    const size = { width: `${(Number(level[1]) / maxQuantity) * 100}%`, height: "100%" };
    const bar = createElement("svg", createElement("rect", [], size));
    return [createElement(`span.${tone}`, [bar, level[0]]), formatCount(BigInt(level[1]))];
  };
  const rows = Array.from({ length: LEVEL_COUNT }, (_, index) => [
    ...createCells(bids[index], "good").reverse(),
    ...createCells(offers[index], "bad"),
  ]);
  return createTable([">Quantity", ">Bid", ">Offer", ">Quantity"], rows);
}

/** @param {Instrument} instrument */
function createTradeTable({ trades }) {
  if (trades.length === 0) return createElement("p.empty", "No recent trades");
  const rows = trades.map(({ time_ms, price, quantity }) => [
    createElement("span.time.muted", formatTime(time_ms)),
    price,
    formatCount(BigInt(quantity)),
  ]);
  return createTable(["Traded at", ">Price", ">Quantity"], rows);
}

/**
 * @param {string} symbol
 * @param {Instrument} instrument
 */
function renderInstrument(symbol, instrument) {
  const { is_delisted, last_price, order_count } = instrument;
  const phase = is_delisted ? "delisted" : instrument.phase;
  const marketPhase =
    marketsByPartition[Number(partitionsBySymbol.get(symbol))]?.phase ?? "unknown";
  const shownPhase = marketPhase === "halted" && !is_delisted ? marketPhase : phase;
  const tone = shownPhase === "continuous" ? "good" : "warning";
  renderChildren("quote", [
    createElement("b", symbol),
    createElement("b", last_price ?? "–", { title: "Last price" }),
    createElement(`span.badge.${tone}`, formatName(shownPhase)),
    createElement("span.muted.end", `Partition ${partitionsBySymbol.get(symbol) ?? "–"}`, {
      title: `${formatCount(order_count)} resting orders`,
    }),
  ]);
  const effect =
    marketPhase === "continuous"
      ? "It reopens through an auction."
      : `It joins the market phase: ${formatName(marketPhase)}.`;
  const question =
    phase === "halted"
      ? `Resume ${symbol}? ${effect}`
      : `Halt ${symbol}? It accepts only cancels until it is resumed.`;
  const type = phase === "halted" ? "resume" : "halt";
  const buttons = [
    createActionButton(formatName(type), { type, symbol }, question),
    createActionButton(
      "Delist",
      { type: "delist", symbol },
      `Delist ${symbol} and cancel all its orders? Only lotus admin can list it again.`,
    ),
  ];
  renderChildren("instrument-actions", is_delisted ? [] : buttons);
  renderChildren("depth", [createDepthTable(instrument)]);
  renderChildren("trades", [createTradeTable(instrument)]);
}

/** @param {string} message */
function renderPlaceholder(message) {
  renderChildren("quote", [createElement("b", selectedSymbol)]);
  renderChildren("depth", [createElement("p.empty", message)]);
  for (const id of ["instrument-actions", "trades"]) renderChildren(id, []);
}

export async function refreshInstrument() {
  if (!selectedSymbol) return;
  const refreshNumber = ++refreshCount;
  try {
    const instrument = await callApi("instrument", selectedSymbol);
    if (refreshNumber === refreshCount) renderInstrument(selectedSymbol, instrument);
  } catch (error) {
    if (refreshNumber === refreshCount) renderPlaceholder(describeError(error));
  }
}

const symbolField = getField("symbol");
symbolField.addEventListener("input", () => {
  symbolField.setCustomValidity("");
  updateTicketSymbol();
  renderSuggestions();
});
symbolField.addEventListener("change", () => {
  const text = symbolField.value.trim();
  if (!text) return;
  const symbol = partitionsBySymbol.has(text) ? text : listMatchingSymbols().at(0);
  symbolField.setCustomValidity(symbol ? "" : `No listed symbol starts with ${text}.`);
  if (!symbol) return void symbolField.reportValidity();
  selectSymbol(symbol);
});
handleClicks("data-symbol", selectSymbol);
