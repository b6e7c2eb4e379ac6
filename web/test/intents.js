// Usage: node intents.js PAGE_URL. The network is that of page.js. Every request to a gateway takes 400 ms longer.

import assert from "node:assert/strict";
import { describe } from "node:test";
import { fileURLToPath } from "node:url";
import { fillPayment, openTab, sendPayment, waitForText } from "./browser.js";
import { isGatewayUrl, pageUrl, testWithLatency } from "./latency.js";

/** @typedef {import("playwright-core").Page} Page */
/** @typedef {import("playwright-core").BrowserContext} BrowserContext */

const submitRequests = "**/Submit";
const hourMs = 3_600_000;

/** Sends a payment whose submissions never reach a gateway. @type {(page: Page, recipient: string, amount: string) => Promise<void>} */
async function sendBlockedPayment(page, recipient, amount) {
  const blocked = new Promise((resolve) => page.route(submitRequests, (route) => route.abort().then(resolve, () => {})));
  await sendPayment(page, recipient, amount);
  await blocked;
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
    const [{ Wallet, createSigner }, { loadKeys }] = await Promise.all(["index", "page_store"].map((name) => import(`${pageUrl}dist/${name}.js`)));
    const network = await (await fetch(location.href)).json();
    const wallet = await Wallet.open({ network, signer: await createSigner(await loadKeys()) });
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

/** Waits until the list of payments has exactly these rows, the newest first. @type {(page: Page, expected: RegExp[]) => Promise<void>} */
async function waitForRows(page, expected) {
  for (const [index, pattern] of expected.entries()) {
    await waitForText(page, `payments li:nth-child(${index + 1})`, pattern);
  }
  assert.equal(await page.locator("#payments li").count(), expected.length);
}

void describe("payment intents", { concurrency: 3 }, () => {
  testWithLatency("a new payment never shows the result of the previous one", async (page, payee) => {
    await sendPayment(page, payee.address, "1");
    await waitForText(page, "result", /^Payment settled \(1\.00 EUR.*The fee of 0\.10 EUR was charged/);
    await page.route(isGatewayUrl, () => {}); // No request is answered.
    await fillPayment(page, payee.address, "2");
    assert.equal(await page.textContent("#result"), "");
    await page.click("#send");
    assert.match((await page.textContent("#result")) ?? "", /^Sending/);
    await waitForRows(page, [/^Sending \(2\.00 EUR/, /^Payment settled \(1\.00 EUR/]);
  });

  testWithLatency("a tab that closes in the task of the click on Send loses no payment", async (page, payee) => {
    const opened = page.context().waitForEvent("page");
    await page.evaluate(() => void open(location.href, "_blank", "noopener")); // A script can close a tab without history.
    const tab = await opened;
    await page.goto("about:blank");
    await fillPayment(tab, payee.address, "25");
    await tab.route(isGatewayUrl, () => {});
    await tab.evaluate(() => document.forms[0].addEventListener("submit", () => close()));
    await Promise.all([tab.waitForEvent("close"), tab.click("#send").catch(() => {})]);
    await page.goto(pageUrl);
    await waitForRows(page, [/^Payment settled \(25\.00 EUR/]);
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
    await waitForRows(page, []);
  });

  testWithLatency("an open tab shows and finishes the pending payment of a closed tab", async (page, payee) => {
    const tab = await openTab(page, pageUrl);
    await page.route(submitRequests, (route) => route.abort());
    await sendBlockedPayment(tab, payee.address, "25");
    await tab.close();
    await waitForText(page, "pending", `Already being paid: 25.00 EUR to ${payee.address}`);
    await waitForRows(page, [/^Sending \(25\.00 EUR/]);
    await page.unrouteAll({ behavior: "ignoreErrors" });
    await waitForRows(page, [/^Payment settled \(25\.00 EUR/]);
    assert.equal(await page.textContent("#pending"), "");
    await waitForText(page, "balance", "9,974.90 EUR");
  });

  testWithLatency("resumed payments each keep their own result, and a rejection names its fee", async (page, payee) => {
    await sendBlockedPayment(page, payee.address, "9000");
    await sendPayment(page, payee.address, "2");
    await waitForRows(page, [/^Sending \(2\.00 EUR/, /^Sending \(9,000\.00 EUR/]);
    await sendPayment(page, payee.address, "1000");
    await waitForText(page, "result", /^Not sent.*exceeds the balance of 10,000\.00 EUR, less 9,002\.20 EUR/);
    await page.goto("about:blank");
    await page.unrouteAll({ behavior: "ignoreErrors" });
    assert.equal((await callOtherWallet(page.context(), "pay", { recipient: payee.address, amount: 500_000n })).result.status, "settled");
    for (let loadCount = 0; loadCount < 2; loadCount++) {
      await page.goto(pageUrl);
      await waitForRows(page, [
        /^Payment settled \(2\.00 EUR/,
        /^Payment rejected \(9,000\.00 EUR.*insufficient funds\. The amount was not paid\. The fee of 0\.10 EUR was charged/,
      ]);
      await waitForText(page, "balance", "4,997.70 EUR");
    }
  });

  testWithLatency("an expired payment costs nothing, and one that executed in time is settled", async (page, payee) => {
    const executed = new Promise((resolve) => page.route(submitRequests, (route) => route.fetch().then(resolve, () => {}), { times: 1 }));
    await page.context().route(submitRequests, (route) => route.abort());
    await sendPayment(page, payee.address, "1");
    await executed;
    await waitForText(page, "balance", "9,998.90 EUR");
    await sendPayment(page, payee.address, "2");
    await waitForRows(page, [/^Sending \(2\.00 EUR/, /^Sending \(1\.00 EUR/]);
    await page.goto("about:blank");
    await page.context().unroute(submitRequests);
    await expireIntents(page.context());
    await page.goto(pageUrl);
    await waitForRows(page, [/^Payment expired \(2\.00 EUR.*The amount was not paid\. No fee was charged/, /^Payment settled \(1\.00 EUR/]);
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
    await waitForText(page, "result", `Payment settled (1.00 EUR to ${payee.address}, reference “${longest}”)`);
    await waitForText(page, "balance", "9,998.90 EUR");
  });

  testWithLatency("payments that the page of version 0.2 left pending are resumed, and a cancellation names its fee", async (page, payee) => {
    await sendBlockedPayment(page, payee.address, "25");
    await page.goto("about:blank");
    await page.unrouteAll({ behavior: "ignoreErrors" });
    const expired = await callOtherWallet(page.context(), "signPayment", { recipient: payee.address, amount: 700n, validUntil: new Date(Date.now() - 60_000) });
    const tab = await openScriptlessTab(page.context());
    await tab.evaluate(({ result, networkId, address }) => {
      localStorage.setItem(`nalora/${networkId}/pending/v1/${address}/${result.id}`, JSON.stringify({ ...result, description: "7.00 EUR" }));
    }, expired);
    await page.goto(pageUrl);
    await waitForText(page, "payments", `Payment settled (25.00 EUR to ${payee.address})`);
    await waitForText(page, "payments", "Payment cancelled (7.00 EUR). The amount was not paid. The fee of 0.10 EUR was charged");
    await waitForText(page, "balance", "9,974.80 EUR");
    assert.deepEqual(await page.evaluate(() => Object.keys(localStorage).filter((name) => name.includes("/pending/"))), []);
  }, (page) => page.route(`${pageUrl}dist/page*`, (route) =>
    route.fulfill({ path: fileURLToPath(new URL(`../testdata/v0.2/${route.request().url().slice(pageUrl.length)}`, import.meta.url)) }),
  ));
});
