// A newcomer opens the link that `lotus demo` prints, trades, and fails each node in turn.

/** @import { Page } from "playwright-core" */
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { createInterface } from "node:readline";
import { clickButton, runInBrowser, selectNodeRow, waitForText } from "./browser.js";

/** @param {Page} page */
async function checkTicket(page) {
  await waitForText(page, "#trades", "Traded at");
  await page.getByLabel("Limit price").fill("<b>1</b>");
  await clickButton(page, "Buy AAPL");
  await waitForText(page, "#notice.bad", "<b>1</b>");
  await page.getByLabel("Limit price").fill("101");
  await clickButton(page, "Buy AAPL");
  await waitForText(page, "#reports", /AAPL.*accepted/);
  await waitForText(page, "#reports", /AAPL.*executed/);
  await page.getByLabel("Limit price").fill("95");
  await clickButton(page, "Buy AAPL");
  await waitForText(page, "#reports", /accepted.*95.00/);
  await clickButton(page, "Cancel all AAPL");
  await waitForText(page, "#reports", /AAPL sequence \d+ canceled/);
}

/** @param {Page} page */
async function checkTicketGuards(page) {
  /** @type {string[]} */
  const orders = [];
  page.on("request", (request) => {
    const ticket = request.url().endsWith("/action") && request.postDataJSON().ticket;
    if (ticket) orders.push(`${ticket.side} ${ticket.symbol} ${ticket.quantity}`);
  });
  await page.getByLabel("Symbol").fill("MSFT");
  await page.keyboard.press("Enter");
  await page.reload();
  await page.getByLabel("Quantity").fill("1");
  // The delay lets the first order complete before the second click.
  await page.getByRole("button", { name: "Sell MSFT" }).dblclick({ delay: 150 });
  await page.locator("[data-side=Sell]:enabled").waitFor();
  await page.getByLabel("Quantity").fill("2");
  await page.keyboard.press("Enter");
  await waitForText(page, "#question", "Sell 2 MSFT at market?");
  await Promise.all([page.waitForResponse("**/api/action"), page.keyboard.press("Enter")]);
  await page.locator("[data-side=Sell]:enabled").waitFor();
  await page.getByLabel("Symbol").fill("UNLISTED");
  assert.equal(await page.locator("#ticket button:enabled").count(), 0);
  assert.deepEqual(orders, ["Sell MSFT 1", "Sell MSFT 2"]);
  await page.getByLabel("Symbol").fill("");
}

/** @param {Page} page */
async function checkCrash(page) {
  await waitForText(page, "#processes", "journal");
  // With enough cores, the gateways are on the last shards.
  if (!(await page.getByRole("button", { name: "gateway", exact: true }).count())) {
    await page
      .getByRole("button", { name: /^shard-\d+$/ })
      .last()
      .click();
  }
  await clickButton(page, "gateway");
  await clickButton(page, "Crash forwarder");
  await waitForText(page, "#timeline tr", /forwarder restarted.*fault injection/);
  await clickButton(page, "gateway");
  await waitForText(page, "#processes tr", /^gateway.*0 \+ \d+ below/);
}

/** @param {Page} page */
async function checkLayout(page) {
  for (const width of [390, 1280]) {
    await page.setViewportSize({ width, height: 800 });
    const clipped = await page
      .locator("#ticket button, #nodes button, header button")
      .evaluateAll((buttons) =>
        buttons
          .filter((button) => {
            const panel = (button.closest("section") ?? document.body).getBoundingClientRect();
            return (
              button.getBoundingClientRect().right > panel.right ||
              button.scrollWidth > button.clientWidth
            );
          })
          .map((button) => button.textContent),
      );
    assert.deepEqual(clipped, [], `at ${width} px`);
    assert.ok(((await page.getByLabel("Limit price").boundingBox())?.width ?? 0) > 120);
  }
}

/**
 * Enters an order while every node is paused. Returns false if the session had already noticed the
 * pause, and so refused it or did not send it.
 * @param {Page} page
 */
