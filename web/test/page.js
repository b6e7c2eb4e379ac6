// Usage: node page.js PAGE_URL. The network has two shards, the currency EUR with 2 decimals, and a fee of 10.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { Wallet } from "@nalora/light-client";
import jsQR from "jsqr";
import {
  fillPayment, fundingRow, generateOptions, openFundedPage, openTab, readAddress, requestFunds, reviewPayment, runInBrowser, sendPayment, submitRequests, waitForRows, waitForText,
} from "./browser.js";

/** @typedef {import("playwright-core").Page} Page */

const pageUrl = process.argv[2];

/** @type {(name: string, runTest: (page: Page, payee: Wallet) => Promise<void>) => void} */
function testPage(name, runTest) {
  void test(name, () =>
    runInBrowser(async (page) => {
      await openFundedPage(page, pageUrl);
      await runTest(page, await Wallet.open(await generateOptions(pageUrl, 1)));
    }, { permissions: ["clipboard-read", "clipboard-write"] }),
  );
}

/** Decodes the QR code from the pixels on the screen. @type {(page: Page) => Promise<string | undefined>} */
async function scanQrCode(page) {
  const { pixels, width, height } = await page.evaluate(async (png) => {
    const image = await createImageBitmap(new Blob([new Uint8Array(png)]));
    const canvas = new OffscreenCanvas(image.width, image.height).getContext("2d");
    canvas?.drawImage(image, 0, 0);
    return { pixels: canvas?.getImageData(0, 0, image.width, image.height).data, width: image.width, height: image.height };
  }, [...(await page.locator("#qr").screenshot())]);
  return /** @type {any} */ (jsQR)(pixels, width, height)?.data;
}

