// Usage: node network_page.js PAGE_URL UNLISTED_PAGE_URL. Both are network pages of 16 shards, and the second lists no gateways.

import assert from "node:assert/strict";
import { test } from "node:test";
import { runInBrowser, setTabHidden, waitForText } from "./browser.js";
import { assertFitsViewport, createMembers, cutOffCondition, mockShards, stallCondition, viewports, waitForFigures } from "./network_mock.js";

const [pageUrl, unlistedPageUrl] = process.argv.slice(2);
const allCertifying = /^Shards: 16 certifying$/;

/** @type {(name: string, runTest: (page: import("playwright-core").Page, shards: Awaited<ReturnType<typeof mockShards>>) => Promise<void>) => void} */
function testInViewports(name, runTest) {
  void test(name, async () => {
    await Promise.all(viewports.map((viewport) => runInBrowser(async (page) => runTest(page, await mockShards(page, pageUrl)), { viewport })));
  });
}

testInViewports("the page names the failed members and the missing stake", async (page, shards) => {
  shards[1].members = createMembers(1, [25, 25, 25, 25]);
  await page.goto(pageUrl);
  await waitForText(page, "summary", allCertifying);
  await page.click("#shard-14 summary");

  for (const member of [shards[1].members[3], shards[2].members[24], shards[14].members[0]]) member.state = "unreachable";
  shards[2].members[24].name = "<img/src=x>".padEnd(128, "x");
  await waitForText(page, "summary", "Shards: 2 at risk, 14 certifying");
  await waitForText(page, "shard-1.at-risk .faults", "validator-1-3 (stake 25,000) is unreachable");
  await waitForText(page, "shard-2.certifying .faults", "<img/src=x>xxx");
  await waitForText(page, "findings", "Shard 14 is at risk. It lacks validator-14-0, and stalls if it also loses validator-14-1.");
  await waitForText(page, "network-name", "<img src=x>");

  Object.assign(shards[14].members[1], { state: "not_voting", conditions: [{ message: "the key is missing" }] });
  await waitForText(page, "findings li:first-child", "Shard 14 is stalled. It lacks validator-14-0, validator-14-1, and needs 1,667 more voting stake");
  await waitForText(page, "shard-14 .faults", /validator-14-0 \(stake 20,000\) is unreachable.*14-1 \(stake 15,000\) is not voting: the key is missing/);
  await waitForText(page, "shard-14 details", /23 of 25 voting\s+Height 1,234. Epoch 7 ends in 2.0 h/);
  assert.equal(await page.locator("#shard-14 tbody tr:visible").count(), 25, "the committee stays open across refreshes");
  await assertFitsViewport(page, "members");
});

testInViewports("a faulty gateway is told apart from a faulty shard", async (page, shards) => {
  Object.assign(shards[1].gateways[0], { height: 10, blockAgeSeconds: 60 });
  shards[2].gateways[0].connection = "hung";
  shards[3].gateways[0].status = { onlineStake: "70000" };
  shards[4].gateways[0].status = { members: [null] };
  for (const index of [0, 1]) {
    shards[5].gateways[index].connection = "slow";
    shards[6].gateways[index].status = { header: { shard: 9 } };
    shards[7].gateways[index].status = { conditions: [cutOffCondition], poolSize: "4" };
    Object.assign(shards[8].gateways[index], { blockAgeSeconds: -3600, status: { conditions: [stallCondition] } });
    shards[9].gateways[index].blockAgeSeconds = 17;
  }
  await page.goto(pageUrl);
  await waitForText(page, "shard-2.certifying .faults", "gateway-2-0: no response");
  await waitForText(page, "summary", "Shards: 2 stalled, 2 unreachable, 12 certifying");
  await waitForText(page, "shard-4.certifying .faults", "malformed status");
  await waitForText(page, "shard-6.unreachable .faults", "it follows another network or shard");
  await waitForText(page, "shard-7.unreachable .faults", "no member reports");
  await waitForFigures(page, 7, { "Payments waiting": "4 to 8", "Last block": "unknown" });
  await waitForText(page, "shard-8.stalled", "no block follows");
  await waitForText(page, "shard-9.stalled", "17.0 s ago");
  await waitForFigures(page, 2, { "Payments waiting": "0" });
  await assertFitsViewport(page, "gateways");
});

