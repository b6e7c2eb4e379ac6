// Usage: node paste_link.js PAGE_URL. Types the amount 100, pastes a payment link without an amount, and prints the form's amount.

import { openFundedPage, readAddress, runInBrowser, waitForText } from "./browser.js";

const pageUrl = process.argv[2];
const network = await (await fetch(`${pageUrl}network.json`)).json();

await runInBrowser(async (page) => {
  await openFundedPage(page, pageUrl);
  await page.fill("#amount", "100");
  await page.fill("#recipient", `${pageUrl}#${new URLSearchParams({ to: await readAddress(page), network: network.id })}`);
  await waitForText(page, "result", "A payment link filled this form");
  console.log(await page.inputValue("#amount"));
});
