// Usage: node restore.js PAGE_URL. The network is that of page.js. Every request to a gateway takes 400 ms longer.

import assert from "node:assert/strict";
import { describe } from "node:test";
import { confirmBackup, openFundedPage, openTab, readAddress, requestFunds, revealWords, runInBrowser, sendPayment, setTabHidden, submitRequests, waitForText } from "./browser.js";
import { isGatewayUrl, pageUrl, testWithLatency } from "./latency.js";

/** @typedef {import("playwright-core").Page} Page */

const other = { phrase: "", address: "" };
await runInBrowser(async (page) => {
  await openFundedPage(page, pageUrl);
  Object.assign(other, { phrase: (await revealWords(page)).join(" "), address: await readAddress(page) });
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

  testWithLatency("a pending payment of a replaced wallet is listed, and finishes when that wallet is opened", async (page, payee) => {
    await page.click("#backup-tab");
    await waitForText(page, "replace-hint:visible", "once this one has a backup");
    await confirmBackup(page, await revealWords(page));
    await page.click("#send-tab");
    await page.route(submitRequests, (route) => route.abort());
    await sendPayment(page, payee.address, "3");
    await waitForText(page, "result", /^Sending: 3\.00/);
    await page.click("#backup-tab");
    await page.click("#replace");
    await Promise.all([page.waitForEvent("load"), submitOtherPhrase(page)]);
    await waitForText(page, "wallet-list", "Unfinished: 3.00 EUR to nal1");
    await Promise.all([page.waitForEvent("load"), page.click("#wallet-list button")]);
    await waitForText(page, "pending", "Already being paid");
    await page.unrouteAll();
    await waitForText(page, "successes", "Paid: 3.00 EUR");
  });

  testWithLatency("a backup check counts although another tab has replaced the wallet", async (page) => {
    const [address, restoringTab] = [await readAddress(page), await openTab(page, pageUrl)];
    await restoreOverEmptyAccount(restoringTab);
    await waitForText(restoringTab, "wallet-list", "No backup");
    await confirmBackup(page, await revealWords(page));
    await restoringTab.reload();
    await waitForText(restoringTab, "wallet-list", address);
    assert.doesNotMatch((await restoringTab.textContent("#wallet-list")) ?? "", /No backup/);
    assert.equal(await readAddress(restoringTab), other.address);
  }, (page) => page.goto(pageUrl).then(() => page.click("#create")));

  testWithLatency("shown and typed words disappear when their tab is left", async (page) => {
    for (const leaveTab of [() => page.click("#send-tab"), () => setTabHidden(page, true).then(() => setTabHidden(page, false))]) {
      await revealWords(page);
      await leaveTab();
      assert.equal(await page.locator("#words li").count(), 0);
    }
    await page.click("#replace");
    for (const leaveTab of [() => setTabHidden(page, true), () => page.click("#restore-back")]) {
      await page.fill("#restore-phrase", other.phrase);
      await leaveTab();
      assert.equal(await page.inputValue("#restore-phrase"), "");
    }
  }, (page) => page.goto(pageUrl).then(() => page.click("#create")));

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