testInViewports("a tab that returns shows no old status as current", async (page, shards) => {
  await page.goto(pageUrl);
  await waitForText(page, "summary", allCertifying);
  await setTabHidden(page, true);
  await page.waitForTimeout(10_000);
  for (const gateway of shards.flatMap(({ gateways }) => gateways)) gateway.connection = "hung";
  await setTabHidden(page, false);
  assert.equal(await page.textContent("#summary"), "Updating…");
  assert.equal(await page.textContent('#shard-0 dt:text-is("Last block") + dd'), "unknown");
});

testInViewports("figures cover each gateway once, and an unknown one is not 0", async (page, shards) => {
  const channels = [{ peerShard: 1, outboxSize: "9000", acknowledged: "400" }];
  shards[0].gateways[0].status = { channels, transactionsPerSecond: 1560, poolSize: "30" };
  shards[0].gateways[1].status = { channels, transactionsPerSecond: 1560, poolSize: "12", latencyP50Ms: 80, latencyP99Ms: 140 };
  shards[1].gateways[0].status = { channels: [{ inboxSize: "500" }], conditions: [stallCondition] };
  shards[1].gateways[1].status = { poolSize: "700", conditions: [stallCondition] };
  await page.goto(pageUrl);
  await waitForFigures(page, 0, { "Payments waiting": "30 to 42", "Transactions/s": "1,560", "Latency p50": "80 ms", "Latency p99": "140 ms" });
  await waitForFigures(page, 1, { "Payments waiting": "700", "Awaiting credit": "8,500", "Latency p99": "no receipts" });
  await waitForText(page, "waiting .figure", /^730 to 742$/);
  await waitForText(page, "throughput .axis-limit", /^2,000$/);
  await waitForText(page, "latency .axis-limit", /^200 ms$/);

  for (const gateway of shards[0].gateways) gateway.connection = "refused";
  await waitForFigures(page, 0, { "Payments waiting": "unknown", "Transactions/s": "unknown", "Latency p99": "unknown" });
  await waitForFigures(page, 1, { "Awaiting credit": "≥ 8,500" });
  await waitForText(page, "backlog .figure", "≥ 8,500");
  await assertFitsViewport(page, "figures");
});

testInViewports("the page recovers from failed first requests", async (page) => {
  for (const file of ["health.js", "manifest.json"]) await page.route(`**/page/${file}`, (route) => route.abort(), { times: 1 });
  await page.goto(pageUrl);
  await waitForText(page, "summary", allCertifying);
});

testInViewports("shards without a listed gateway are unknown", async (page) => {
  await page.goto(unlistedPageUrl);
  await waitForText(page, "summary", "Shards: 15 unknown, 1 certifying");
  await waitForFigures(page, 0, { "Awaiting credit": "unknown" });
  await waitForFigures(page, 1, { "Payments waiting": "unknown" });
});

testInViewports("the page shows who runs which version, and what the activation waits for", async (page, shards) => {
  shards[1].members = createMembers(1, [25, 25, 25, 25]);
  shards[1].members.forEach((member, index) => Object.assign(member, { protocolVersion: index === 0 ? "5" : "6", release: "v0.0.0-20270110141927-0123456789ab+dirty" }));
  const upgrade = { release: "<b>v6</b>", supportedVersion: "6", activeVersion: "5", targetVersion: "6", supportingStake: "75000", waitsFor: "members" };
  for (const gateway of shards[1].gateways) gateway.status = { upgrade };
  await page.goto(pageUrl);
  await waitForText(page, "shard-1.certifying .upgrade", "Version 6 waits for members: 75.0% of the stake supports it");
  await page.locator("#shard-1 summary").click();
  await waitForText(page, "shard-1 tbody", "5 (v0.0.0");
  await waitForText(page, "shard-1 .releases", "gateway-1-1: version 6 (<b>v6</b>)");
  await assertFitsViewport(page, "versions");
});
