// Usage: node retention.js. Tests the wallet page's history under a retention, without a browser.

import assert from "node:assert/strict";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { build } from "esbuild";

const entryPoints = [fileURLToPath(new URL("../page/account.ts", import.meta.url))];
const { outputFiles } = await build({ entryPoints, bundle: true, format: "esm", write: false });
const { AccountState } = await import(`data:text/javascript,${encodeURIComponent(outputFiles[0].text)}`);

void test("the history has the stored entries, and asks for the expired ones only once", async () => {
  const expiredCount = 3;
  let requestCount = 0;
  const account = new AccountState({
    formatAmount: String,
    async listEntries(/** @type {number} */ first, /** @type {number} */ last, /** @type {any} */ options) {
      requestCount++;
      assert.ok(first > expiredCount || options?.skipsExpired, "the history is incomplete");
      return Array.from({ length: last + 1 }, (_, sequence) => ({ sequence })).slice(Math.max(first, expiredCount + 1));
    },
  }, {}, "snapshot");
  const readSequences = async (/** @type {number} */ entryCount) => {
    account.verified = { balance: { entryCount, amount: 1n }, tariff: {} };
    await account.readNewEntries();
    return account.entries.map((/** @type {{ sequence: number }} */ entry) => entry.sequence);
  };
  Object.defineProperty(globalThis, "localStorage", { value: { setItem() {} }, configurable: true });
  Object.defineProperty(globalThis, "navigator", { value: { language: "en" }, configurable: true });
  assert.deepEqual([await readSequences(3), await readSequences(3), requestCount], [[], [], 1]);
  assert.deepEqual([await readSequences(4), await readSequences(6)], [[4], [6, 5, 4]]);
  assert.deepEqual([account.countOlderEntries(), account.hasHistoryFailed], [0, false]);
});
