// Usage: node backup.js PAGE_URL NALORA_PROGRAM NETWORK_FILE. The network is that of page.js.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { dirname, join } from "node:path";
import { test } from "node:test";
import { openFundedPage, readAddress, revealWords, runInBrowser, sendPayment, waitForRows, waitForText } from "./browser.js";

/** @typedef {import("playwright-core").Page} Page */

const [pageUrl, program, networkPath] = process.argv.slice(2);

/** Runs `nalora wallet` with a wallet file in the devnet's directory. @type {(walletName: string, parameters: string[], input?: string) => any} */
function runWalletCommand(walletName, parameters, input = "") {
  const env = { ...process.env, NALORA_ENCRYPT: "false" };
  const flags = ["--json", "--network", networkPath, "--wallet", join(dirname(networkPath), walletName)];
  return JSON.parse(execFileSync(program, ["wallet", ...parameters, ...flags], { input, env, encoding: "utf8", stdio: "pipe" }));
}

/** @type {(page: Page, phrase: string, address?: string) => Promise<void>} */
async function restoreWallet(page, phrase, address = "") {
  await page.fill("#restore-phrase", phrase);
  await page.fill("#restore-address", address);
  await page.click("#restore-submit");
}

void test("the words restore the money after the site's data is cleared, in the page and on the command line", () =>
  runInBrowser(async (page) => {
    await page.addInitScript(() => Object.assign(navigator.storage ?? {}, { persist: async () => (sessionStorage.setItem("isPersistRequested", "yes"), false) }));
    await openFundedPage(page, `${pageUrl}?shard=1`);
    const address = await readAddress(page);
    assert.equal(await page.evaluate(() => sessionStorage.getItem("isPersistRequested")), "yes");
    await page.click("#backup-open");
    await page.locator("#eviction-warning").waitFor();
    assert.equal(await page.isVisible("#replace"), false);
    const words = await revealWords(page);
    await page.click("#written");
    await page.click("#check");
    await waitForText(page, "backup-status", "is not the one in your phrase");
    for (const index of [0, 1, 2]) {
      await page.fill(`#check-word-${index}`, words[Number(await page.textContent(`#check-number-${index}`)) - 1]);
    }
    await page.click("#check");
    await page.locator("#backup-reminder").waitFor({ state: "hidden" });

    assert.equal(runWalletCommand("page.key", ["restore"], words.join(" ")).address, address);
    const payee = runWalletCommand("payee.key", ["new"]).address;
    assert.equal(runWalletCommand("page.key", ["send", payee, "100", "--reference", "from the terminal"]).status, "settled");

    await page.goto("about:blank");
    await (await page.context().newCDPSession(page)).send("Storage.clearDataForOrigin", { origin: new URL(pageUrl).origin, storageTypes: "all" });
    await page.goto(pageUrl);
    await waitForText(page, "welcome:visible", "This browser has no wallet");
    await page.click("#welcome-restore");
    for (const [phrase, expected] of [[words.slice(1).join(" "), "You entered 23 words"], ["abandon ".repeat(24), "One of them is wrong"]]) {
      await restoreWallet(page, phrase);
      await waitForText(page, "restore-status", expected);
    }
    await restoreWallet(page, words.map((word, index) => `${index + 1}. ${word.toUpperCase()}`).join("\n"));
    await waitForText(page, "balance", "9,998.90 EUR");
    await sendPayment(page, payee, "2");
    await waitForRows(page, [/−2\.00 EUR\s+Paid/, /−1\.00 EUR\s+Sent.*from the terminal/, /Received/]);
  }));

void test("the words of a command line wallet restore it in the page, also after a key rotation", () =>
  runInBrowser(async (page) => {
    const { address } = runWalletCommand("first.key", ["new", "--shard", "1"]);
    runWalletCommand("next.key", ["new", "--address", address]);
    const [firstPhrase, nextPhrase] = ["first.key", "next.key"].map((name) => runWalletCommand(name, ["backup"]).phrase);
    await page.goto(pageUrl);
    await page.click("#welcome-restore");
    await restoreWallet(page, firstPhrase);
    await waitForText(page, "restore-status", "Enter its address too");
    await restoreWallet(page, nextPhrase, address);
    await waitForText(page, "restore-status", "does not confirm that these words belong to this address");
    await restoreWallet(page, firstPhrase, address);
    assert.equal(await readAddress(page), address);

    runWalletCommand("first.key", ["fund", "1000"]);
    runWalletCommand("first.key", ["rotate-key", join(dirname(networkPath), "next.key")]);
    await waitForText(page, "proof", "The network refuses this wallet's key");
    await page.click("#backup-tab");
    await page.click("#replace");
    await Promise.all([page.waitForEvent("load"), restoreWallet(page, nextPhrase, address)]);
    await waitForText(page, "proof", "Verified just now");
    await waitForText(page, "balance", "9.90 EUR");

    await page.click("#backup-tab");
    await page.click("#replace");
    await Promise.all([page.waitForEvent("load"), restoreWallet(page, firstPhrase, address)]);
    await waitForText(page, "wallet-list", "Another key of this account");
    await Promise.all([page.waitForEvent("load"), page.click("#wallet-list button")]);
    await waitForText(page, "proof", "Verified just now");
  }));

void test("two tabs that create a wallet at once get the same one", () =>
  runInBrowser(async (page) => {
    const tabs = [page, await page.context().newPage()];
    await Promise.all(tabs.map((tab) => tab.goto(pageUrl).then(() => tab.locator("#create").waitFor())));
    await Promise.all(tabs.map((tab) => tab.click("#create")));
    assert.equal(await readAddress(tabs[0]), await readAddress(tabs[1]));
  }));
