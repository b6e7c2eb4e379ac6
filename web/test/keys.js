// Usage: node keys.js PAGE_URL. The network is that of page.js.

import assert from "node:assert/strict";
import { test } from "node:test";
import { mnemonicToEntropy } from "@scure/bip39";
import { wordlist } from "@scure/bip39/wordlists/english.js";
import { confirmBackup, openFundedPage, readAddress, revealWords, runInBrowser, sendPayment, waitForText } from "./browser.js";

/** @typedef {import("playwright-core").Page} Page */

const pageUrl = process.argv[2];

/** Returns what a script of the page's origin can read from each stored key. @type {(page: Page) => Promise<{ text: string, canExport: boolean, hasPhrase: boolean }[]>} */
function inspectRecords(page) {
  return page.evaluate(async () => {
    const opening = indexedDB.open("nalora-wallet");
    await new Promise((resolve) => (opening.onsuccess = resolve));
    const reading = opening.result.transaction("keys").objectStore("keys").getAll();
    await new Promise((resolve) => (reading.onsuccess = resolve));
    return reading.result.map((record) => ({
      text: JSON.stringify(record) + new TextDecoder().decode(record.encryptedPhrase?.ciphertext),
      canExport: record.privateKey.extractable || record.encryptedPhrase?.key.extractable === true,
      hasPhrase: record.encryptedPhrase !== undefined,
    }));
  });
}

/** @type {(page: Page, phrases: string[][], expected: boolean[]) => Promise<void>} */
async function assertNoPlaintext(page, phrases, expected) {
  const records = await inspectRecords(page);
  assert.deepEqual(records.map(({ hasPhrase }) => hasPhrase), expected);
  for (const { text, canExport } of records) {
    assert.equal(canExport, false);
    assert.ok(phrases.every((words) => !text.includes(words.slice(0, 2).join(" "))));
  }
}

void test("a new key cannot be exported, and its words are encrypted until the backup check erases them", () =>
  runInBrowser(async (page) => {
    await openFundedPage(page, pageUrl);
    const words = await revealWords(page);
    await assertNoPlaintext(page, [words], [true]);
    await confirmBackup(page, words);
    await assertNoPlaintext(page, [words], [false]);
    await page.reload();
    await page.click("#backup-tab");
    await page.locator("#backup-erased").waitFor();
  }));

void test("the plaintext keys of version 0.4 are encrypted, and keep their accounts and words", async () => {
  /** @type {{ words: string[], address: string }[]} */
  const wallets = [];
  for (const shard of [0, 1]) {
    await runInBrowser(async (page) => {
      await openFundedPage(page, `${pageUrl}?shard=${shard}`);
      wallets.push({ words: await revealWords(page), address: await readAddress(page) });
    });
  }
  await runInBrowser(async (page) => {
    await page.goto(`${pageUrl}network.json`);
    const secrets = wallets.map(({ words }) => ({ phrase: words.join(" "), seed: [...mnemonicToEntropy(words.join(" "), wordlist)] }));
    await page.evaluate(async (secrets) => {
      const records = await Promise.all(secrets.map(async ({ phrase, seed }, shard) => {
        const encoded = new Uint8Array([0x30, 0x2e, 2, 1, 0, 0x30, 5, 6, 3, 0x2b, 0x65, 0x70, 4, 0x22, 4, 0x20, ...seed]);
        const privateKey = await crypto.subtle.importKey("pkcs8", encoded, "Ed25519", true, ["sign"]);
        const { kty, crv, x } = await crypto.subtle.exportKey("jwk", privateKey);
        const publicKey = await crypto.subtle.importKey("jwk", { kty, crv, x }, "Ed25519", true, ["verify"]);
        return { privateKey, publicKey, phrase, account: { shard }, isBackedUp: shard === 1 };
      }));
      const opening = indexedDB.open("nalora-wallet", 1);
      opening.onupgradeneeded = () => {
        const table = opening.result.createObjectStore("keys");
        records.forEach((record, index) => table.put(record, index === 0 ? "wallet" : "replaced/1"));
      };
      await new Promise((resolve) => (opening.onsuccess = resolve));
    }, secrets);
    await page.goto(pageUrl);
    for (const [index, { words, address }] of wallets.entries()) {
      assert.equal(await readAddress(page), address);
      await assertNoPlaintext(page, wallets.map(({ words }) => words), [true, true]);
      await sendPayment(page, wallets[1 - index].address, "1");
      await waitForText(page, "result", "Paid: 1.00 EUR");
      assert.deepEqual(await revealWords(page), words);
      await Promise.all([page.waitForEvent("load"), page.click("#wallet-list button")]);
    }
  });
});
