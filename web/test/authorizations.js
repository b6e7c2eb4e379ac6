// Usage: node authorizations.js PAGE_URL. The network is that of page.js.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Wallet } from "@nalora/light-client";
import { generateOptions, openFundedPage, requestFunds, runInBrowser, waitForText } from "./browser.js";

const pageUrl = process.argv[2];
const openWallet = async (/** @type {number} */ shard) => Wallet.open(await generateOptions(pageUrl, shard));

void test("a hold is verified, split once and proved", async () => {
  const [customer, shop, courier] = await Promise.all([0, 1, 0].map(openWallet));
  await requestFunds(pageUrl, customer.address, 10_000n);
  const { fee } = await customer.getTariff();
  /** @type {import("@nalora/light-client").AuthorizationTerms} */
  const terms = { key: "hotel", type: "hold", captureKey: shop.publicKey, amount: 3000n, reference: "room 7", payees: [shop.address, courier.address] };
  const { authorizationId = "" } = await customer.authorize(terms);
  assert.equal((await customer.authorize(terms)).authorizationId, authorizationId);
  assert.equal((await customer.getBalance()).reserved, 3000n);
  const hold = await shop.getAuthorization(authorizationId);
  assert.deepEqual([hold.guaranteed, hold.terms?.payer, hold.terms?.payees], [3000n, customer.address, terms.payees]);
  assert.deepEqual(await customer.listAuthorizations(), [{ ...hold, guaranteed: 0n }]);
  await assert.rejects(customer.release(authorizationId), { code: "invalid_input" });
  await assert.rejects(customer.authorize({ ...terms, key: "other", validForMs: NaN }), { code: "invalid_input" });
  await assert.rejects(shop.capture({ authorizationId, number: NaN, legs: [{ amount: 500n }] }), { code: "invalid_input" });

  const capture = { authorizationId, legs: [{ amount: 2000n }, { recipient: courier.address, amount: 200n }] };
  const captured = await shop.capture(capture);
  assert.deepEqual([captured.status, captured.fee, await shop.capture(capture)], ["settled", 2n * fee, captured]);
  assert.deepEqual(await shop.getAuthorization(authorizationId), { id: authorizationId, state: "closed", remaining: 0n, guaranteed: 0n });
  const proof = await shop.exportProof(captured.legIds[0]);
  const { sender, recipient, amount } = await courier.verifyProof(proof);
  assert.deepEqual([sender, recipient, amount], [customer.address, shop.address, 2000n - fee]);
  await assert.rejects(courier.verifyProof(proof.slice(0, -8)), { code: "invalid_input" });
});

void test("the page gives a hold and a subscription, revokes that, splits a hold, and pays and makes a signed link", () => runInBrowser(async (page) => {
  const shop = await openWallet(1);
  await openFundedPage(page, pageUrl);
  await page.click("#holds-tab");
  for (const [type, expected] of [["hold", "Hold of 30.00 EUR"], ["mandate", "Subscription of 30.00 EUR every month"]]) {
    await page.check(`#authorize-${type}`);
    await page.fill("#authorize-key", shop.publicKey);
    await page.fill("#authorize-amount", "30");
    await page.fill("#authorize-reference", "<b>order</b>");
    await page.click("#authorize-review");
    await page.click("#authorize-confirm");
    await waitForText(page, "authorizations", expected);
  }
  await waitForText(page, "reserved", "30.00 EUR is reserved");
  await waitForText(page, "authorizations", "<b>order</b>");
  await page.click("#authorizations .revoke:visible");
  await page.locator("#authorizations li").nth(1).waitFor({ state: "detached" });
  const authorizationId = (await page.textContent("#authorizations .address")) ?? "";
  assert.equal((await shop.capture({ authorizationId, legs: [{ amount: 2000n }] })).status, "settled");
  await waitForText(page, "holds-summary", "no holds");
  await waitForText(page, "payments", /Collected.*Authorization closed.*Authorization given/s);

  const given = await shop.authorize({ key: "deposit", type: "hold", captureKey: (await page.textContent("#own-key")) ?? "", amount: 1000n });
  await page.fill("#collect-id", given.authorizationId ?? "");
  await page.click("#collect-verify");
  await waitForText(page, "collect-status", "10.00 EUR is guaranteed to you");
  await page.fill("#collect-amount", "4");
  const courier = await openWallet(1);
  await page.click("#split-add");
  await page.fill("#split-rows input >> nth=0", courier.address);
  for (const [amount, expected] of [["7", "has never received money"], [undefined, "adds up to 11.00 EUR"], ["2", "has never received money"], [undefined, "Collected 6.00 EUR for 2 recipients"]]) {
    if (amount !== undefined) {
      await page.fill("#split-rows input >> nth=1", amount);
    }
    await page.click("#collect");
    await waitForText(page, "collect-status", expected ?? "");
  }
  assert.equal((await courier.getBalance()).amount, 190n);
  assert.equal((await shop.getAuthorization(given.authorizationId ?? "")).state, "closed");

  const { link } = await shop.createRequest({ amount: 1250n, reference: "order 2" });
  await page.click("#send-tab");
  await page.fill("#recipient", link);
  await waitForText(page, "signed-terms", "12.50 EUR");
  await page.click("#signed-confirm");
  await waitForText(page, "signed-status", /^Paid/);
  assert.equal(await shop.getRequestState(link), "paid");
  await page.click("#signed-close");
  await page.goto(`${pageUrl}#${link}`);
  await waitForText(page, "signed-status", "already paid");
  await page.click("#signed-close");

  await page.context().grantPermissions(["clipboard-read", "clipboard-write"]);
  await page.click("#receive-tab");
  await page.fill("#request-amount", "3");
  await page.fill("#request-reference", "x".repeat(40));
  await page.click("#sign-request");
  await waitForText(page, "receive-status", "expected at most 39");
  await page.fill("#request-reference", "order 3");
  await page.click("#sign-request");
  await waitForText(page, "qr-caption", /3\.00 EUR until/);
  await page.reload();
  await page.click("#receive-tab");
  await page.click("#copy-link");
  await waitForText(page, "receive-status", "copied");
  const ownLink = await page.evaluate(() => navigator.clipboard.readText());
  assert.deepEqual([(await shop.parseRequest(ownLink)).reference, (await shop.payRequest(ownLink)).status], ["order 3", "settled"]);
  await waitForText(page, "received", /^Paid\. Received 3\.00 EUR/);
}));
