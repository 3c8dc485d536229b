// Logs in, polls, and sends the operator's actions.

/** @import { Overview } from "./api.js" */
import { AuthenticationError, callApi, describeError, getToken, setToken } from "./api.js";
import { renderCluster, renderUnknownHealth } from "./cluster.js";
import { getElement, getField } from "./dom.js";
import { formatTime } from "./format.js";
import { refreshInstrument, refreshSymbols } from "./instrument.js";
import "./members.js";
import { renderMetrics } from "./metrics.js";
import { refreshProcesses, renderNodeOptions } from "./processes.js";
import { renderReports } from "./ticket.js";
import { renderTimeline } from "./timeline.js";

const POLL_INTERVAL_MS = 1000;
/** The page is marked as stale if the server repeats one overview for this long. */
const STALE_TIMEOUT_MS = 10_000;

/** @type {Overview | undefined} */
let lastOverview;
let lastUpdateTime = 0;

/**
 * @param {string} token Empty to show the login form.
 * @param {string} [message]
 */
function setSession(token, message = "") {
  setToken(token);
  for (const id of ["dashboard", "summary", "show-members", "market-actions", "clock", "logout"])
    getElement(id).hidden = !token;
  getElement("login").hidden = Boolean(token);
  getElement("login-error").textContent = message;
  showConnectionError("");
  if (token) return;
  document.title = "Lotus Exchange";
  getField("secret").focus();
}

/** @param {string} cause Empty if the page is current. */
function showConnectionError(cause) {
  getElement("dashboard").classList.toggle("stale", Boolean(cause));
  getElement("connection").hidden = !cause;
  getElement("connection").textContent = cause && `Not live: ${cause}`;
  if (cause) renderUnknownHealth();
}

/** @param {Overview} overview */
function renderOverview(overview) {
  getElement("clock").textContent = `${formatTime(overview.time_ms).slice(0, 8)} UTC`;
  for (const id of ["ticket", "demo-hint"]) getElement(id).hidden = !overview.demo;
  // Without the admin secret, a visitor of the demo could not log in again.
  getElement("logout").hidden = Boolean(overview.demo) || !getToken();
  renderReports(overview);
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
    renderOverview(overview);
    showConnectionError(isStale ? "The console's server has no new data." : "");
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

/** Takes the token from a link, and removes it from the address bar. */
function adoptLinkToken() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  history.replaceState(null, "", location.pathname);
  setSession(token?.match(/^[0-9a-f]{64}$/) ? token : getToken());
}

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
