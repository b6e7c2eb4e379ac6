import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { existsSync } from "node:fs";
import { fileURLToPath } from "node:url";
import { createSigner } from "@nalora/light-client";
import { chromium } from "playwright-core";

/** @typedef {import("playwright-core").Page} Page */

/** Matches the requests that submit a payment. */
export const submitRequests = /\/v1\/transfer\?/;
export const phoneViewport = { width: 390, height: 844 };

/**
 * Calls runTest with a phone-sized page of a new headless Chromium. An uncaught exception in any of its tabs fails the test.
 * @param {(page: Page) => Promise<void>} runTest
 * @param {import("playwright-core").BrowserContextOptions} options Service workers are off, because they hide requests from routes.
 */
export async function runInBrowser(runTest, options = {}) {
  const executablePath = process.env["CHROMIUM"] ?? execFileSync("sh", ["-c", "command -v chromium"], { encoding: "utf8" }).trim();
  const args = ["--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"];
  // Playwright's signal handlers only close the browser, so that a terminated script would report the same error as a crashed browser.
  const browser = await chromium.launch({ executablePath, args, handleSIGTERM: false, handleSIGHUP: false });
  try {
    const context = await browser.newContext({ viewport: phoneViewport, locale: "en-US", serviceWorkers: "block", ...options });
    const exception = new Promise((_, reject) => context.on("weberror", (failure) => reject(failure.error())));
    const page = await context.newPage();
    assert.ok(await page.evaluate(() => navigator.onLine), "navigator.onLine is false: Chromium needs a network interface other than loopback");
    await Promise.race([runTest(page), exception]);
  } finally {
    await browser.close();
  }
}

/** @type {(page: Page, id: string, text: string | RegExp) => Promise<void>} */
export async function waitForText(page, id, text) {
  await page.locator(`#${id}`, { hasText: text }).waitFor().catch(async (cause) => {
    throw new Error(`#${id} is "${await page.textContent(`#${id}`)}", expected ${text}`, { cause });
  });
}

/** @type {(page: Page, recipient: string, amount: string) => Promise<void>} */
export async function fillPayment(page, recipient, amount) {
  await page.fill("#recipient", recipient);
  await page.fill("#amount", amount);
}

/** @type {(page: Page) => Promise<string>} */
export async function readAddress(page) {
  return (await page.textContent("#address:not(:empty)")) ?? "";
}

/** Fills the form and opens the review. @type {(page: Page, recipient: string, amount: string) => Promise<void>} */
export async function reviewPayment(page, recipient, amount) {
  await fillPayment(page, recipient, amount);
  await page.click("#send");
}

/**
 * A new warning disables the confirmation, and the page ignores a click that arrives just then. The review stays open in that case.
 * @type {(page: Page, recipient: string, amount: string) => Promise<void>}
 */
export async function sendPayment(page, recipient, amount) {
  await reviewPayment(page, recipient, amount);
  await page.click("#confirm");
  while (await page.isVisible("#confirm")) {
    await page.click("#confirm");
  }
}

/** Waits until the activity list has exactly these rows, the newest first. @type {(page: Page, expected: RegExp[]) => Promise<void>} */
export async function waitForRows(page, expected) {
  for (const [index, pattern] of expected.entries()) {
    await waitForText(page, `payments li:nth-child(${index + 1})`, new RegExp(pattern, "s"));
  }
  assert.equal(await page.locator("#payments li").count(), expected.length);
}

/** Returns the 24 words of the open wallet. @type {(page: Page) => Promise<string[]>} */
export async function revealWords(page) {
  await page.click("#backup-tab");
  await page.click("#reveal");
  await page.locator("#words li").first().waitFor();
  return page.locator("#words li").allTextContents();
}

/** Passes the backup check after revealWords. @type {(page: Page, words: string[]) => Promise<void>} */
export async function confirmBackup(page, words) {
  await page.click("#written");
  for (const index of [0, 1, 2]) {
    await page.fill(`#check-word-${index}`, words[Number(await page.textContent(`#check-number-${index}`)) - 1]);
  }
  await page.click("#check");
  await waitForText(page, "backup-status", "You have a backup");
}

/** Headless Chromium keeps every tab visible. @type {(page: Page, isHidden: boolean) => Promise<void>} */
export function setTabHidden(page, isHidden) {
  return page.evaluate((value) => {
    Object.defineProperty(document, "hidden", { value, configurable: true });
    document.dispatchEvent(new Event("visibilitychange", { bubbles: true }));
  }, isHidden);
}

/** The row of the faucet's payment. */
export const fundingRow = /From nal1.*Received.*faucet/;

/** @type {(page: Page, pageUrl: string) => Promise<void>} */
export async function openFundedPage(page, pageUrl) {
  await page.goto(pageUrl);
  await page.click("#create");
  await fundPage(page);
}

/** @type {(page: Page) => Promise<void>} */
async function fundPage(page) {
  await page.locator("#send:enabled").waitFor();
  await page.click("#fund");
  await waitForText(page, "balance", /^(1,000,000|10,000\.00)/);
}

/** Opens and funds the page of a released version, until page.unrouteAll. @type {(page: Page, pageUrl: string, version: string) => Promise<void>} */
export async function openReleasedPage(page, pageUrl, version) {
  const directory = fileURLToPath(new URL(`../testdata/${version}/`, import.meta.url));
  const { origin, pathname } = new URL(pageUrl);
  const findFile = (/** @type {URL} */ url) => directory + (url.pathname.slice(pathname.length) || "index.html");
  await page.context().grantPermissions(["local-network-access"]); // Chromium takes a document from a route for a public one.
  const isReleasedFile = (/** @type {URL} */ url) => url.origin === origin && url.pathname.startsWith(pathname) && existsSync(findFile(url));
  await page.route(isReleasedFile, (route) => route.fulfill({ path: findFile(new URL(route.request().url())) }));
  await page.goto(pageUrl);
  await waitForText(page, "proof", /^Verified/);
  await fundPage(page);
}

/** Returns another tab of the browser of page, once it can pay. @type {(page: Page, pageUrl: string) => Promise<Page>} */
export async function openTab(page, pageUrl) {
  const tab = await page.context().newPage();
  await tab.goto(pageUrl);
  await tab.locator("#send:enabled").waitFor();
  return tab;
}

/**
 * Returns the options of a wallet with a new key on the network of a page.
 * @type {(pageUrl: string, shard: number) => Promise<import("@nalora/light-client").WalletOptions>}
 */
export async function generateOptions(pageUrl, shard) {
  const network = await (await fetch(new URL("network.json", pageUrl))).json();
  const keys = /** @type {CryptoKeyPair} */ (await crypto.subtle.generateKey("Ed25519", false, ["sign", "verify"]));
  return { network, shard, signer: await createSigner(keys) };
}

/** @type {(pageUrl: string, address: string, amount: bigint) => Promise<void>} */
export async function requestFunds(pageUrl, address, amount) {
  const body = JSON.stringify({ address, amount: String(amount) });
  const response = await fetch(new URL("/faucet", pageUrl), { method: "POST", body, headers: { "Content-Type": "application/json" } });
  if (!response.ok) {
    throw new Error(`POST /faucet: status ${response.status}: ${await response.text()}`);
  }
}
