// Usage: node page.js PAGE_URL. The network has two shards, the currency EUR with 2 decimals, and a fee of 10.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Wallet } from "@nalora/light-client";
import { fillPayment, generateOptions, openFundedPage, openTab, runInBrowser, sendPayment, waitForText } from "./browser.js";

/** @typedef {import("playwright-core").Page} Page */

const pageUrl = process.argv[2];
const submitRequests = "**/Submit";

/** @type {(name: string, runTest: (page: Page, payee: Wallet) => Promise<void>) => void} */
function testPage(name, runTest) {
  void test(name, () =>
    runInBrowser(async (page) => {
      await openFundedPage(page, pageUrl);
      await runTest(page, await Wallet.open(await generateOptions(pageUrl, 1)));
    }),
  );
}

testPage("the fee and the total are shown in the currency before paying", async (page, payee) => {
  await waitForText(page, "cost", "Fee: 0.10 EUR");
  await fillPayment(page, payee.address, "1250,5");
  await waitForText(page, "cost", "1,250.50 EUR plus a fee of 0.10 EUR: 1,250.60 EUR");
  await page.click("#send");
  await waitForText(page, "result", `Payment settled (1,250.50 EUR to ${payee.address})`);
  await waitForText(page, "balance", "8,749.40 EUR");
});

testPage("invalid payments are refused and cost nothing", async (page, payee) => {
  for (const [recipient, amount, expected] of [
    ["<b>nal1</b>", "5", 'invalid address "<b>nal1</b>"'],
    [payee.address, "1,000", "at most 2 decimals"],
    [payee.address, "10000", "plus the fee of 0.10 EUR exceeds the balance"],
  ]) {
    await sendPayment(page, recipient, amount);
    await waitForText(page, "result", expected);
  }
  await waitForText(page, "balance", "10,000.00 EUR");
});

testPage("a reload after the payment executed shows its result and pays once", async (page, payee) => {
  const executed = new Promise((resolve) => page.route(submitRequests, (route) => route.fetch().then(resolve, () => {})));
  await sendPayment(page, payee.address, "25");
  await executed;
  await page.reload();
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await waitForText(page, "payments", "Payment settled (25.00 EUR");
  await waitForText(page, "balance", "9,974.90 EUR");
});

testPage("a double tap pays once, however fast the payment settles", async (page, payee) => {
  await fillPayment(page, payee.address, "1");
  await page.dblclick("#send");
  await waitForText(page, "result", "Payment settled");
  await page.click("#send");
  await page.evaluate((recipient) => {
    Object.assign(document.getElementById("recipient") ?? {}, { value: recipient });
    Object.assign(document.getElementById("amount") ?? {}, { value: "2" });
    document.forms[0].requestSubmit();
    document.forms[0].requestSubmit();
  }, payee.address);
  await waitForText(page, "result", "Payment settled (2.00 EUR");
  await waitForText(page, "balance", "9,996.80 EUR");
});

testPage("the form of each tab shows only the result of its own payment", async (page, payee) => {
  const otherPayee = await Wallet.open(await generateOptions(pageUrl, 0));
  await page.route(submitRequests, (route) => route.abort()); // The first tab learns every result from the store.
  await page.context().route(submitRequests, (route) => route.abort());
  await sendPayment(page, payee.address, "1");

  const tab = await openTab(page, pageUrl);
  assert.equal(await tab.textContent("#result"), "");
  await sendPayment(tab, otherPayee.address, "2");
  await waitForText(tab, "result", `Sending (2.00 EUR to ${otherPayee.address})`);
  await waitForText(page, "pending", `2.00 EUR to ${otherPayee.address}`);
  await waitForText(page, "result", `Sending (1.00 EUR to ${payee.address})`);
  assert.equal((await payee.getBalance()).amount, 0n);

  await page.context().unrouteAll({ behavior: "ignoreErrors" });
  await waitForText(page, "payments", `Payment settled (2.00 EUR to ${otherPayee.address})`);
  await waitForText(page, "result", `Payment settled (1.00 EUR to ${payee.address})`);
  await waitForText(tab, "balance", "9,996.80 EUR");
  await waitForText(tab, "result", `Payment settled (2.00 EUR to ${otherPayee.address})`);
});

testPage("equal payments are never merged", async (page, payee) => {
  const tabs = [page, await openTab(page, pageUrl)];
  for (const expectedBalance of ["9,997.80 EUR", "9,995.60 EUR"]) {
    await Promise.all(tabs.map((tab) => sendPayment(tab, payee.address, "1")));
    for (const tab of tabs) {
      await waitForText(tab, "balance", expectedBalance);
      await waitForText(tab, "result", "Payment settled");
    }
  }
  await waitForText(page, "payments", /^(Payment settled.*?Transaction \w{64}){4}$/);
  assert.equal(new Set(await page.locator("#payments small").allTextContents()).size, 4, "each result names its own transaction");
});
