// Usage: node requests.js PAGE_URL. The network is that of page.js. Every request to a gateway takes 400 ms longer.

import assert from "node:assert/strict";
import { describe } from "node:test";
import { Wallet } from "@nalora/light-client";
import { generateOptions, readAddress, requestFunds, reviewPayment, sendPayment, waitForText } from "./browser.js";
import { isGatewayUrl, pageUrl, testWithLatency } from "./latency.js";

/** @typedef {import("playwright-core").Page} Page */

const payer = await Wallet.open(await generateOptions(pageUrl, 1));
await requestFunds(pageUrl, payer.address, 1_000_000n);
const { id: networkId } = await (await fetch(`${pageUrl}network.json`)).json();

/** @type {(page: Page, amount: bigint, reference: string) => Promise<void>} */
async function payPage(page, amount, reference) {
  assert.equal((await payer.pay({ recipient: await readAddress(page), amount, reference })).status, "settled");
}

/** @type {(page: Page, amount: string, reference: string) => Promise<void>} */
async function makeRequest(page, amount, reference) {
  await page.click("#receive-tab");
  await page.fill("#request-amount", amount);
  await page.fill("#request-reference", reference);
}

/** @type {(page: Page) => Promise<string[]>} */
const readForm = (page) => Promise.all(["#recipient", "#amount", "#reference"].map((selector) => page.inputValue(selector)));

void describe("payment requests", { concurrency: 2 }, () => {
  testWithLatency("only the whole amount under the request's reference pays it, and it then stays paid", async (page) => {
    await makeRequest(page, "125", "order-8");
    await payPage(page, 12500n, "order-7");
    await waitForText(page, "other-credit", /^Not for this request: 125\.00 EUR.*order-7/);
    await waitForText(page, "received", /^Waiting/);
    await payPage(page, 125n, "order-8");
    await waitForText(page, "received[data-state=failed]", /^Not paid in full: 123\.75 EUR is missing/);
    await page.click("#send-tab");
    await payPage(page, 12375n, "order-8");
    await payPage(page, 1n, "tip");
    await waitForText(page, "payments", "+0.01 EUR");
    await page.click("#receive-tab");
    await waitForText(page, "received[data-state=verified]", /^Paid\. Received 125\.00 EUR in 2 payments.*order-8/);
    await page.route(isGatewayUrl, (route) => route.abort()); // The next request and its credit precede the first verified balance.
    await page.reload();
    await page.click("#receive-tab");
    await waitForText(page, "received", /^Paid\. Received 125\.00 EUR/);
    await page.click("#new-request");
    await makeRequest(page, "125", "order-8");
    await payPage(page, 2n, "tip");
    await page.unrouteAll();
    await waitForText(page, "other-credit", "0.02 EUR");
    await waitForText(page, "received", /^Waiting/);
  });

  testWithLatency("a request that is made and paid without a connection is found after a reload, behind 25 later credits", async (page) => {
    await page.route(isGatewayUrl, (route) => route.abort());
    await waitForText(page, "proof", "This page keeps trying");
    await makeRequest(page, "12.50", "");
    const reference = /“(request-\w+)”/.exec((await page.textContent("#received")) ?? "")?.[1] ?? "";
    await payPage(page, 1250n, "");
    await payPage(page, 1250n, reference);
    await Promise.all(Array.from({ length: 25 }, () => payPage(page, 1n, "")));
    await page.reload();
    await page.unrouteAll();
    await page.click("#receive-tab");
    await waitForText(page, "received", /^Paid\. Received 12\.50 EUR from/);
    assert.equal(await page.inputValue("#request-amount"), "12.50");
  });

  testWithLatency("a received payment is refunded in parts, never beyond its amount, and is marked", async (page) => {
    await payPage(page, 5000n, "order-10");
    const row = page.locator("#payments li", { hasText: "order-10" });
    await row.locator("summary").click();
    for (const [amount, expected] of [["20", "Refunded 20.00 EUR"], ["40", "At most 30.00 EUR remains"], ["30", "Refunded 30.00 EUR"]]) {
      await row.locator(".refund").click();
      await page.fill("#refund-amount", amount);
      await page.click("#refund-confirm");
      await waitForText(page, "refund-status", expected);
      await page.click("#refund-close");
    }
    await row.locator(".note", { hasText: "Refunded in full." }).waitFor();
    assert.equal(await row.locator(".refund").isVisible(), false);
    await waitForText(page, "balance", "9,999.80 EUR");
  });

  testWithLatency("a link that another device paid 45 entries ago is reported as paid", async (page, payee) => {
    const link = `${pageUrl}#to=${payee.address}&amount=700&reference=order-9&network=${networkId}`;
    await page.fill("#recipient", link);
    await page.click("#send");
    await page.click("#confirm");
    await waitForText(page, "result", "Paid: 7.00 EUR");
    await Promise.all(Array.from({ length: 45 }, () => payPage(page, 1n, "")));
    const address = await readAddress(page);
    await page.goto(`${pageUrl}network.json`);
    await page.evaluate((name) => {
      localStorage.clear();
      return new Promise((resolve) => (indexedDB.deleteDatabase(name).onsuccess = resolve));
    }, `nalora/${networkId}/intents/v1/${address}`);
    await page.goto(link);
    await waitForText(page, "payments", "+0.01 EUR");
    await page.click("#send");
    await waitForText(page, "review-warning", "You made the same payment on");
  });

  testWithLatency("a link survives the creation of a wallet, a reload and the browser's Back button", async (page) => {
    const expected = [payer.address, "7.00", "order-9"];
    await waitForText(page, "result", "A payment link filled this form");
    await page.click("#fund");
    await waitForText(page, "balance", "10,000.00");
    await page.reload();
    await page.click("#send");
    assert.deepEqual(await readForm(page), expected);
    await page.locator("#review[open]").waitFor();
    await page.goBack();
    await page.locator("#review").waitFor({ state: "hidden" });
    assert.deepEqual(await readForm(page), expected);
  }, async (page) => {
    await page.goto(`${pageUrl}#to=${payer.address}&amount=700&reference=order-9&network=${networkId}`);
    await page.locator("#welcome-link").waitFor();
    await page.click("#create");
  });

  testWithLatency("the review warns of an address without an account before it can be confirmed", async (page, payee) => {
    await reviewPayment(page, payee.address, "1");
    await page.locator("#review[open] #confirm:enabled").waitFor();
    assert.match((await page.textContent("#review-warning")) ?? "", /never received money/);
    await page.click("#review-cancel");
    await sendPayment(page, payer.address, "1");
    assert.equal(await page.textContent("#review-warning"), "");
  });
});
