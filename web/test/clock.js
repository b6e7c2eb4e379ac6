// Usage: node clock.js PAGE_URL. The network has two shards, no currency and a fee of 10.

import { fundingRow, openFundedPage, sendPayment, waitForRows, waitForText } from "./browser.js";
import { testWithLatency } from "./latency.js";

const hourMs = 3_600_000;

for (const [offsetHours, direction] of /** @type {const} */ ([[48, "ahead"], [-48, "behind"]])) {
  testWithLatency(`a wallet whose clock is 2 days ${direction} warns and pays, also after the clock is set`, async (page, payee) => {
    await waitForText(page, "clock", `clock is 2 days ${direction}.`);
    await sendPayment(page, payee.address, "1");
    await waitForText(page, "result", "Paid: 1 minor unit");
    await page.clock.setSystemTime(Date.now() - offsetHours * hourMs);
    await sendPayment(page, payee.address, "2");
    await waitForText(page, "result", "Paid: 2 minor units");
    await waitForText(page, "balance", "999,977 minor units");
    await waitForRows(page, [/−2 minor units.*Paid/, /−1 minor unit.*Paid/, fundingRow]);
    await page.clock.setSystemTime(Date.now());
    await page.locator("#clock:empty").waitFor({ state: "attached" });
    await waitForText(page, "proof", "Verified just now");
  }, (page, pageUrl) => page.clock.setSystemTime(Date.now() + offsetHours * hourMs).then(() => openFundedPage(page, pageUrl)));
}
