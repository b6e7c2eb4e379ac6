// Runs tests of the funded wallet page at the script's first argument, with a delay before every request to a gateway.

import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Wallet } from "@nalora/light-client";
import { generateOptions, openFundedPage, runInBrowser } from "./browser.js";

/** @typedef {import("playwright-core").Page} Page */

const latencyMs = 400;
export const pageUrl = process.argv[2];
export const isGatewayUrl = (/** @type {URL} */ url) => url.origin !== new URL(pageUrl).origin;

/** @type {(name: string, runTest: (page: Page, payee: Wallet) => Promise<void>, openPage?: typeof openFundedPage) => void} */
export function testWithLatency(name, runTest, openPage = openFundedPage) {
  void test(name, () =>
    runInBrowser(async (page) => {
      await page.context().route(isGatewayUrl, (route) => sleep(latencyMs).then(() => route.continue()).catch(() => {}));
      await openPage(page, pageUrl);
      await runTest(page, await Wallet.open(await generateOptions(pageUrl, 1)));
    }),
  );
}
