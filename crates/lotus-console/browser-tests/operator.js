// An operator uses the console of a node. The caller has entered orders and crashed a process.

/** @import { Page } from "playwright-core" */
import assert from "node:assert/strict";
import { clickButton, runInBrowser, selectNodeRow, waitForText } from "./browser.js";

const SECRET = process.env.LOTUS_ADMIN_SECRET ?? "";
const MARKUP = '<img src="x" onerror="alert(1)">';

/** @param {Page} page */
async function checkLogin(page) {
  await page.getByLabel("Admin secret").fill("0".repeat(64));
  await clickButton(page, "Log in");
  await waitForText(page, "#login-error", "not this cluster's admin secret");
  await page.getByLabel("Admin secret").fill(SECRET);
  await clickButton(page, "Log in");
  await waitForText(page, "#summary", "301 instruments");
  const storage = await page.evaluate(() => JSON.stringify([sessionStorage, localStorage]));
  assert.ok(!storage.includes(SECRET), "the browser stores the admin secret");
  assert.equal(await page.getByRole("button", { name: /^(Kill|Buy)/ }).count(), 0);
}

/** @param {Page} page */
async function checkInstrument(page) {
  for (const name of ["OPTN  270115C00150000", "OPTN  270115P00150000"]) {
    await page.getByLabel("Symbol").clear();
    await page.getByLabel("Symbol").pressSequentially(name);
    await page.keyboard.press("Enter");
    await waitForText(page, "#quote", name.slice(6));
    assert.equal(await page.locator("#quote b").first().innerText(), name);
  }
  await page.getByLabel("Symbol").fill("aapl");
  await page.keyboard.press("Enter");
  await waitForText(page, "#depth", "187.50");
  const cells = await page.locator("#depth tbody tr:first-child td").allTextContents();
  assert.deepEqual(cells, ["7", "187.25", "187.50", "1,460"]);
  for (const [button, phase] of [
    ["Halt", "Halted"],
    ["Resume", "Reopening auction"],
  ]) {
    await clickButton(page, button);
    await clickButton(page, "Confirm");
    await waitForText(page, "#quote", phase);
    await waitForText(page, "#summary", `AAPL: ${phase}`);
  }
  assert.deepEqual((await page.locator("#trades td").allTextContents()).slice(1), ["187.50", "40"]);
  await clickButton(page, "Halt all");
  await clickButton(page, "Confirm");
  await waitForText(page, "#summary", "Market halted: 301 instruments");
  await clickButton(page, "Resume all");
  await clickButton(page, "Confirm");
  await waitForText(page, "#summary", "Reopening auctionand 297 more");
}

/** @param {Page} page */
async function checkProcesses(page) {
  await waitForText(page, "#processes tr", /^disk-monitor10Crash$/);
  await waitForText(page, "#timeline tr", /disk-monitor restarted.*fault injection/);
  for (const name of ["shard-1", "partitions", "partition-0", "state-0"]) {
    await clickButton(page, name);
  }
  await waitForText(page, "#processes", "sequencer-0");
  await clickButton(page, "instruments-0");
  const names = page.locator("#processes").getByText(/^instrument-/);
  const firstName = page.getByText(await names.first().innerText(), { exact: true });
  assert.ok((await names.count()) <= 50);
  await clickButton(page, "Next ›");
  await firstName.waitFor({ state: "detached" });
  await clickButton(page, "‹ Previous");
  await firstName.waitFor();
}

