// Usage: node bank_files.js PAGE_URL. The network is that of page.js. `npm run build-bank-files` builds the entry point.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { Wallet } from "@nalora/light-client/bank-files";
import { generateOptions, requestFunds } from "./browser.js";

const pageUrl = process.argv[2];
const message = readFileSync(new URL("../../internal/sdk/iso20022/testdata/pain.001.001.09.xml", import.meta.url));

void test("a pain.001 message is paid once from two devices, and its payee's camt.053 has it", async () => {
  const payerOptions = await generateOptions(pageUrl, 0);
  const [payer, otherDevice, first, second] = await Promise.all(
    [payerOptions, payerOptions, await generateOptions(pageUrl, 0), await generateOptions(pageUrl, 1)].map((options) => Wallet.open(options)));
  const accounts = Buffer.from(`iban,address\nDE89370400440532013000,${payer.address}\nGB82WEST12345698765432,${first.address}\nsupplier-7,${second.address}\n`);
  await assert.rejects(payer.payMessage(message, { accounts }), { code: "payout_refused", message: /the balance is 0\.00 EUR/ });
  await requestFunds(pageUrl, payer.address, 200_000n);
  await assert.rejects(payer.payMessage(message, { accounts }), { code: "unready_recipients" });
  for (const options of /** @type {any[]} */ ([{}, { accounts, dryRun: true }, { accounts, isDryRun: "yes" }, { accounts: "iban" }, { accounts, total: 1n }])) {
    await assert.rejects(payer.payMessage(message, { ...options, acceptsUnreadyRecipients: true }), { code: "invalid_input" });
  }
  assert.equal((await payer.payMessage(message, { accounts, acceptsUnreadyRecipients: true, isDryRun: true })).isFinal, false);
  assert.equal((await payer.getBalance()).amount, 200_000n);

  for (const report of [await payer.payMessage(message, { accounts, acceptsUnreadyRecipients: true }), await otherDevice.payMessage(message, { accounts })]) {
    assert.deepEqual([report.messageId, report.isFinal, report.settledCount, report.settledAmount, report.fees], ["MAY-2027", true, 3, 100_350n, 40n]);
    assert.match(report.statusReport, /<GrpSts>ACCC<.*März &amp; &lt;April&gt;/s);
  }
  assert.equal((await payer.getBalance()).amount, 200_000n - 100_350n - 40n);
  assert.match(await second.exportStatement({ accounts }), /CLBD.*>990\.00<.*<EndToEndId>E-2<.*<IBAN>DE89370400440532013000</s);
  await assert.rejects(second.exportStatement({ from: "yesterday" }), { code: "invalid_input" });
});
