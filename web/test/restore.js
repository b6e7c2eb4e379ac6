// Usage: node restore.js PAGE_URL. The network is that of page.js. Every request to a gateway takes 400 ms longer.

import assert from "node:assert/strict";
import { describe } from "node:test";
import { openFundedPage, openTab, readAddress, requestFunds, runInBrowser, waitForText } from "./browser.js";
import { isGatewayUrl, pageUrl, testWithLatency } from "./latency.js";

/** @typedef {import("playwright-core").Page} Page */

const other = { phrase: "", address: "" };
await runInBrowser(async (page) => {
  await openFundedPage(page, pageUrl);
  await page.click("#backup-open");
  await page.click("#reveal");
  Object.assign(other, { phrase: (await page.locator("#words li").allTextContents()).join(" "), address: await readAddress(page) });
});

/** @type {(page: Page) => Promise<void>} */
async function submitOtherPhrase(page) {
  await page.fill("#restore-phrase", other.phrase);
  await page.click("#restore-submit");
}

/** @type {(page: Page, whileTyping?: () => Promise<void>) => Promise<void>} */
async function restoreOverEmptyAccount(page, whileTyping) {
  await page.click("#backup-tab");
  await page.click("#replace");
  await whileTyping?.();
  await submitOtherPhrase(page);
  await waitForText(page, "restore-status", "already has another wallet, which has no backup");
  await Promise.all([page.waitForEvent("load"), page.click("#restore-confirm")]);
}

void describe("restoring", { concurrency: 2 }, () => {
  /** @type {Page} */
  let earlierTab;
  testWithLatency("a restore beside a funded wallet asks first, and both wallets stay reachable", async (page) => {
    const address = await readAddress(page);
    await submitOtherPhrase(earlierTab);
    await waitForText(earlierTab, "restore-status", "already has another wallet, which has no backup");
    await earlierTab.click("#restore-confirm");
    await waitForText(earlierTab, "wallet-list", address);
    assert.equal(await readAddress(earlierTab), other.address);
    await waitForText(page, "wallet-list", other.address);
    await page.reload();
    await waitForText(page, "wallet-list", "No backup");
    await Promise.all([page.waitForEvent("load"), page.click("#wallet-list button")]);
    assert.equal(await readAddress(page), address);
    await waitForText(page, "balance", "10,000.00 EUR");
    await waitForText(page, "wallet-list", other.address);
    assert.equal(await page.locator("#wallet-list li").count(), 1);
  }, async (page) => {
    earlierTab = await page.context().newPage();
    await earlierTab.goto(pageUrl);
    await earlierTab.click("#welcome-restore");
    await openFundedPage(page, pageUrl);
  });

  testWithLatency("a restore from another shard's empty account keeps the funded wallet reachable", async (page) => {
    const address = await readAddress(page);
    await page.goto(`${pageUrl}?shard=1`);
    await restoreOverEmptyAccount(page);
    await waitForText(page, "wallet-list", address);
  });

  testWithLatency("money that arrives while words are typed, or in another tab afterwards, stays reachable", async (page) => {
    const address = await readAddress(page);
    const restoringTab = await openTab(page, pageUrl);
    await restoreOverEmptyAccount(restoringTab, () => requestFunds(pageUrl, address, 100n));
    await waitForText(restoringTab, "wallet-list", address);
    await requestFunds(pageUrl, address, 200n);
    await page.reload();
    await Promise.all([page.waitForEvent("load"), page.click("#wallet-list button")]);
    await waitForText(page, "balance", "3.00 EUR");
  }, (page) => page.goto(pageUrl).then(() => page.click("#create")));

  /** @type {() => void} */
  let releaseRequests;
  testWithLatency("Back cancels a restore that waits for the network", async (page) => {
    releaseRequests();
    await page.waitForTimeout(5000);
    await page.reload();
    await waitForText(page, "welcome:visible", "This browser has no wallet");
  }, async (page) => {
    const released = new Promise((resolve) => (releaseRequests = () => resolve(undefined)));
    await page.route(isGatewayUrl, (route) => released.then(() => route.fallback()));
    await page.goto(pageUrl);
    await page.click("#welcome-restore");
    await submitOtherPhrase(page);
    await page.click("#restore-back");
  });

  testWithLatency("a key without a phrase that an earlier version of the page has replaced can be opened", async (page) => {
    const address = await readAddress(page);
    await page.goto(`${pageUrl}network.json`);
    await page.evaluate(async () => {
      const [keys, opening] = [await crypto.subtle.generateKey("Ed25519", false, ["sign", "verify"]), indexedDB.open("nalora-wallet")];
      await new Promise((resolve) => (opening.onsuccess = resolve));
      const table = opening.result.transaction("keys", "readwrite").objectStore("keys");
      const reading = table.get("wallet");
      reading.onsuccess = () => {
        table.put({ publicKey: reading.result.publicKey, privateKey: reading.result.privateKey }, `replaced/${crypto.randomUUID()}`);
        table.put({ ...keys, account: { shard: 0 } }, "wallet");
      };
      await new Promise((resolve) => (table.transaction.oncomplete = resolve));
    });
    await page.goto(pageUrl);
    await Promise.all([page.waitForEvent("load"), page.click("#wallet-list button")]);
    assert.equal(await readAddress(page), address);
    await waitForText(page, "balance", "10,000.00 EUR");
  });
});
