// Usage: node discovery.js PAGE_URL DEVNET_DIRECTORY. The network has two shards.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { test } from "node:test";
import { Wallet } from "@nalora/light-client";
import { generateOptions, runInBrowser, waitForText } from "./browser.js";

const [pageUrl, directory] = process.argv.slice(2);

/**
 * Returns network with only one URL that has an API, which is on shard 1.
 * @type {(network: import("@nalora/light-client").Network) => import("@nalora/light-client").Network}
 */
function retireGateways(network) {
  const lastIndex = network.gateways.length - 1;
  return { ...network, gateways: network.gateways.map((gateway, index) => (index < lastIndex ? { ...gateway, url: `${gateway.url}/retired` } : gateway)) };
}

void test("a wallet finds the gateways through one shipped URL, and stores the list", async () => {
  const options = await generateOptions(pageUrl, 0);
  const network = retireGateways(options.network);
  /** @type {Map<string, string>} */
  const items = new Map();
  const storage = { getItem: (/** @type {string} */ key) => items.get(key) ?? null, setItem: (/** @type {string} */ key, /** @type {string} */ value) => void items.set(key, value) };
  const retired = { ...network, gateways: network.gateways.slice(0, -1) };
  const gatewayList = JSON.parse(await readFile(`${directory}/gateways.json`, "utf8"));
  for (const changes of [{ network, storage }, { network: retired, storage }, { network: { ...retired, gatewayList } }]) {
    const wallet = await Wallet.open({ ...options, ...changes });
    assert.equal((await wallet.getBalance()).amount, 0n);
    await wallet.close();
  }
  const pinned = await Wallet.open({ ...options, storage, network: { ...network, pinGateways: true } });
  await assert.rejects(pinned.getBalance());
  await pinned.close();
  gatewayList.gateways[0].operator = "altered";
  await assert.rejects(Wallet.open({ ...options, network: { ...network, gatewayList } }), { code: "invalid_input" });
});

void test("the page finds the gateways through one shipped URL", async () => {
  const { network } = await generateOptions(pageUrl, 0);
  await runInBrowser(async (page) => {
    await page.route("**/network.json", (route) => route.fulfill({ json: retireGateways(network) }));
    await page.goto(`${pageUrl}?shard=0`);
    await page.click("#create");
    await waitForText(page, "proof", "Verified just now");
    assert.ok(await page.evaluate(() => Object.keys(localStorage).some((key) => key.endsWith("/gateways"))));
  });
});