async function submitDuringPause(page) {
  const nodes = [0, 1, 2];
  // The clicks are simultaneous, because a gateway that is left alone ends its sessions.
  const buttons = page.locator("#nodes").getByRole("button", { name: "Pause", exact: true });
  await buttons.nth(nodes.length - 1).waitFor();
  await buttons.evaluateAll((elements) =>
    elements.forEach((button) => button.dispatchEvent(new MouseEvent("click", { bubbles: true }))),
  );
  for (const node of nodes) await waitForText(page, selectNodeRow(node), "Paused");
  await clickButton(page, "Buy MSFT");
  await waitForText(page, "#notice", /outcome unknown|not sent|refused: .* unavailable/);
  const notice = await page.locator("#notice").innerText();
  for (const node of nodes) await clickButton(page, "Restore", selectNodeRow(node));
  await waitForText(page, "#summary", "Healthy");
  return notice.includes("outcome unknown");
}

/** @param {Page} page */
async function checkUnknownOutcome(page) {
  // Each attempt has its own limit price, which is below the market.
  const unsentPrices = [];
  for (let price = 11; ; price++) {
    await page.getByLabel("Limit price").fill(`${price}`);
    if (await submitDuringPause(page)) break;
    unsentPrices.push(price);
    assert.ok(unsentPrices.length < 8, "no order was in doubt");
  }
  await waitForText(
    page,
    "#reports",
    new RegExp(`Buy \\d+ MSFT at ${11 + unsentPrices.length}\\.00 is resolved`),
  );
  const reports = await page.locator("#reports").innerText();
  for (const price of unsentPrices) assert.doesNotMatch(reports, new RegExp(` ${price}\\.00`));
}

/** @param {Page} page */
async function checkFaults(page) {
  const faults = [
    ["Kill", "Killed", "was killed"],
    ["Pause", "Paused", "is paused"],
    ["Cut", "Cut off", "is cut off from its peers"],
  ];
  for (const [node, [button, state, notice]] of faults.entries()) {
    await waitForText(page, "#summary", "Healthy");
    await clickButton(page, button, selectNodeRow(node));
    // A notice keeps its text when its timer hides it.
    const hasText = `Node ${node} ${notice}`;
    await page.locator("#notice", { hasText }).waitFor({ state: "attached" });
    await waitForText(page, selectNodeRow(node), state);
    await waitForText(page, "#timeline", `Node ${node} is suspected`);
    await waitForText(page, "#figures", /Nodes up2 \/ 3Partitions trading3 \/ 3.*p50\d/);
    await clickButton(page, "Restore", selectNodeRow(node));
  }
  await waitForText(page, "#timeline", /leads partition \dlost node 0.*outage \d/);
  await waitForText(page, "#summary", "Healthy");
  for (const node of faults.keys()) await clickButton(page, "Kill", selectNodeRow(node));
  await waitForText(page, "#summary", "3 of 3 partitions not trading");
  for (const node of faults.keys()) await clickButton(page, "Restore", selectNodeRow(node));
  await waitForText(page, "#figures", /Nodes up3 \/ 3Partitions trading3 \/ 3Sessions9/);
  // The demo must also end cleanly while a node is stopped.
  await clickButton(page, "Pause", selectNodeRow(0));
  await waitForText(page, selectNodeRow(0), "Paused");
}

const demo = spawn(process.env.LOTUS_EXECUTABLE ?? "lotus", ["demo", "--seconds", "600"], {
  stdio: ["ignore", "pipe", "inherit"],
});
const exit = once(demo, "exit");
try {
  const link = await new Promise((resolve, reject) => {
    const lines = createInterface(demo.stdout);
    lines.on("line", (line) => line.startsWith("Console: ") && resolve(line.split(" ")[1]));
    lines.on("close", () => reject(new Error("the demo printed no link")));
  });
  await runInBrowser(link, async (page) => {
    await checkTicket(page);
    assert.ok(!page.url().includes("token"), "the token remains in the address bar");
    await checkTicketGuards(page);
    await checkLayout(page);
    await checkUnknownOutcome(page);
    await checkCrash(page);
    await checkFaults(page);
  });
} finally {
  demo.kill("SIGINT");
}
assert.deepEqual(await exit, [0, null]);
