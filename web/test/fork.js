// Usage: node fork.js PAGE_URL PAGE_URL. The gateways of the two pages serve different histories of one shard.

import assert from "node:assert/strict";
import { Wallet } from "@nalora/light-client";
import { generateOptions } from "./browser.js";

const [firstUrl, secondUrl] = process.argv.slice(2);
const items = new Map();
const options = {
  ...(await generateOptions(firstUrl, 0)),
  storage: /** @type {import("@nalora/light-client").CheckpointStorage} */ ({
    getItem: (key) => items.get(key) ?? null,
    setItem: (key, value) => void items.set(key, value),
  }),
};
const [haltedWallet, otherWallet] = [await Wallet.open(options), await Wallet.open(options)];

// Two concurrent reads send two requests each, which wait for the last. Each history responds to two, so their highest headers conflict.
const originalFetch = fetch;
let releaseRequests = () => {};
const allRequestsSent = new Promise((resolve) => (releaseRequests = () => resolve(null)));
let requestCount = 0;
globalThis.fetch = async (url, request) => {
  const requestNumber = ++requestCount;
  if (requestNumber === 4) releaseRequests();
  await allRequestsSent;
  return originalFetch(requestNumber <= 2 ? Object.assign(new URL(String(url)), { port: new URL(secondUrl).port }) : url, request);
};
await assert.rejects(Promise.all([haltedWallet.getBalance(), haltedWallet.getBalance()]), { code: "conflict" });

await assert.rejects(otherWallet.getBalance(), { code: "conflict" });
await assert.rejects((await Wallet.open(options)).getBalance(), { code: "conflict" });