void describe("the wallet page", { concurrency: 2 }, () => {
  testPage("the review shows the payee, the fee and the total, and only its confirmation pays", async (page, payee) => {
    await waitForText(page, "cost", "Fee: 0.10 EUR");
    await reviewPayment(page, ` N${payee.address.slice(1, 20)}\u200b${payee.address.slice(20)} `, "1,250.5 ");
    await page.locator("#review[open]").waitFor();
    assert.deepEqual(await page.locator("#review dd").allTextContents(), [payee.address, "None", "1,250.50 EUR", "0.10 EUR", "1,250.60 EUR"]);
    await page.click("#review-cancel");
    await waitForText(page, "cost", "1,250.50 EUR plus a fee of 0.10 EUR: 1,250.60 EUR");
    await waitForRows(page, [fundingRow]);
    await page.click("#send");
    await page.click("#confirm");
    await waitForText(page, "result", /^Paid: 1,250\.50 EUR to nal1.*The recipient has the money/);
    await waitForText(page, "balance", "8,749.40 EUR");
    await waitForRows(page, [/−1,250\.50 EUR\s+Paid/, fundingRow]);
    await reviewPayment(page, payee.address, "1250,50");
    await waitForText(page, "review-warning", "You made the same payment on");
  });

  testPage("invalid payments are refused in plain words, and the whole balance can be sent", async (page, payee) => {
    for (const [recipient, amount, expected] of [
      ["<b>nal1</b>", "5", "The recipient is not an address of this network"],
      [await readAddress(page), "5", "The recipient is your own address"],
      [payee.address, "9".repeat(30), "The amount is larger than any account can hold"],
      [payee.address, "10,000", "Your balance is 10,000.00 EUR. After the fee of 0.10 EUR, you can send at most 9,999.90 EUR"],
    ]) {
      await reviewPayment(page, recipient, amount);
      await waitForText(page, "result", `Not sent, and nothing was charged. ${expected}`);
    }
    await page.click("#send-all");
    await page.click("#send");
    await page.click("#confirm");
    await waitForText(page, "result", "Paid: 9,999.90 EUR");
    await waitForText(page, "balance", /^0\.00 EUR/);

    await requestFunds(pageUrl, await readAddress(page), 5n);
    await waitForText(page, "balance", /^0\.05 EUR/);
    await reviewPayment(page, payee.address, "0.01");
    await waitForText(page, "result", "Your balance is 0.05 EUR. After the fee of 0.10 EUR, nothing is left to send");
    await page.click("#fund");
    await waitForText(page, "balance", "10,000.05 EUR");
    await sendPayment(page, payee.address, "0.01");
    await waitForText(page, "balance", "9,999.94 EUR");
  });

  testPage("a reload after the payment executed shows its result and pays once", async (page, payee) => {
    const executed = new Promise((resolve) => page.route(submitRequests, (route) => route.fetch().then(resolve, () => {})));
    await sendPayment(page, payee.address, "25");
    await executed;
    await page.reload();
    await page.unrouteAll({ behavior: "ignoreErrors" });
    await waitForRows(page, [/−25\.00 EUR\s+Paid/, fundingRow]);
    await waitForText(page, "balance", "9,974.90 EUR");
  });

  testPage("a double tap neither skips the review nor pays twice, and a new payment needs no read", async (page, payee) => {
    await fillPayment(page, payee.address, "1");
    const wasConfirmable = await page.evaluate(async () => {
      const [send, confirm] = ["send", "confirm"].map((id) => /** @type {HTMLButtonElement} */ (document.getElementById(id)));
      send.click();
      send.click();
      await new Promise((resolve) => new MutationObserver(resolve).observe(confirm, { childList: true }));
      return !confirm.disabled;
    });
    assert.equal(wasConfirmable, false);
    await page.locator("#confirm:enabled").waitFor();
    // With every RPC failing, the payment can depend on no read.
    await page.route("**/nalora.v1.GatewayService/*", (route) => route.abort());
    await page.evaluate(() => [1, 2].forEach(() => document.getElementById("confirm")?.click()));
    await waitForText(page, "result", "Paid: 1.00 EUR");
    await page.unrouteAll({ behavior: "ignoreErrors" });
    await waitForText(page, "balance", "9,998.90 EUR");
    await waitForRows(page, [/−1\.00 EUR\s+Paid/, fundingRow]);
  });

  testPage("the form of each tab shows only the result of its own payment", async (page, payee) => {
    const otherPayee = await Wallet.open(await generateOptions(pageUrl, 0));
    const [first, second] = [`1.00 EUR to ${payee.address.slice(0, 10)}`, `2.00 EUR to ${otherPayee.address.slice(0, 10)}`];
    await page.route(submitRequests, (route) => route.abort()); // The first tab learns every result from the store.
    await page.context().route(submitRequests, (route) => route.abort());
    await sendPayment(page, payee.address, "1");

    const tab = await openTab(page, pageUrl);
    assert.equal(await tab.textContent("#result"), "");
    await sendPayment(tab, otherPayee.address, "2");
    await waitForText(tab, "result", `Sending: ${second}`);
    await waitForText(page, "pending", second);
    await waitForText(page, "result", `Sending: ${first}`);
    assert.equal((await payee.getBalance()).amount, 0n);

    await page.context().unrouteAll({ behavior: "ignoreErrors" });
    await waitForText(page, "payments", /−2\.00 EUR\s+Paid/);
    await waitForText(page, "result", `Paid: ${first}`);
    await waitForText(tab, "balance", "9,996.80 EUR");
    await waitForText(tab, "result", `Paid: ${second}`);
  });

  testPage("equal payments are never merged", async (page, payee) => {
    const tabs = [page, await openTab(page, pageUrl)];
    for (const expectedBalance of ["9,997.80 EUR", "9,995.60 EUR"]) {
      await Promise.all(tabs.map((tab) => sendPayment(tab, payee.address, "1")));
      for (const tab of tabs) {
        await waitForText(tab, "balance", expectedBalance);
        await waitForText(tab, "result", "Paid");
      }
    }
    await waitForRows(page, [...Array(4).fill(/−1\.00 EUR\s+Paid.*\w{64}/), fundingRow]);
    assert.equal(new Set(await page.locator("#payments .transaction").allTextContents()).size, 5, "each row names its own transaction");
  });

  testPage("a confirmation checks the balance again, after another tab has spent it", async (page, payee) => {
    await reviewPayment(page, payee.address, "9000");
    await sendPayment(await openTab(page, pageUrl), payee.address, "8000");
    await waitForText(page, "payments", "−8,000.00 EUR");
    await page.click("#confirm");
    await waitForText(page, "result", /^Not sent.*at most 1,999\.80 EUR/);
  });

  testPage("a scanned payment link fills the form once, and the payee sees who paid", async (page) => {
    const reference = "<b>Rent & März</b>";
    const payeePage = await (await page.context().browser()?.newContext({ permissions: ["clipboard-read", "clipboard-write"] }))?.newPage();
    assert.ok(payeePage);
    await payeePage.goto(`${pageUrl}?shard=1`);
    await payeePage.click("#create");
    await waitForText(payeePage, "proof", "Verified just now");
    await payeePage.click("#receive-tab");
    await payeePage.click("#copy-address");
    const payeeAddress = await payeePage.evaluate(() => navigator.clipboard.readText());
    await payeePage.fill("#request-amount", "€12,5");
    await payeePage.fill("#request-reference", reference);
    const link = (await scanQrCode(payeePage)) ?? "";
    await payeePage.click("#copy-link");
    assert.equal(await payeePage.evaluate(() => navigator.clipboard.readText()), link);

    const readForm = () => Promise.all(["#recipient", "#amount", "#reference"].map((selector) => page.inputValue(selector)));
    await page.fill("#recipient", link.replace(/network=\w+/, "network=00"));
    await waitForText(page, "result", "for another network");
    await page.goto("about:blank");
    await page.goto(link);
    await waitForText(page, "result", "A payment link filled this form");
    assert.deepEqual(await readForm(), [payeeAddress, "12.50", reference]);
    await page.click("#send");
    await page.click("#confirm");
    await waitForText(page, "result", "Paid: 12.50 EUR");
    await page.reload();
    await waitForText(page, "proof", "Verified just now");
    assert.deepEqual(await readForm(), ["", "", ""]);

    await waitForText(payeePage, "received", "Received 12.50 EUR from nal1");
    await payeePage.fill("#request-reference", "next request");
    assert.match((await payeePage.textContent("#received")) ?? "", /^Waiting.*next request/);
    await payeePage.goto(pageUrl); // Without ?shard=1.
    await waitForRows(payeePage, [new RegExp(`\\+12\\.50 EUR\\s+Received.*${new Date().getFullYear()}.*${reference}.*${await readAddress(page)}`)]);
  });

  testPage("older entries load on request, without a gap or a repeat", async (page) => {
    const address = await readAddress(page);
    await page.goto("about:blank");
    await Promise.all(Array.from({ length: 24 }, (_, index) => requestFunds(pageUrl, address, BigInt(index + 1))));
    await page.goto(pageUrl);
    await waitForText(page, "balance", "10,003.00 EUR");
    await page.click("#older");
    await waitForRows(page, [...Array(24).fill(/\+0\.\d\d EUR/), /\+10,000\.00 EUR/]);
    assert.equal(new Set(await page.locator("#payments .amount").allTextContents()).size, 25);
    assert.equal(await page.isVisible("#older"), false);
    await page.setViewportSize({ width: 320, height: 568 });
    await page.click("#payments summary");
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 320);
  });
});
