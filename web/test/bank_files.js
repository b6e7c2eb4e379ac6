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
  for (const options of /** @type {any[]} */ ([{ from: "yesterday" }, { to: "2027-01-01" }])) {
    await assert.rejects(second.exportStatement(options), { code: "invalid_input" });
  }
});

void test("the transfers of a large message share their requests", async (context) => {
  const [payer, payee] = await Promise.all([0, 1].map(async (shard) => Wallet.open(await generateOptions(pageUrl, shard))));
  await requestFunds(pageUrl, payer.address, 200_000n);
  const transferCount = 1000;
  const transfers = Array.from({ length: transferCount }, (_, index) =>
    `<CdtTrfTxInf><PmtId><EndToEndId>E-${index}</EndToEndId></PmtId><Amt><InstdAmt Ccy="EUR">1</InstdAmt></Amt><CdtrAcct><Id><Othr><Id>payee</Id></Othr></Id></CdtrAcct></CdtTrfTxInf>`);
  const large = message.toString().replace(/<NbOfTxs>3.*?<\/CtrlSum>/s, `<NbOfTxs>${transferCount}</NbOfTxs>`).replace(/<PmtInf>.*?<\/PmtInf>/s, "").replace(/<CdtTrfTxInf>.*<\/CdtTrfTxInf>/s, transfers.join(""));
  const accounts = Buffer.from(`iban,address\nDE89370400440532013000,${payer.address}\npayee,${payee.address}\n`);
  const requests = context.mock.method(globalThis, "fetch");
  const report = await payer.payMessage(Buffer.from(large), { accounts, total: 100_000n, acceptsUnreadyRecipients: true });
  assert.deepEqual([report.settledCount, (await payee.getBalance()).amount], [transferCount, 100_000n]);
  assert.ok(requests.mock.callCount() < transferCount / 2, `the module made ${requests.mock.callCount()} requests`);
});
