// Usage: node network_stall.js WALLET_PAGE_URL NODES_JSON. The devnet has 2 shards of 4 validators, of which this test pauses two.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Wallet } from "@nalora/light-client";
import { generateOptions, openFundedPage, runInBrowser, sendPayment, waitForText } from "./browser.js";
import { assertFitsViewport, viewports, waitForFigures } from "./network_mock.js";

const walletUrl = process.argv[2];
/** @type {{ name: string, pid: number }[]} */
const nodes = JSON.parse(process.argv[3]);
const pausedIds = nodes.filter(({ name }) => /^validator-0-[23]$/.test(name)).map(({ pid }) => pid);

void test("the network page follows a shard through a stall, and a viewer through a lost connection", () =>
  runInBrowser(async (page) => {
    assert.equal(pausedIds.length, 2);
    const payee = await Wallet.open(await generateOptions(walletUrl, 1));
    const walletPage = await page.context().newPage();
    await openFundedPage(walletPage, walletUrl);
    const { gateways } = await (await fetch(new URL("network.json", walletUrl))).json();
    await page.goto(gateways[0].url);
    await waitForText(page, "summary", "Shards: 2 certifying");
    try {
      process.kill(pausedIds[0], "SIGSTOP");
      await waitForText(page, "shard-0.at-risk .faults", "validator-0-2 (stake 1,000,000) is unreachable");
      process.kill(pausedIds[1], "SIGSTOP");
      await waitForText(page, "findings", "Shard 0 is stalled. It lacks validator-0-2, validator-0-3, and needs 666,667 more voting stake");
      await sendPayment(walletPage, payee.address, "100");
      await waitForFigures(page, 0, { "Payments waiting": "1( to [23])?" }); // The wallet repeats it at the other gateways.
      for (const viewport of viewports) {
        await page.setViewportSize(viewport);
        await assertFitsViewport(page, "stall");
      }
    } finally {
      for (const pid of pausedIds) process.kill(pid, "SIGCONT");
      payee.close();
    }
    await waitForFigures(page, 0, { "Latency p99": "[0-9.]+ m?s", "Payments waiting": "0" });

    await page.context().setOffline(true);
    await waitForText(page, "summary", /^No gateway has responded since .* state is unknown/);
    assert.deepEqual(await page.locator(".state, .figure").allTextContents(), Array(6).fill("unknown"));
    await assertFitsViewport(page, "offline");
    await page.context().setOffline(false);
    await waitForText(page, "summary", "Shards: 2 certifying");
  }));
