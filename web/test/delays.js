// Usage: node delays.js PAGE_URL NODES_JSON. The network is that of page.js with long epochs. The last tests pause its validators.

import assert from "node:assert/strict";
import { describe } from "node:test";
import { openFundedPage, openTab, readAddress, requestFunds, reviewPayment, sendPayment, submitRequests, waitForText } from "./browser.js";
import { isGatewayUrl, pageUrl, testWithLatency } from "./latency.js";

/** @type {{ name: string, pid: number }[]} */
const nodes = JSON.parse(process.argv[3]);
const signalValidators = (/** @type {string} */ signal) => nodes.filter(({ name }) => name.startsWith("validator-")).forEach(({ pid }) => process.kill(pid, signal));

void describe("lost and late responses", { concurrency: 2 }, () => {
  testWithLatency("an open review warns of a payment that another tab makes, without the history", async (page, payee) => {
    await page.route(/StreamEntries/, (route) => route.abort());
    await reviewPayment(page, payee.address, "7");
    await sendPayment(await openTab(page, pageUrl), payee.address, "7");
    await waitForText(page, "review-warning", "You made the same payment");
  });

  testWithLatency("a credit from before a request does not appear as its payment", async (page) => {
    await page.context().setOffline(true);
    await page.route(isGatewayUrl, (route) => route.abort());
    await waitForText(page, "proof", "You are offline");
    await page.waitForTimeout(1000); // A delayed request ends.
    await requestFunds(pageUrl, await readAddress(page), 1000n);
    await page.click("#receive-tab");
    await page.fill("#request-amount", "10");
    await page.fill("#request-reference", "faucet");
    await page.unrouteAll();
    await page.context().setOffline(false);
    await waitForText(page, "payments", "+10.00 EUR");
    await waitForText(page, "other-credit", "Not for this request: 10.00 EUR");
    assert.match((await page.textContent("#received")) ?? "", /^Waiting/);
    await requestFunds(pageUrl, await readAddress(page), 1000n);
    await waitForText(page, "received", "Received 10.00 EUR");
  });

  testWithLatency("a link without an amount keeps the typed one, and erases that of another link", async (page, payee) => {
    const network = await (await fetch(`${pageUrl}network.json`)).json();
    const pasteLink = (/** @type {Record<string, string>} */ fields) =>
      page.fill("#recipient", `${pageUrl}#${new URLSearchParams({ to: payee.address, network: network.id, ...fields })}`);
    await page.fill("#amount", "100");
    await pasteLink({});
    await waitForText(page, "result", "A payment link filled this form");
    assert.equal(await page.inputValue("#amount"), "100");
    await pasteLink({ amount: "700" });
    assert.notEqual(await page.inputValue("#amount"), "100");
    await pasteLink({});
    assert.equal(await page.inputValue("#amount"), "");
  });

  testWithLatency("a payment after a sleep without a network is refused before it is stored", async (page, payee) => {
    await page.context().setOffline(true);
    await waitForText(page, "proof", "You are offline");
    await page.evaluate(() => {
      const getTime = Date.now;
      Date.now = () => getTime() + 3_600_000; // performance.now() stands still in sleep.
    });
    await sendPayment(page, payee.address, "1");
    await waitForText(page, "result", "Not sent, and nothing was charged. This device has slept");
  });

  testWithLatency("a payment without a response holds no more requests after 8 minutes than there are gateways", async (page, payee) => {
    const requests = await page.evaluateHandle(() => {
      const [originalFetch, requests] = [fetch, { openCount: 0 }];
      window.fetch = (url, request) => !String(url).includes("/v1/transfer?") ? originalFetch(url, request) : new Promise((_, reject) => {
        requests.openCount++;
        request?.signal?.addEventListener("abort", () => reject(new Error(`aborted, with ${--requests.openCount} left`)));
      });
      return requests;
    });
    await sendPayment(page, payee.address, "1");
    await page.waitForFunction(({ openCount }) => openCount > 0, requests);
    for (let step = 0; step < 24; step++) {
      await page.clock.fastForward(20_000);
      await page.waitForTimeout(100);
    }
    const { openCount } = await requests.jsonValue();
    assert.ok(openCount <= 3, `${openCount} requests are open`);
  }, (page, pageUrl) => page.clock.install().then(() => openFundedPage(page, pageUrl)));

  testWithLatency("a debit whose response is lost counts once, and is still known after a reload", async (page, payee) => {
    await page.route(submitRequests, (route) => route.fetch().then(() => route.abort()).catch(() => {}));
    await sendPayment(page, payee.address, "6000");
    await waitForText(page, "result", /^On its way/);
    await reviewPayment(page, payee.address, "3000");
    await page.locator("#review[open]").waitFor();
    await page.route(isGatewayUrl, (route) => route.abort());
    await page.reload();
    await waitForText(page, "payments", /6,000\.00 EUR\s+On its way/);
  });
});

testWithLatency("a payment that is made late in a stall is valid for 10 minutes from its confirmation", async (page, payee) => {
  signalValidators("SIGSTOP");
  try {
    await waitForText(page, "proof", "payments are delayed");
    await page.reload();
    await page.locator("#send:enabled").waitFor();
    const startedAt = Date.now();
    const stored = await page.evaluateHandle(() => {
      const [setItem, stored] = [Storage.prototype.setItem, { validUntil: 0 }];
      Storage.prototype.setItem = function (name, value) {
        stored.validUntil ||= name.includes("/intents/") ? JSON.parse(value).terms.validUntil : 0;
        setItem.call(this, name, value);
      };
      return stored;
    });
    await sendPayment(page, payee.address, "1");
    const validityMs = (await stored.jsonValue()).validUntil - startedAt;
    assert.ok(validityMs >= 10 * 60_000, `the payment is valid for ${validityMs} ms`);
  } finally {
    signalValidators("SIGCONT");
  }
});

testWithLatency("a stall is reported under a clock that is 6 s ahead", async (page) => {
  await waitForText(page, "clock", "seconds ahead");
  signalValidators("SIGSTOP");
  try {
    await waitForText(page, "proof", "payments are delayed");
  } finally {
    signalValidators("SIGCONT");
  }
}, (page, pageUrl) => page.clock.setSystemTime(Date.now() + 6000).then(() => openFundedPage(page, pageUrl)));
