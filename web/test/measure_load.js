// Usage: node measure_load.js PAGE_URL [BITS_PER_SECOND [ROUND_TRIP_MS]]. Prints the time from navigation to a verified balance.

import { runInBrowser, waitForText } from "./browser.js";
import { Link } from "./link.js";

const [pageUrl, bitsPerSecond = "1600000", roundTripMs = "150"] = process.argv.slice(2);
const link = Object.assign(new Link(), { bitsPerSecond: Number(bitsPerSecond), roundTripMs: Number(roundTripMs) });

await runInBrowser(async (page) => {
  const measureLoad = async () => {
    await waitForText(page, "proof", "Verified just now");
    const { startTime, duration } = await page.evaluate(() => performance.getEntriesByName("balance")[0].toJSON());
    const { downloadedBytes } = link;
    await page.evaluate(() => navigator.serviceWorker.ready);
    link.downloadedBytes = 0;
    return { totalMs: Math.round(startTime + duration), verificationMs: Math.round(duration), downloadedBytes };
  };
  page.setDefaultTimeout(120_000);
  await page.goto(pageUrl, { waitUntil: "commit" });
  await page.click("#create");
  const first = await measureLoad();
  await page.reload();
  console.log(JSON.stringify({ first, reload: await measureLoad() }));
}, { proxy: await link.start(), serviceWorkers: "allow" });
