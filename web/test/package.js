// Usage: node package.js PAGE_URL SIGNINGS_JSON. The network is that of page.js. The process must exit without closing its wallets.

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { mock, test } from "node:test";
import { Wallet } from "@nalora/light-client";
import { generateOptions, requestFunds } from "./browser.js";

const pageUrl = process.argv[2];
const fee = 10n;
const initialBalance = 10_000n;

/** Returns two wallets of one funded account that share nothing but the key, and an address on another shard. */
async function openDevices() {
  const options = await generateOptions(pageUrl, 0);
  const devices = [await Wallet.open(options), await Wallet.open(options)];
  assert.equal((await devices[0].getBalance()).exists, false);
  await requestFunds(pageUrl, devices[0].address, initialBalance);
  return { devices, signer: options.signer, recipient: (await Wallet.open(await generateOptions(pageUrl, 1))).address };
}

void test("invalid input is refused before anything is sent", async () => {
  await assert.rejects(Wallet.open(await generateOptions(pageUrl, 99)), { name: "NaloraError", code: "invalid_input" });
  const { devices: [wallet], recipient } = await openDevices();
  const invalidAmounts = [0n, -1n, initialBalance].map((amount) => ({ amount }));
  for (const invalid of [{ key: "" }, { key: "k".repeat(256) }, { maxFee: fee - 1n }, ...invalidAmounts]) {
    await assert.rejects(wallet.pay({ recipient, amount: 1n, ...invalid }), { code: "invalid_input" });
  }
  await assert.rejects(wallet.cancelKey(""), { code: "invalid_input" });
  assert.equal((await wallet.getBalance()).amount, initialBalance);
});

void test("a key or reference is returned unchanged, or is refused", async () => {
  const { devices: [wallet], recipient } = await openDevices();
  const payment = { key: "\ufeffinvoice-1", recipient, amount: 1n, reference: "\ufeffrent" };
  for (const result of [await wallet.pay(payment), await wallet.lookUpKey(payment.key), await wallet.signPayment(payment)]) {
    assert.equal(result.key, payment.key);
  }
  assert.equal((await wallet.listEntries(2, 2))[0].reference, payment.reference);
  for (const key of /** @type {any[]} */ (["k\ud83d", null, NaN, 7])) {
    for (const call of [() => wallet.pay({ ...payment, key }), () => wallet.lookUpKey(key), () => wallet.cancelKey(key)]) {
      await assert.rejects(call(), { code: "invalid_input" });
    }
    assert.equal(wallet.hashKey(key), undefined);
  }
});

void test("the cancellation of an expired payment costs at most its maxFee", async () => {
  const { devices: [wallet], recipient } = await openDevices();
  const signed = await wallet.signPayment({ key: "invoice-1", recipient, amount: 1n, maxFee: fee - 1n, validUntil: new Date(Date.now() - 60_000) });
  const result = await wallet.submitPayment(signed);
  assert.deepEqual([result.id, result.status, result.fee], [signed.id, "expired", 0n]);
  assert.equal((await wallet.getBalance()).amount, initialBalance);
});

void test("the tariff names the fee and the currency", async () => {
  const tariff = await (await Wallet.open(await generateOptions(pageUrl, 0))).getTariff();
  assert.deepEqual([tariff.fee, tariff.currency, tariff.formatAmount(2500n)], [fee, { code: "EUR", decimals: 2 }, "25.00 EUR"]);
  assert.throws(() => tariff.formatAmount(-1n), { code: "invalid_input" });
  const wallet = await Wallet.open(await generateOptions(pageUrl, 0));
  assert.throws(() => wallet.formatAmount(1n, JSON.parse('{ "code": "EUR", "decimals": "2" }')), { code: "invalid_input" });
});

void test("one key pays once from any device", async () => {
  const { devices, recipient } = await openDevices();
  const payment = { key: "invoice-1", recipient, amount: initialBalance - fee };
  assert.equal((await devices[0].lookUpKey(payment.key)).status, "unknown");
  const [first, second] = await Promise.all(devices.map((device) => device.pay(payment)));
  assert.deepEqual(first, { key: payment.key, id: first.id, status: "settled", isFinal: true });
  const later = [await devices[1].pay(payment), await devices[1].lookUpKey(payment.key), await devices[0].cancelKey(payment.key)];
  for (const repeated of [second, ...later]) {
    assert.deepEqual(repeated, first);
  }
  const conflict = await devices[0].pay({ ...payment, amount: 1n });
  assert.deepEqual([conflict.status, conflict.isFinal], ["conflict", false]);
  assert.equal((await devices[0].getBalance()).amount, 0n);
});

