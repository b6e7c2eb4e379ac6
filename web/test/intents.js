// Usage: node intents.js PAGE_URL. The network is that of page.js. Every request to a gateway takes 400 ms longer.

import assert from "node:assert/strict";
import { describe } from "node:test";
import { fillPayment, fundingRow, openReleasedPage, openTab, reviewPayment, sendPayment, submitRequests, waitForRows, waitForText } from "./browser.js";
import { isGatewayUrl, pageUrl, testWithLatency } from "./latency.js";

/** @typedef {import("playwright-core").Page} Page */
/** @typedef {import("playwright-core").BrowserContext} BrowserContext */

const hourMs = 3_600_000;

/**
 * Sends a payment whose submissions fail inside the document. The first deliveredCount of them reach a gateway before they fail. A route
 * cannot do this, because Chromium sends the requests that it has intercepted when their document unloads.
 * @type {(page: Page, recipient: string, amount: string, options?: { send?: typeof sendPayment, deliveredCount?: number }) => Promise<void>}
 */
async function sendBlockedPayment(page, recipient, amount, { send = sendPayment, deliveredCount = 0 } = {}) {
  const submissions = await page.evaluateHandle((deliveredCount) => {
    const [originalFetch, submissions] = [fetch, { startedCount: 0, failedCount: 0 }];
    window.fetch = async (url, request) => {
      if (!String(url).includes("/v1/transfer?")) {
        return originalFetch(url, request);
      }
      if (submissions.startedCount++ < deliveredCount) {
        await originalFetch(url, request);
      }
      submissions.failedCount++;
      throw new TypeError("blocked by the test");
    };
    return submissions;
  }, deliveredCount);
  await send(page, recipient, amount);
  await page.waitForFunction(({ failedCount }) => failedCount > 0, submissions);
}

/** Returns a tab with the storage of the wallet page and none of its scripts. @type {(context: BrowserContext) => Promise<Page>} */
async function openScriptlessTab(context) {
  const tab = await context.newPage();
  await tab.goto(`${pageUrl}network.json`);
  return tab;
}

/**
 * Calls a method of another Wallet with the page's key, and returns the result with the network's ID and the address.
 * @type {(context: BrowserContext, method: "pay" | "signPayment", payment: import("@nalora/light-client").Payment) => Promise<any>}
 */
async function callOtherWallet(context, method, payment) {
  const tab = await openScriptlessTab(context);
  return tab.evaluate(async ({ pageUrl, method, payment }) => {
    const { Wallet, createSigner } = await import(`${pageUrl}dist/index.js`);
    const opening = indexedDB.open("nalora-wallet");
    await new Promise((resolve) => (opening.onsuccess = resolve));
    const reading = opening.result.transaction("keys").objectStore("keys").get("wallet");
    await new Promise((resolve) => (reading.onsuccess = resolve));
    const network = await (await fetch(location.href)).json();
    const wallet = await Wallet.open({ network, signer: await createSigner(reading.result) });
    return { result: await wallet[method](payment), networkId: network.id, address: wallet.address };
  }, { pageUrl, method, payment });
}

/** Moves the deadline of every stored intent back, as if an hour had passed. @type {(context: BrowserContext) => Promise<void>} */
async function expireIntents(context) {
  const tab = await openScriptlessTab(context);
  await tab.evaluate(async (hourMs) => {
    const opening = indexedDB.open((await indexedDB.databases()).find(({ name }) => name?.includes("/intents/"))?.name ?? "");
    await new Promise((resolve) => (opening.onsuccess = resolve));
    const transaction = opening.result.transaction("intents", "readwrite");
    const table = transaction.objectStore("intents");
    const reading = table.getAll();
    reading.onsuccess = () => reading.result.forEach((intent) => table.put({ ...intent, terms: { ...intent.terms, validUntil: intent.terms.validUntil - hourMs } }));
    await new Promise((resolve) => (transaction.oncomplete = resolve));
  }, hourMs);
}

