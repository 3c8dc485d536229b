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
  await clickButton(page, "Buy");
  await waitForText(page, "#notice.bad", "<b>1</b>");
  await page.getByLabel("Limit price").fill("101");
  await clickButton(page, "Buy");
  await waitForText(page, "#reports", /AAPL.*accepted/);
  await waitForText(page, "#reports", /AAPL.*executed/);
  await page.getByLabel("Limit price").fill("95");
  await clickButton(page, "Buy");
  await waitForText(page, "#reports", /accepted.*95.00/);
  await clickButton(page, "Cancel all");
  await waitForText(page, "#reports", /AAPL sequence \d+ canceled/);
}

/** @param {Page} page */
async function checkFaults(page) {
  const faults = [
    ["Kill", "Killed"],
    ["Pause", "Paused"],
    ["Cut", "Cut off"],
  ];
  for (const [node, [button, state]] of faults.entries()) {
    await waitForText(page, "#summary", "Healthy");
    await clickButton(page, button, selectNodeRow(node));
    await waitForText(page, selectNodeRow(node), state);
    await waitForText(page, "#timeline", `Node ${node} is suspected`);
    await waitForText(page, "#figures", /Nodes up2 \/ 3Partitions trading3 \/ 3.*p50\d/);
    await clickButton(page, "Restore", selectNodeRow(node));
  }
  await waitForText(page, "#timeline", /leads partition \dlost node 0/);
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
    await checkFaults(page);
  });
} finally {
  demo.kill("SIGINT");
}
assert.deepEqual(await exit, [0, null]);
