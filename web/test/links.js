// Usage: node links.js PAGE_URL. The network has two shards, no currency, a fee of 10 and long epochs.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { Wallet } from "@nalora/light-client";
import { fundingRow, generateOptions, openFundedPage, readAddress, requestFunds, runInBrowser, sendPayment, waitForRows, waitForText } from "./browser.js";
import { Link } from "./link.js";

/** @typedef {import("playwright-core").Page} Page */

const pageUrl = process.argv[2];

/** @type {(name: string, runTest: (page: Page, link: Link, payees: Wallet[]) => Promise<void>) => void} */
function testOverLink(name, runTest) {
  void test(name, async () => {
    const link = new Link();
    const payees = await Promise.all([0, 1].map(async (shard) => Wallet.open(await generateOptions(pageUrl, shard))));
    await runInBrowser((page) => runTest(page, link, payees), { proxy: await link.start(), serviceWorkers: "allow" });
  });
}

void describe("slow and broken links", { concurrency: 3 }, () => {
  testOverLink("with round trips of 3 s and 5% loss, every payment gets its verified result without a preflight", async (page, link, payees) => {
    await page.goto(pageUrl, { waitUntil: "networkidle" }); // The module is cached, and no gateway is connected.
    Object.assign(link, { roundTripMs: 3000, lossRate: 0.05 });
    page.setDefaultTimeout(120_000);
    await openFundedPage(page, pageUrl);
    for (const index of [0, 1, 2, 3]) {
      await sendPayment(page, payees[index % 2].address, "100");
      await waitForText(page, "result", `Paid: 100 minor units to ${payees[index % 2].address.slice(0, 10)}`);
    }
    await waitForRows(page, [...Array(4).fill(/−100 minor units\s+Paid/), fundingRow]);
    await waitForText(page, "balance", "999,560 minor units");
    await requestFunds(pageUrl, await readAddress(page), 7n);
    await waitForText(page, "payments", /\+7 minor units\s+Received/);
    assert.deepEqual(await Promise.all(payees.map(async (payee) => (await payee.getBalance()).amount)), [200n, 200n]);
    assert.equal(link.preflightCount, 0);
  });

  testOverLink("a download that breaks off is repeated, and a reload downloads no module", async (page, link) => {
    link.byteLimit = 500_000;
    link.bitsPerSecond = 8e6; // The small files arrive first.
    await page.goto(pageUrl);
    await page.click("#create");
    await waitForText(page, "proof", "Not verified. The network gives no valid answer. This page keeps trying.");
    link.byteLimit = Infinity;
    await waitForText(page, "proof", "Verified just now");
    await page.evaluate(() => navigator.serviceWorker.ready);
    link.downloadedBytes = 0;
    await page.reload();
    await waitForText(page, "proof", "Verified just now");
    assert.ok(link.downloadedBytes < 50_000, `the reload downloaded ${link.downloadedBytes} bytes`);
  });

  testOverLink("offline, the page opens with its last verified state, and pays when the link returns", async (page, link, [payee]) => {
    await openFundedPage(page, pageUrl);
    await waitForRows(page, [fundingRow]);
    await page.evaluate(() => navigator.serviceWorker.ready);
    link.byteLimit = 0;
    await page.context().setOffline(true);
    await waitForText(page, "proof", /^Last verified on .*\d:\d\d.*You are offline/);
    await sendPayment(page, payee.address, "100");
    await waitForText(page, "result", /^Sending.*You are offline\. It may still be paid/);
    await page.reload();
    await waitForRows(page, [/−100 minor units\s+Sending/, fundingRow]);
    await waitForText(page, "proof", /^Last verified on .*\d:\d\d/);
    assert.equal(await page.textContent("#balance"), "1,000,000 minor units");
    assert.equal(await page.isDisabled("#send"), true, "a stored balance decides no payment");
    link.byteLimit = Infinity;
    await page.context().setOffline(false);
    await waitForRows(page, [/−100 minor units\s+Paid/, fundingRow]);
    await waitForText(page, "balance", "999,890 minor units");
    await waitForText(page, "proof", "Verified just now");
  });
});
