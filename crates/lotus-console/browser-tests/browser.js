// Runs a scenario in headless Chromium. `cargo test --test members console` starts the scenarios.

/** @import { Page } from "playwright-core" */
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { chromium } from "playwright-core";

const TIMEOUT_MS = 60_000;

/**
 * Fails also if the page throws, violates its security policy or requests another origin.
 * @param {string} url
 * @param {(page: Page) => Promise<void>} runScenario
 */
export async function runInBrowser(url, runScenario) {
  const lookup = ["-c", 'command -v "${LOTUS_CHROMIUM:-chromium}"'];
  const browser = await chromium.launch({
    executablePath: execFileSync("sh", lookup, { encoding: "utf8" }).trim(),
    args: [
      "--disable-gpu",
      "--disable-quic",
      "--no-first-run",
      "--disable-background-networking",
      "--disable-component-update",
      "--disable-sync",
    ],
  });
  // The test cluster's certificates come from its private authority.
  const page = await browser.newPage({
    viewport: { width: 1440, height: 900 },
    ignoreHTTPSErrors: true,
  });
  /** @type {string[]} */
  const problems = [];
  page.setDefaultTimeout(TIMEOUT_MS);
  page.on("pageerror", (error) => problems.push(String(error)));
  page.on("console", (message) => {
    const isHttpStatus = message.text().startsWith("Failed to load resource");
    if (message.type() === "error" && !isHttpStatus) problems.push(message.text());
  });
  page.on("request", (request) => {
    if (new URL(request.url()).origin !== new URL(url).origin) problems.push(request.url());
  });
  try {
    await page.goto(url);
    await runScenario(page);
    assert.deepEqual(problems, []);
  } catch (error) {
    console.error(problems, await page.locator("body").innerText());
    throw error;
  } finally {
    await browser.close();
  }
}

/**
 * @param {Page} page
 * @param {string} selector
 * @param {string | RegExp} hasText
 */
export async function waitForText(page, selector, hasText) {
  await page.locator(selector, { hasText }).first().waitFor();
}

/**
 * @param {Page} page
 * @param {string} name
 * @param {string} [selector] Where the button is.
 */
export async function clickButton(page, name, selector = "body") {
  await page.locator(selector).getByRole("button", { name, exact: true }).click();
}

/** @param {number} node */
export function selectNodeRow(node) {
  return `#nodes tr:has(b:text-is("Node ${node}"))`;
}
