import { execFileSync } from "node:child_process";
import { chromium } from "playwright-core";

/**
 * Calls runTest with a page of a new headless Chromium. An uncaught exception in the page fails the test.
 * @param {(page: import("playwright-core").Page) => Promise<void>} runTest
 */
export async function runInBrowser(runTest) {
  const executablePath = process.env["CHROMIUM"] ?? execFileSync("sh", ["-c", "command -v chromium"], { encoding: "utf8" }).trim();
  const browser = await chromium.launch({ executablePath, args: ["--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"] });
  try {
    const page = await browser.newPage({ viewport: { width: 640, height: 760 } });
    const exception = new Promise((_, reject) => page.on("pageerror", reject));
    await Promise.race([runTest(page), exception]);
    if (process.env["SCREENSHOT"]) {
      await page.screenshot({ path: process.env["SCREENSHOT"] });
    }
  } finally {
    await browser.close();
  }
}