void test("equal payments without a key are separate, even if signed in one millisecond", async () => {
  const { devices, recipient } = await openDevices();
  mock.timers.enable({ apis: ["Date"], now: Date.now() });
  const signedPayments = await Promise.all(devices.map((device) => device.signPayment({ recipient, amount: 1n })));
  mock.timers.reset();
  let debitedCount = 0;
  for (const signed of signedPayments) {
    assert.deepEqual(await devices[0].submitPayment(signed, () => debitedCount++), { id: signed.id, status: "settled", isFinal: true });
  }
  assert.equal(debitedCount, 2);
  const results = await Promise.all(devices.map((device) => device.pay({ recipient, amount: 1n })));
  assert.deepEqual(results.map((result) => result.status), ["settled", "settled"]);
  await devices[0].lookUpKey(results[1].key); // The next balance reflects what this device has verified.
  assert.equal((await devices[0].getBalance()).amount, initialBalance - 4n * (1n + fee));
});

void test("the history names the other party, the reference and the time", async () => {
  const { devices: [wallet], recipient } = await openDevices();
  const result = await wallet.pay({ recipient, amount: 25n, reference: "für Miete" });
  const { entryCount, time: balanceTime } = await wallet.getBalance();
  const [credit, { time, ...debit }] = await wallet.listEntries(1, entryCount);
  assert.deepEqual([credit.kind, credit.balanceChange], ["credit", initialBalance]);
  assert.deepEqual(debit, {
    sequence: 2, kind: "debit", id: result.id, counterparty: recipient, amount: 25n, fee, balanceChange: -25n - fee, reference: "für Miete", keyHash: wallet.hashKey(result.key),
  });
  assert.ok(credit.time < time && time <= balanceTime);
  for (const [firstSequence, lastSequence] of [[0, 1], [2, 1], [1, 1001], [1.5, 2], [1, 3], [4, 4]]) {
    await assert.rejects(wallet.listEntries(firstSequence, lastSequence), { code: "invalid_input" });
  }
});

void test("a restarted wallet pays under a generated key without a read", async (context) => {
  const items = new Map();
  /** @type {import("@nalora/light-client").CheckpointStorage} */
  const storage = { getItem: (key) => items.get(key) ?? null, setItem: (key, value) => void items.set(key, value) };
  const options = { ...(await generateOptions(pageUrl, 0)), storage };
  const [wallet, recipient] = [await Wallet.open(options), (await Wallet.open(await generateOptions(pageUrl, 0))).address];
  await requestFunds(pageUrl, wallet.address, initialBalance);
  await wallet.pay({ recipient, amount: 1n });
  await wallet.close();
  const restarted = await Wallet.open(options);
  const paths = new Set();
  const originalFetch = fetch;
  context.mock.method(globalThis, "fetch", (/** @type {string} */ url, /** @type {RequestInit} */ request) => {
    if (request?.method === "POST" && !String(url).includes("/GetStatus")) { // The wallets of other tests follow epochs with GetStatus.
      paths.add(new URL(String(url)).pathname);
    }
    return originalFetch(url, request);
  });
  assert.equal((await restarted.pay({ key: await restarted.generateKey(), recipient, amount: 1n })).status, "settled");
  assert.deepEqual([...paths], ["/v1/transfer"]); // A slow machine adds a hedge.
});

void test("a fee above the limit is not charged, and the key stays usable", async () => {
  const { devices: [wallet], recipient } = await openDevices();
  const payment = { key: await wallet.generateKey(), recipient, amount: 1n };
  const refused = await wallet.pay({ ...payment, maxFee: fee - 1n });
  assert.deepEqual([refused.status, refused.isFinal, refused.refusalCode], ["refused", false, "fee_above_limit"]);
  assert.equal((await wallet.pay({ ...payment, maxFee: fee })).status, "settled");
  assert.equal((await wallet.getBalance()).amount, initialBalance - 1n - fee);
});

void test("a payment that a slow clock signs is valid", async () => {
  const { devices, recipient } = await openDevices();
  mock.timers.enable({ apis: ["Date"], now: Date.now() - 11 * 60_000 });
  const signed = await devices[0].signPayment({ recipient, amount: 1n });
  assert.match((await devices[0].getBalance()).clockWarning ?? "", /clock is .* behind/);
  mock.timers.reset();
  assert.equal((await devices[0].submitPayment(signed)).status, "settled");
});

