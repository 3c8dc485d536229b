// Arguments: the console of the primary site, that of the standby site, and the latter's directory.

import { execFileSync } from "node:child_process";
import { clickButton, runInBrowser, waitForText } from "./browser.js";

const [primaryUrl, standbyUrl, standbyDirectory] = process.argv.slice(2);

/** @param {import("playwright-core").Page} page */
async function logIn(page) {
  await page.locator("#secret").fill(process.env.LOTUS_ADMIN_SECRET ?? "");
  await clickButton(page, "Log in");
}

await runInBrowser(standbyUrl, async (page) => {
  await logIn(page);
  await waitForText(page, "#summary .good", "Healthy");
  await waitForText(page, "#summary .muted", /^This is the standby site: \d+ ms behind/);
});
await runInBrowser(primaryUrl, async (page) => {
  await logIn(page);
  await waitForText(page, "#summary .muted", "Survives 1 more failure");
  await waitForText(page, "#summary .muted", /^Standby site: \d+ ms behind/);
  execFileSync(process.env.LOTUS_EXECUTABLE ?? "lotus", ["down", "--dir", standbyDirectory]);
  await waitForText(page, "#summary .bad", /^Standby site: .* ms behind/);
});
