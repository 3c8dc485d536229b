// Logs in, polls, and sends the operator's actions.

/** @import { Overview } from "./api.js" */
import { AuthenticationError, callApi, describeError, getToken, setToken } from "./api.js";
import { renderCluster } from "./cluster.js";
import { createElement, getElement, getField, handleClicks, renderChildren } from "./dom.js";
import { formatTime } from "./format.js";
import { getSelectedSymbol, refreshInstrument, refreshSymbols } from "./instrument.js";
import { renderMetrics } from "./metrics.js";
import { refreshProcesses, renderNodeOptions } from "./processes.js";
import { renderTimeline } from "./timeline.js";

const POLL_INTERVAL_MS = 1000;
/** The page is marked as stale if the server repeats one overview for this long. */
const STALE_TIMEOUT_MS = 10_000;

/** @type {Overview | undefined} */
let lastOverview;
let lastUpdateTime = 0;
let noticeTimer = 0;

/**
 * @param {string} token Empty to show the login form.
 * @param {string} [message]
 */
function setSession(token, message = "") {
  setToken(token);
  for (const id of ["dashboard", "summary", "clock", "logout"]) getElement(id).hidden = !token;
  getElement("login").hidden = Boolean(token);
  getElement("login-error").textContent = message;
  showConnectionError("");
  if (!token) getField("secret").focus();
}

/** @param {string} cause Empty if the page is current. */
function showConnectionError(cause) {
  getElement("dashboard").classList.toggle("stale", Boolean(cause));
  getElement("connection").hidden = !cause;
  getElement("connection").textContent = cause && `Not live: ${cause}`;
}

/** @param {Overview} overview */
function renderOverview(overview) {
  getElement("clock").textContent = `${formatTime(overview.time_ms).slice(0, 8)} UTC`;
  for (const id of ["ticket", "demo-hint"]) getElement(id).hidden = !overview.demo;
  // Without the admin secret, a visitor of the demo could not log in again.
  getElement("logout").hidden = Boolean(overview.demo) || !getToken();
  const reports = overview.demo?.reports.map((text) => createElement("li", text)) ?? [];
  const hint = createElement("li", "Trade with the simulated members. Your reports appear here.");
  renderChildren("reports", reports.length ? reports : [hint]);
  renderCluster(overview);
  renderMetrics(overview);
  renderTimeline(overview);
  renderNodeOptions(overview);
}

async function refreshOverview() {
  const token = getToken();
  try {
    /** @type {Overview} */
    const overview = await callApi("overview");
    if (overview.time_ms !== lastOverview?.time_ms) lastUpdateTime = performance.now();
    lastOverview = overview;
    const isStale = performance.now() - lastUpdateTime > STALE_TIMEOUT_MS;
    showConnectionError(isStale ? "the server has no new data" : "");
    renderOverview(overview);
    await refreshSymbols(overview);
  } catch (error) {
    if (token !== getToken()) return;
    if (error instanceof AuthenticationError) setSession("", error.message);
    else showConnectionError(describeError(error));
  }
}

/** @param {() => Promise<void>} refresh */
async function pollForever(refresh) {
  for (;;) {
    const delay = new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
    if (getToken() && !document.hidden) await refresh();
    await delay;
  }
}

/**
 * @param {string} text
 * @param {"good" | "bad" | "muted"} tone
 */
function showNotice(text, tone) {
  const notice = getElement("notice");
  Object.assign(notice, { textContent: text, className: tone, hidden: false });
  clearTimeout(noticeTimer);
  noticeTimer = window.setTimeout(() => (notice.hidden = true), tone === "good" ? 4000 : 15_000);
}

/** @param {object} action */
async function executeAction(action) {
  showNotice("Waiting for the cluster…", "muted");
  try {
    showNotice(await callApi("action", action), "good");
  } catch (error) {
    const isUnanswered = error instanceof TypeError || error instanceof DOMException;
    const suffix = isUnanswered ? ". The action may still have taken effect." : "";
    showNotice(describeError(error) + suffix, "bad");
  }
}

/**
 * @param {string} question
 * @returns {Promise<boolean>}
 */
function requestConfirmation(question) {
  const dialog = /** @type {HTMLDialogElement} */ (getElement("confirmation"));
  getElement("question").textContent = question;
  dialog.returnValue = "";
  dialog.showModal();
  return new Promise((resolve) => {
    dialog.onclose = () => resolve(dialog.returnValue === "confirm");
  });
}

/** Takes the token from a link, and removes it from the address bar. */
function adoptLinkToken() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  history.replaceState(null, "", location.pathname);
  setSession(token?.match(/^[0-9a-f]{64}$/) ? token : getToken());
}

handleClicks("data-action", async (action, button) => {
  const question = button.getAttribute("data-question");
  if (!question || (await requestConfirmation(question))) await executeAction(JSON.parse(action));
});
for (const side of ["Buy", "Sell"]) {
  const button = getElement(side.toLowerCase());
  button.addEventListener("click", async () => {
    const [quantity, price] = [getField("quantity").value, getField("price").value];
    const ticket = { symbol: getSelectedSymbol(), side, quantity, price };
    button.toggleAttribute("disabled", true);
    await executeAction({ type: "submit_order", ticket });
    button.toggleAttribute("disabled", false);
  });
}
getElement("cancel").addEventListener("click", () =>
  executeAction({ type: "cancel_orders", symbol: getSelectedSymbol() }),
);
getElement("login").addEventListener("submit", async (event) => {
  event.preventDefault();
  const secret = getField("secret").value.trim();
  getField("secret").value = "";
  await callApi("login", undefined, secret).then(setSession, (error) =>
    setSession("", describeError(error)),
  );
});
getElement("logout").addEventListener("click", async () => {
  const request = callApi("logout");
  setSession("");
  await request.catch((error) =>
    setSession("", `The server did not end the session: ${describeError(error)}`),
  );
});
const redrawCharts = () => lastOverview && renderMetrics(lastOverview);
getField("stage").addEventListener("change", redrawCharts);
addEventListener("resize", redrawCharts);
addEventListener("hashchange", adoptLinkToken);

adoptLinkToken();
[refreshOverview, refreshInstrument, refreshProcesses].forEach(pollForever);
