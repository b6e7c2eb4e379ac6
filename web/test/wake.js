// Usage: node wake.js PAGE_URL. Prints the page's first verdict, and the time from navigation until then.

import { runInBrowser } from "./browser.js";

await runInBrowser(async (page) => {
  await page.goto(process.argv[2]);
  await page.click("#create");
  const verdict = `${await page.locator("#proof:not([data-state=''])[data-state]").textContent()} ${await page.textContent("#proof-details")}`;
  const timing = await page.evaluate(() => performance.getEntriesByName("balance")[0]?.toJSON());
  console.log(JSON.stringify({ verdict, catchUpMs: timing?.duration, totalMs: timing?.startTime + timing?.duration }));
});
