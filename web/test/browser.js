import { execFileSync } from "node:child_process";
import { createSigner } from "@nalora/light-client";
import { chromium } from "playwright-core";

/** @typedef {import("playwright-core").Page} Page */

/**
 * Calls runTest with a page of a new headless Chromium. An uncaught exception in any of its tabs fails the test.
 * @param {(page: Page) => Promise<void>} runTest
 */
export async function runInBrowser(runTest) {
  const executablePath = process.env["CHROMIUM"] ?? execFileSync("sh", ["-c", "command -v chromium"], { encoding: "utf8" }).trim();
  const browser = await chromium.launch({ executablePath, args: ["--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"] });
  try {
    const context = await browser.newContext({ viewport: { width: 640, height: 760 } });
    const exception = new Promise((_, reject) => context.on("weberror", (failure) => reject(failure.error())));
    const page = await context.newPage();
    await Promise.race([runTest(page), exception]);
    if (process.env["SCREENSHOT"]) {
      await page.screenshot({ path: process.env["SCREENSHOT"] });
    }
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

/** @type {(page: Page, recipient: string, amount: string) => Promise<void>} */
export async function sendPayment(page, recipient, amount) {
  await fillPayment(page, recipient, amount);
  await page.click("#send");
}

/** @type {(page: Page, pageUrl: string) => Promise<void>} */
export async function openFundedPage(page, pageUrl) {
  await page.goto(pageUrl);
  await waitForText(page, "proof", /^(Verified to have no account yet|Stale: by this device.s clock)/);
  await page.click("#fund");
  await waitForText(page, "balance", /^(1,000,000|10,000\.00)/);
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
