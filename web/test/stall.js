// Usage: node stall.js PAGE_URL NODES_JSON. The network is that of links.js, with one validator per shard, which this test pauses.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Wallet } from "@nalora/light-client";
import { fundingRow, generateOptions, openFundedPage, reviewPayment, runInBrowser, sendPayment, waitForRows, waitForText } from "./browser.js";

const pageUrl = process.argv[2];
/** @type {{ name: string, pid: number }[]} */
const nodes = JSON.parse(process.argv[3]);
const validatorIds = nodes.filter(({ name }) => name.startsWith("validator-")).map(({ pid }) => pid);

void test("during a stall the page says where the money is, and each payment settles once afterwards", () =>
  runInBrowser(async (page) => {
    assert.equal(validatorIds.length, 2);
    const payee = await Wallet.open(await generateOptions(pageUrl, 1));
    await openFundedPage(page, pageUrl);
    try {
      process.kill(validatorIds[1], "SIGSTOP");
      await sendPayment(page, payee.address, "100");
      await waitForText(page, "result[data-state=pending]", /^On its way.*has left your account and will reach the recipient/);
      await waitForText(page, "balance", "999,890 minor units");

      process.kill(validatorIds[0], "SIGSTOP");
      await waitForText(page, "proof", /^Verified as of .*payments are delayed/);
      await reviewPayment(page, payee.address, "200");
      await waitForText(page, "review-warning", "Payments are delayed now");
      await page.click("#confirm");
      await page.reload();
      await waitForRows(page, [/−200 minor units\s+Sending.*do not send it again/, /−100 minor units\s+On its way/, fundingRow]);
    } finally {
      validatorIds.forEach((pid) => process.kill(pid, "SIGCONT"));
    }
    page.setDefaultTimeout(90_000);
    await waitForRows(page, [/−200 minor units\s+Paid/, /−100 minor units\s+Paid/, fundingRow]);
    await waitForText(page, "balance", "999,680 minor units");
    await waitForText(page, "proof", "Verified just now");
  }));
