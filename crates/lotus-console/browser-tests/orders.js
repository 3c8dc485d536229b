// An operator cancels an iceberg order, which traded 10 and 3 before every node restarted.

import { execFileSync } from "node:child_process";
import { clickButton, runInBrowser, waitForText } from "./browser.js";

const [url, directory] = process.argv.slice(2);

await runInBrowser(url, async (page) => {
  await page.getByLabel("Admin secret").fill(process.env.LOTUS_ADMIN_SECRET ?? "");
  await clickButton(page, "Log in");
  for (const quantity of [/^10$/, /^3$/]) await waitForText(page, "#trades td", quantity);

  await clickButton(page, "Open orders");
  await waitForText(page, "#search-results", "1 of 1 open orders");
  const purchase = "order new buy AAPL 10 10 --retries 1000 --timeout 60 --dir".split(" ");
  execFileSync(process.env.LOTUS_EXECUTABLE ?? "", [...purchase, directory]);
  await clickButton(page, "Cancel", "#search-results");
  await clickButton(page, "Confirm");
  await waitForText(page, "#search-results", "0 of 0 open orders");

  await page.locator("#search-symbol").fill("aapl");
  await page.getByLabel("Order id").fill("#9");
  await clickButton(page, "Trace order");
  await waitForText(page, "#search-results", /Canceled: AAPL, session 1.*27 removed \(operator\)/);
});
