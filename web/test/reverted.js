// Usage: node reverted.js PAGE_URL PAGE_URL. The second page's history replaces the first one's, as after a restart ceremony.

import assert from "node:assert/strict";
import { Wallet } from "@nalora/light-client";
import { generateOptions, readAddress, runInBrowser, waitForText } from "./browser.js";

const [abandonedUrl, keptUrl] = process.argv.slice(2);
const reader = await Wallet.open(await generateOptions(keptUrl, 0));
while ((await reader.getBalance()).height < 100); // Each read appends a block, so the kept branch is the higher one.

await runInBrowser(async (page) => {
  await page.goto(abandonedUrl);
  await page.click("#create");
  await waitForText(page, "proof", "Verified just now");
  const address = await readAddress(page);
  await page.route(/GatewayService/, async (route) => {
    const url = Object.assign(new URL(route.request().url()), { port: new URL(keptUrl).port });
    await route.fetch({ url: String(url) }).then((response) => route.fulfill({ response })).catch(() => {});
  });
  await waitForText(page, "proof", "does not continue the one that this wallet has verified");
  await Promise.all([page.waitForEvent("load"), page.click("#reset-verification")]);
  await waitForText(page, "proof", "Verified just now");
  assert.equal(await readAddress(page), address);
});
