// Usage: node checkout.js PAGE_URL. The network is that of page.js.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Wallet } from "@nalora/light-client";
import { generateOptions, requestFunds } from "./browser.js";

const pageUrl = process.argv[2];

void test("a signed request is paid once, and its refunds never exceed it", async () => {
  const [customer, shop] = await Promise.all([0, 1].map(async (shard) => Wallet.open(await generateOptions(pageUrl, shard))));
  await requestFunds(pageUrl, customer.address, 10_000n);
  assert.equal(await customer.checkRecipient(shop.address), "missing");
  const request = await shop.createRequest({ amount: 1250n, reference: "order 1" });
  assert.deepEqual(await customer.parseRequest(request.link), request);
  await assert.rejects(customer.payRequest(request.link.slice(0, -2)), { code: "invalid_input" });
  assert.equal(await shop.getRequestState(request.link), "open");
  const paid = await customer.payRequest(request.link);
  assert.equal(paid.status, "settled");
  assert.deepEqual(await customer.payRequest(request.link), paid);
  await requestFunds(pageUrl, shop.address, 100n);
  assert.equal(await shop.getRequestState(request.link), "paid");
  assert.equal(await customer.checkRecipient(shop.address), "ready");

  const refund = { originalId: paid.id, id: "return-1", amount: 1000n };
  assert.deepEqual(await shop.refund(refund), await shop.refund(refund));
  for (const amount of [251n, 0n]) {
    await assert.rejects(shop.refund({ ...refund, id: "return-2", amount }), { code: "invalid_input" });
  }
  assert.deepEqual(await shop.getRefundTotals(paid.id), { refunded: 1000n, refundable: 250n, count: 1 });
  assert.equal((await shop.getBalance()).amount, 340n);
});
