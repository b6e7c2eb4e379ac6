// Usage: node devnet.js PAGE_URL. Pays from the page in Chromium to a wallet of the npm package in Node.js.

import assert from "node:assert/strict";
import { mock } from "node:test";
import { NaloraError, Wallet, createSigner } from "@nalora/light-client";
import { runInBrowser } from "./browser.js";

const pageUrl = process.argv[2];
const network = await (await fetch(new URL("network.json", pageUrl))).json();
const keys = /** @type {CryptoKeyPair} */ (await crypto.subtle.generateKey("Ed25519", false, ["sign", "verify"]));
const signer = await createSigner(keys);
await assert.rejects(Wallet.open({ network, signer, shard: 99 }), (error) => error instanceof NaloraError && error.code === "invalid_input");
const payee = await Wallet.open({ network, signer, shard: 1 });
assert.equal((await payee.getBalance()).exists, false);

await runInBrowser(async (page) => {
  /** @type {(id: string, text: string | RegExp) => Promise<void>} */
  const waitForText = (id, text) => page.locator(`#${id}`, { hasText: text }).waitFor();
  /** @type {(recipient: string, amount: string) => Promise<void>} */
  const sendPayment = async (recipient, amount) => {
    await page.fill("#recipient", recipient);
    await page.fill("#amount", amount);
    await page.click("#send");
  };
  await page.goto(pageUrl);
  await waitForText("proof", "Verified to have no account yet");
  await page.click("#fund");
  await waitForText("balance", "1,000,000");

  await sendPayment("<b>nal1</b>", "5");
  await waitForText("result", 'invalid address "<b>nal1</b>"');
  await sendPayment(payee.address, "1000001");
  await waitForText("result", "exceeds the balance");

  // The payment executes, but the page is reloaded before it sees the result.
  const executed = new Promise((resolve) => page.route("**/SubmitOne", (route) => route.fetch().then(resolve, () => {})));
  await sendPayment(payee.address, "2500");
  await executed;
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await page.reload();
  await waitForText("result", "Payment settled");
  await waitForText("balance", "997,500");

  const refund = await payee.signPayment({ recipient: (await page.textContent("#address")) ?? "", amount: 500n, reference: "refund" });
  let debitedCount = 0;
  assert.deepEqual(await payee.submitPayment(refund, () => debitedCount++), { id: refund.id, status: "settled", isFinal: true });
  assert.equal(debitedCount, 1);
  assert.equal((await payee.getBalance()).amount, 2000n);
  await waitForText("balance", "998,000");

  // Two wallets of one account sign equal payments under one nonce in the same millisecond. Only one may be reported as settled.
  const wallets = [await Wallet.open({ network, signer, shard: 1 }), await Wallet.open({ network, signer, shard: 1 })];
  const payment = { recipient: (await page.textContent("#address")) ?? "", amount: 1n };
  mock.timers.enable({ apis: ["Date"], now: Date.now() });
  const signedPayments = await Promise.all(wallets.map((wallet) => wallet.signPayment(payment)));
  mock.timers.reset();
  const results = await Promise.all(signedPayments.map((signed) => payee.submitPayment(signed)));
  const settledCount = results.filter((result) => result.status === "settled").length;
  assert.equal((await payee.getBalance()).amount, 2000n - BigInt(settledCount));
});
