// Usage: node clock.js PAGE_URL. The network has two shards, no currency and a fee of 10.

import { sendPayment, waitForText } from "./browser.js";
import { testWithLatency } from "./latency.js";

const hourMs = 3_600_000;

for (const [offsetHours, direction] of /** @type {const} */ ([[48, "ahead of"], [-48, "behind"]])) {
  testWithLatency(`a wallet whose clock is 2 days ${direction} the network's warns and pays, also after the clock is set`, async (page, payee) => {
    await waitForText(page, "clock", new RegExp(`clock is 4[78]h.* ${direction} `));
    await sendPayment(page, payee.address, "1");
    await waitForText(page, "result", "Payment settled (1 minor unit");
    await page.clock.setSystemTime(Date.now() - offsetHours * hourMs);
    await sendPayment(page, payee.address, "2");
    await waitForText(page, "result", "Payment settled (2 minor units");
    await waitForText(page, "balance", "999,977 minor units");
    await page.clock.setSystemTime(Date.now());
    await page.locator("#clock:empty").waitFor({ state: "attached" });
    await waitForText(page, "proof", /^Verified at/);
  }, (page) => page.clock.setSystemTime(Date.now() + offsetHours * hourMs));
}
