// Usage: node slow_link.js PAGE_URL NETWORK_JSON. The gateways of NETWORK_JSON are behind a link with round trips of seconds.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Wallet } from "@nalora/light-client";
import { generateOptions, openFundedPage, runInBrowser, sendPayment, waitForText } from "./browser.js";

const [pageUrl, networkJson] = process.argv.slice(2);

void test("every payment settles over a slow link, without a preflight", () =>
  runInBrowser(async (page) => {
    page.setDefaultTimeout(120_000);
    const session = await page.context().newCDPSession(page);
    await session.send("Page.enable");
    await session.send("Page.setBypassCSP", { enabled: true }); // The policy lists only the gateways' own URLs.
    // Interception would also answer preflights, so it ends before the first payment.
    await page.route("**/network.json", (route) => route.fulfill({ contentType: "application/json", body: networkJson }));
    await openFundedPage(page, pageUrl);
    await page.unrouteAll();
    /** @type {string[]} */
    const methods = [];
    session.on("Network.requestWillBeSent", (event) => methods.push(event.request.method));
    await session.send("Network.enable");
    for (const shard of [0, 1, 0, 1]) {
      const payee = await Wallet.open(await generateOptions(pageUrl, shard));
      await sendPayment(page, payee.address, "5");
      await waitForText(page, "result", `Payment settled (5 minor units to ${payee.address})`);
    }
    assert.deepEqual([methods.includes("POST"), methods.includes("OPTIONS")], [true, false]);
  }));
