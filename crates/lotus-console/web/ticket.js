// The demo's order ticket and its reports.

/** @import { Overview } from "./api.js" */
import { executeAction, requestConfirmation, showNotice } from "./actions.js";
import { createActionButton, createElement, getElement, getField } from "./dom.js";
import { handleClicks, renderChildren } from "./dom.js";

/** @type {string | undefined} */
let ticketSymbol;
let lastSide = "Buy";
let isSubmitting = false;
/** @type {string | null | undefined} */
let lastLateOutcome;

/** @param {string} symbol Empty while it is unclear which instrument the user means. */
export function setTicketSymbol(symbol) {
  if (symbol === ticketSymbol) return;
  ticketSymbol = symbol;
  // New elements, so that a press on a button of the previous symbol never becomes a click.
  getElement("ticket-buttons").replaceChildren(
    createElement("button.good", `Buy ${symbol}`, { "data-side": "Buy" }),
    createElement("button.bad", `Sell ${symbol}`, { "data-side": "Sell" }),
    createActionButton(`Cancel all ${symbol}`, { type: "cancel_orders", symbol }),
  );
  updateButtons();
}

function updateButtons() {
  for (const button of getElement("ticket-buttons").children)
    button.toggleAttribute("disabled", isSubmitting || !ticketSymbol);
}

/** @param {string} side */
function readTicket(side) {
  const [quantity, price] = ["quantity", "price"].map((id) => getField(id).value.trim());
  return { symbol: ticketSymbol, side, quantity, price };
}

/** @param {ReturnType<typeof readTicket>} ticket */
async function submitTicket(ticket) {
  [lastSide, isSubmitting] = [ticket.side, true];
  updateButtons();
  await executeAction({ type: "submit_order", ticket });
  isSubmitting = false;
  updateButtons();
}

/** @param {Overview} overview */
export function renderReports({ demo }) {
  if (!demo) return;
  const hint = "Trade with the simulated members. Your reports appear here.";
  const lines = demo.reports.length ? demo.reports : [hint];
  renderChildren(
    "reports",
    lines.map((line) => createElement("li", line)),
  );
  if (demo.late_outcome && lastLateOutcome !== undefined && demo.late_outcome !== lastLateOutcome)
    showNotice(demo.late_outcome, "muted");
  lastLateOutcome = demo.late_outcome;
}

handleClicks("data-side", (side, _, isRepeated) => {
  if (!isRepeated) submitTicket(readTicket(side));
});
// Enter names no side, so it proposes the last one.
getElement("ticket").addEventListener("keydown", async (event) => {
  if (event.key !== "Enter" || !(event.target instanceof HTMLInputElement)) return;
  event.preventDefault();
  if (event.repeat || isSubmitting || !ticketSymbol) return;
  const ticket = readTicket(lastSide);
  const { side, quantity, symbol, price } = ticket;
  const answer = requestConfirmation(`${side} ${quantity} ${symbol} at ${price || "market"}?`);
  getElement("confirm").focus();
  if (await answer) await submitTicket(ticket);
});
setTicketSymbol("");
