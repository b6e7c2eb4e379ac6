// Checks that the HTML file in the first argument needs no horizontal scrolling on a phone, a tablet or a desktop.

import assert from "node:assert/strict";
import { pathToFileURL } from "node:url";
import { runInBrowser } from "./browser.js";

await runInBrowser(async (page) => {
  await page.goto(pathToFileURL(process.argv[2]).href);
  for (const width of [320, 390, 820, 1280]) {
    await page.setViewportSize({ width, height: 800 });
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), width);
  }
});
