// Usage: node upgrade.js PAGE_URL. The network has two shards, no currency and a fee of 10. Version 0.1 runs first.

import assert from "node:assert/strict";
import { mock, test } from "node:test";
import { Wallet } from "@nalora/light-client";
import { generateOptions, openReleasedPage, requestFunds, reviewPayment, runInBrowser, waitForText } from "./browser.js";

const pageUrl = process.argv[2];
const oldFiles = new URL("../testdata/v0.1/", import.meta.url);
/** @type {{ Wallet: typeof Wallet }} */
const { Wallet: OldWallet } = await import(new URL("dist/index.js", oldFiles).href);

// Version 0.1 omits the network from the paths of chains. The changelog tells operators to add it in a reverse proxy.
const directFetch = fetch;
const { id: networkId } = /** @type {{ id: string }} */ (await (await fetch(`${pageUrl}network.json`)).json());
const addNetwork = (/** @type {string} */ url) => url.replace("/v1/shards/", `/v1/networks/${networkId}/shards/`);
globalThis.fetch = (input, init) => directFetch(typeof input === "string" ? addNetwork(input) : input, init);

void test("the old page pays, and the new one finds its shard and finishes the payment that it left pending", () =>
  runInBrowser(async (page) => {
    const payee = await Wallet.open(await generateOptions(pageUrl, 0));
    await page.route("**/v1/shards/**", (route) => route.continue({ url: addNetwork(route.request().url()) }));
    await openReleasedPage(page, `${pageUrl}?shard=1`, "v0.1");
    await reviewPayment(page, payee.address, "100"); // This version pays without a review.
    await waitForText(page, "result", "Payment settled");
    const sent = new Promise((resolve) => page.route("**/SubmitOne", (route) => route.abort().then(resolve, () => {})));
    await reviewPayment(page, payee.address, "2500");
    await sent;
    await page.goto("about:blank");

    await page.unrouteAll({ behavior: "ignoreErrors" });
    await page.goto(pageUrl);
    await waitForText(page, "payments", /earlier version.*Paid/s);
    await waitForText(page, "balance", "997,380 minor units");
    assert.deepEqual(await page.evaluate(() => Object.keys(localStorage).filter((name) => name.includes("/pending/"))), []);
    await page.click("#backup-tab");
    await page.locator("#backup-impossible").waitFor();
    assert.equal(await page.isVisible("#replace"), false, "a key without a backup must not be replaced while it holds money");
  }));

void test("payments and checkpoints that the old package stored reach the results that it promised", async () => {
  const items = new Map();
  /** @type {import("@nalora/light-client").CheckpointStorage} */
  const storage = { getItem: (key) => items.get(key) ?? null, setItem: (key, value) => void items.set(key, value) };
  const options = { ...(await generateOptions(pageUrl, 0)), storage };
  const oldWallets = [await OldWallet.open(options), await OldWallet.open(options)];
  await requestFunds(pageUrl, oldWallets[0].address, 1000n);
  const payment = { recipient: (await Wallet.open(await generateOptions(pageUrl, 1))).address, amount: 100n };
  const [first, sameNonce] = await Promise.all(oldWallets.map((wallet) => wallet.signPayment(payment)));
  mock.timers.enable({ apis: ["Date"], now: Date.now() - 11 * 60_000 });
  const expired = await oldWallets[0].signPayment(payment);
  mock.timers.reset();
  assert.notEqual(items.size, 0);

  const wallet = await Wallet.open(options);
  for (const [signed, status] of /** @type {const} */ ([[first, "settled"], [sameNonce, "not_executed"], [expired, "not_executed"]])) {
    assert.deepEqual(await wallet.submitPayment(signed), { id: signed.id, status, isFinal: true });
  }
  assert.equal((await wallet.getBalance()).amount, 880n, "one payment and one cancellation");
});