void test("a payment that a clock 2 days ahead signs is valid, and is not cancelled", async () => {
  const { devices: [wallet], recipient } = await openDevices();
  mock.timers.enable({ apis: ["Date"], now: Date.now() + 48 * 3_600_000 });
  const result = await wallet.submitPayment(await wallet.signPayment({ recipient, amount: 1n })).finally(() => mock.timers.reset());
  assert.equal(result.status, "settled");
});

void test("the first balance that a clock 2 days behind reads is verified", async () => {
  const wallet = await Wallet.open(await generateOptions(pageUrl, 0));
  mock.timers.enable({ apis: ["Date"], now: Date.now() - 48 * 3_600_000 });
  assert.match((await wallet.getBalance().finally(() => mock.timers.reset())).clockWarning ?? "", /clock is .* behind/);
});

void test("the first call of a wallet whose clock is 2 days behind can need the history", async () => {
  const options = await generateOptions(pageUrl, 0);
  const wallets = [await Wallet.open(options), await Wallet.open(options)];
  await requestFunds(pageUrl, wallets[0].address, initialBalance);
  mock.timers.enable({ apis: ["Date"], now: Date.now() - 48 * 3_600_000 });
  try {
    assert.equal((await wallets[0].pay({ key: "invoice-1", recipient: wallets[0].address, amount: 1n, maxFee: fee })).status, "settled");
    assert.equal((await wallets[1].lookUpKey("invoice-1")).status, "settled");
  } finally {
    mock.timers.reset();
  }
});

void test("a deadline that has passed costs nothing, and results name the fee that was charged", async () => {
  const { devices: [wallet], recipient } = await openDevices();
  const [payment, validUntil] = [{ key: "invoice-1", recipient, amount: 1n }, new Date(Date.now() - 60_000)];
  await assert.rejects(wallet.validatePayment({ ...payment, validUntil: new Date(NaN) }), { code: "invalid_input" });
  const results = [
    await wallet.pay({ ...payment, validUntil }),
    await wallet.pay(payment),
    await wallet.pay({ ...payment, validUntil }),
    await wallet.pay({ ...payment, amount: 2n }),
    await wallet.pay({ key: "overdraft", recipient, amount: initialBalance }),
    await wallet.cancelKey("cancelled"),
  ];
  assert.deepEqual(
    results.map((result) => [result.status, result.fee]),
    [["expired", 0n], ["settled", fee], ["settled", fee], ["conflict", 0n], ["rejected", fee], ["not_executed", fee]],
  );
  assert.equal(JSON.parse(JSON.stringify(results[1])).status, "settled");
  assert.equal((await wallet.getBalance()).amount, initialBalance - 1n - 3n * fee);
});

void test("an expired payment is not_executed only after its key is cancelled", async () => {
  const { devices, signer, recipient } = await openDevices();
  const valid = await devices[0].signPayment({ recipient, amount: 1n });
  const validUntilOffset = 99; // Of a transfer with a key and an amount below 128.
  const content = Buffer.from(valid.transaction, "base64").subarray(0, -64);
  content.writeBigUInt64BE(BigInt(Date.now() - 60_000) * 1000n, validUntilOffset);
  const expired = Buffer.concat([content, await signer.sign(new Uint8Array(content))]);
  const signed = { ...valid, id: createHash("sha256").update(expired).digest("hex"), transaction: expired.toString("base64") };
  const stranger = await Wallet.open(await generateOptions(pageUrl, 0));
  assert.equal((await stranger.submitPayment(signed)).status, "unknown");
  assert.deepEqual(await devices[0].submitPayment(signed), { id: signed.id, status: "not_executed", isFinal: true });
  assert.equal((await devices[1].pay({ key: signed.key, recipient, amount: 1n })).status, "not_executed");
  await devices[0].close();
  await assert.rejects(devices[0].getBalance(), { code: "unavailable" });
});

void test("two signings of one payment under a nonce that its payer chose have one result", async () => {
  const { sender, signings } = JSON.parse(process.argv[3]);
  await requestFunds(pageUrl, sender, initialBalance);
  const wallet = await Wallet.open(await generateOptions(pageUrl, 0));
  for (const signed of signings) {
    assert.deepEqual(await wallet.submitPayment(signed), { id: signings[0].id, status: "settled", isFinal: true });
  }
});

void test("a callback that throws an object without a prototype fails only its call", async () => {
  const options = await generateOptions(pageUrl, 0);
  const failing = await Wallet.open({ ...options, signer: { ...options.signer, sign: () => Promise.reject(Object.create(null)) } });
  await assert.rejects(failing.getBalance(), { code: "unavailable" });
  assert.equal((await (await Wallet.open(options)).getBalance()).exists, false);
});