void describe("payment intents", { concurrency: 3 }, () => {
  testWithLatency("a new payment never shows the result of the previous one", async (page, payee) => {
    await sendPayment(page, payee.address, "1");
    await waitForText(page, "result", /^Paid: 1\.00 EUR.*The fee of 0\.10 EUR was charged/);
    await page.route(isGatewayUrl, () => {}); // No request gets a response.
    await fillPayment(page, payee.address, "2");
    assert.equal(await page.textContent("#result"), "");
    await page.click("#send");
    await page.click("#confirm");
    assert.match((await page.textContent("#result")) ?? "", /^Sending/);
    await waitForRows(page, [/−2\.00 EUR\s+Sending/, /−1\.00 EUR\s+Paid/, fundingRow]);
  });

  for (const viewport of [{ width: 390, height: 844 }, { width: 412, height: 839 }]) {
    testWithLatency(`the second tap of a double tap on Pay does nothing at a width of ${viewport.width}`, async (page, payee) => {
      await page.setViewportSize(viewport);
      await page.fill("#recipient", payee.address);
      await page.click("#send-all");
      await page.click("#send");
      await page.locator("#review[open] #confirm:enabled").waitFor();
      await page.evaluate(() => { // One task taps both, so that a slow machine cannot separate the taps.
        for (const button of ["confirm", "send-all"].map((id) => /** @type {HTMLElement} */ (document.getElementById(id)))) {
          const { x, y, width, height } = button.getBoundingClientRect();
          /** @type {HTMLElement} */ (document.elementFromPoint(x + width / 2, y + height / 2)).click();
        }
      });
      await waitForText(page, "result", /^Paid: 9,999\.90 EUR/);
      assert.equal(await page.inputValue("#amount"), "");
    });
  }

  testWithLatency("a tab that closes in the task of the click on Pay loses no payment", async (page, payee) => {
    const opened = page.context().waitForEvent("page");
    await page.evaluate(() => void open(location.href, "_blank", "noopener")); // A script can close a tab without history.
    const tab = await opened;
    await page.goto("about:blank");
    await reviewPayment(tab, payee.address, "25");
    await tab.locator("#review[open]").waitFor();
    await tab.route(isGatewayUrl, () => {});
    await tab.evaluate(() => document.getElementById("confirm")?.addEventListener("click", () => close()));
    await Promise.all([tab.waitForEvent("close"), tab.click("#confirm").catch(() => {})]);
    await page.goto(pageUrl);
    await waitForRows(page, [/−25\.00 EUR\s+Paid/, fundingRow]);
    await waitForText(page, "balance", "9,974.90 EUR");
  });

  testWithLatency("nothing is sent if the intent cannot be stored", async (page, payee) => {
    await page.evaluate(() => {
      const setItem = Storage.prototype.setItem;
      Storage.prototype.setItem = function (name, value) {
        return name.includes("/intents/") ? setItem.call(this, name, "x".repeat(20e6)) : setItem.call(this, name, value);
      };
    });
    await sendPayment(page, payee.address, "25");
    await waitForText(page, "result", /^Not sent.*quota/);
    assert.equal(await page.inputValue("#amount"), "25");
    await waitForRows(page, [fundingRow]);
  });

  testWithLatency("an open tab shows and finishes the pending payment of a closed tab", async (page, payee) => {
    const tab = await openTab(page, pageUrl);
    await page.route(submitRequests, (route) => route.abort());
    await sendBlockedPayment(tab, payee.address, "25");
    await tab.close();
    await waitForText(page, "pending", `Already being paid: 25.00 EUR to ${payee.address.slice(0, 10)}`);
    await waitForRows(page, [/−25\.00 EUR\s+Sending/, fundingRow]);
    await page.unrouteAll({ behavior: "ignoreErrors" });
    await waitForRows(page, [/−25\.00 EUR\s+Paid/, fundingRow]);
    assert.equal(await page.textContent("#pending"), "");
    await waitForText(page, "balance", "9,974.90 EUR");
  });

  testWithLatency("resumed payments each keep their own result, and a rejection names its fee", async (page, payee) => {
    await sendBlockedPayment(page, payee.address, "9000");
    await sendPayment(page, payee.address, "2");
    await waitForRows(page, [/−2\.00 EUR\s+Sending/, /−9,000\.00 EUR\s+Sending/, fundingRow]);
    await reviewPayment(page, payee.address, "1000");
    await waitForText(page, "result", /^Not sent.*other payments need 9,002\.20 EUR.*at most 997\.70 EUR/);
    await page.goto("about:blank");
    assert.equal((await callOtherWallet(page.context(), "pay", { recipient: payee.address, amount: 500_000n })).result.status, "settled");
    for (let loadCount = 0; loadCount < 2; loadCount++) {
      await page.goto(pageUrl);
      // The ledger executes the two resumed payments in either order.
      await waitForRows(page, [/2\.00 EUR.*Paid|Rejected/, /2\.00 EUR.*Paid|Rejected/, /−5,000\.00 EUR.*Sent/, fundingRow]);
      await waitForText(page, "payments", /−2\.00 EUR\s+Paid/);
      await waitForText(page, "payments", /9,000\.00 EUR\s+Rejected[^−]*did not cover it\. The amount was not paid\. The fee of 0\.10 EUR was charged/);
      await waitForText(page, "balance", "4,997.70 EUR");
    }
  });

  testWithLatency("an expired payment costs nothing, and one that executed in time is settled", async (page, payee) => {
    await sendBlockedPayment(page, payee.address, "1", { deliveredCount: 1 });
    await waitForText(page, "balance", "9,998.90 EUR");
    await sendPayment(page, payee.address, "2");
    await waitForRows(page, [/−2\.00 EUR\s+Sending/, /−1\.00 EUR\s+On its way.*has left your account/, fundingRow]);
    await page.goto("about:blank");
    await expireIntents(page.context());
    await page.goto(pageUrl);
    await waitForRows(page, [/−1\.00 EUR\s+Paid/, fundingRow, /2\.00 EUR\s+Expired.*The amount was not paid\. No fee was charged/]);
    await waitForText(page, "failures", /^Expired: 2\.00 EUR/);
    await waitForText(page, "balance", "9,998.90 EUR");
  });

  testWithLatency("a long reference is refused whole, and the longest valid one is paid", async (page, payee) => {
    for (const [reference, byteCount] of [["r".repeat(65), 65], ["é".repeat(33), 66]]) {
      await fillPayment(page, payee.address, "1");
      await page.fill("#reference", "");
      await page.keyboard.insertText(String(reference)); // As a paste, which an input with maxlength would truncate.
      await page.click("#send");
      await waitForText(page, "result", `Not sent, and nothing was charged. The reference has ${byteCount} bytes, and at most 64 fit`);
      assert.equal(await page.inputValue("#reference"), reference);
    }
    const longest = "<b>".padEnd(64, "r");
    await page.fill("#reference", longest);
    await page.click("#send");
    assert.equal(await page.locator("#review[open] #review-reference").textContent(), longest);
    await page.click("#confirm");
    await waitForText(page, "result", "Paid: 1.00 EUR");
    assert.equal((await payee.listEntries(1, 1))[0].reference, longest);
    await waitForText(page, "balance", "9,998.90 EUR");
  });

  testWithLatency("payments that the page of version 0.2 left pending are resumed, and a cancellation names its fee", async (page, payee) => {
    await sendBlockedPayment(page, payee.address, "25", { send: reviewPayment }); // That version pays without a review.
    await page.goto("about:blank");
    await page.unrouteAll({ behavior: "ignoreErrors" });
    const expired = await callOtherWallet(page.context(), "signPayment", { recipient: payee.address, amount: 700n, validUntil: new Date(Date.now() - 60_000) });
    const tab = await openScriptlessTab(page.context());
    await tab.evaluate(({ result, networkId, address }) => {
      localStorage.setItem(`nalora/${networkId}/pending/v1/${address}/${result.id}`, JSON.stringify({ ...result, description: "7.00 EUR" }));
    }, expired);
    await page.goto(pageUrl);
    await waitForText(page, "payments", new RegExp(`25\\.00 EUR to ${payee.address}\\s+Paid`));
    await waitForText(page, "payments", /7\.00 EUR\s+Cancelled[^−]*The amount was not paid\. The fee of 0\.10 EUR was charged/);
    await waitForText(page, "balance", "9,974.80 EUR");
    assert.deepEqual(await page.evaluate(() => Object.keys(localStorage).filter((name) => name.includes("/pending/"))), []);
  }, (page) => openReleasedPage(page, pageUrl, "v0.2"));
});