/** @param {Page} page */
async function checkMembers(page) {
  await clickButton(page, "Connections");
  await waitForText(page, "#search-results", "order-entry connections");
  await page.getByLabel("Firm", { exact: true }).fill("1");
  await clickButton(page, "Open orders");
  await waitForText(page, "#search-results", /1 of 1 open orders.*AAPLbuy187.25/);
  await clickButton(page, "Cancel", "#search-results");
  await clickButton(page, "Confirm");
  await waitForText(page, "#search-results", "0 of 0 open orders");
  /** @type {string[]} */
  const searchedIds = [];
  page.on("request", (request) => {
    if (request.url().endsWith("/search")) searchedIds.push(request.postDataJSON().id);
  });
  await page.getByLabel("Order id").fill("2 ");
  await page.keyboard.press("Enter");
  await waitForText(page, "#search-results", /Canceled: AAPL, session 1.*7 removed \(operator\)/);
  assert.deepEqual(searchedIds.filter(Boolean), ["2 ", "2"]);
  await page.getByLabel("Order id").fill("AAPL-1");
  await page.getByLabel("Firm", { exact: true }).fill("0");
  await clickButton(page, "Trace order");
  await clickButton(page, "Break trade");
  await waitForText(page, "#question", "AAPL#3 of session 0, 40 at 187.50,");
  await clickButton(page, "Confirm");
  await waitForText(page, "#notice", "Trade AAPL#3 is broken: 40 at 187.50");
  await waitForText(page, "#search-results", "trade 3 broken");
  assert.equal(await page.getByRole("button", { name: "Break trade" }).count(), 0);
  await page.locator("#trades", { hasNotText: "187.50" }).waitFor();
  await page.locator("#notice").click();
  await page.locator("#notice").waitFor({ state: "hidden" });
}

/** @param {Page} page */
async function checkDelisting(page) {
  await clickButton(page, "Delist");
  await clickButton(page, "Confirm");
  await waitForText(page, "#notice", "AAPL is delisted");
  await waitForText(page, "#quote", "Delisted");
  await waitForText(page, "#summary", "300 instruments");
  await page.locator("#depth", { hasNotText: "187.50" }).waitFor();
  assert.equal(await page.locator("#instrument-actions button").count(), 0);
}

/** @param {Page} page */
async function checkDrain(page) {
  await clickButton(page, "Drain", selectNodeRow(2));
  await clickButton(page, "Confirm");
  await waitForText(page, selectNodeRow(2), "Drained0");
  await clickButton(page, "Undrain");
  await waitForText(page, selectNodeRow(2), "Up");
}

/** @param {Page} page */
async function checkTextAndOutage(page) {
  const overview = await (await page.waitForResponse("**/api/overview")).json();
  overview.events.push({ ...overview.events[0], kind: MARKUP, summary: MARKUP, cause: MARKUP });
  await page.route("**/api/overview", (route) => route.fulfill({ json: overview }));
  await waitForText(page, "#timeline", MARKUP.repeat(3));
  assert.equal(await page.locator("main img").count(), 0);

  await page.route("**/api/overview", (route) => route.abort());
  await waitForText(page, "#connection", "Not live");
  await waitForText(page, "#summary", /^State unknown$/);
  assert.match(await page.title(), /^Not live/);
  await page.unrouteAll();
  await page.locator("#connection").waitFor({ state: "hidden" });
}

/**
 * A logout through the API ends the session on the server, as its timeout does.
 * @param {Page} page
 */
async function checkEndedSession(page) {
  await page.evaluate(async () => {
    const headers = { Authorization: `Bearer ${sessionStorage.getItem("lotus-token")}` };
    await fetch("api/logout", { method: "POST", headers });
  });
  await waitForText(page, "#login-error", "The session has ended");
  assert.ok(await page.locator("#dashboard").isHidden());
  await page.getByLabel("Admin secret").fill(SECRET);
  await clickButton(page, "Log in");
  await waitForText(page, "#summary", "300 instruments");
}

await runInBrowser(process.argv[2], async (page) => {
  await checkLogin(page);
  await checkInstrument(page);
  await checkProcesses(page);
  await checkMembers(page);
  await checkDelisting(page);
  await checkDrain(page);
  await checkTextAndOutage(page);
  await checkEndedSession(page);
  await clickButton(page, "Log out");
  await page.getByLabel("Admin secret").waitFor();
});
