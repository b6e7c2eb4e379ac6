// Mock gateways and assertions for the network page.

import assert from "node:assert/strict";
import { join } from "node:path";
import { phoneViewport, waitForText } from "./browser.js";

/** @typedef {import("playwright-core").Page} Page */

export const viewports = [phoneViewport, { width: 1440, height: 900 }];
export const stallCondition = { code: "quorum_lost", severity: "stall", message: "no quorum" };
export const cutOffCondition = { code: "cut_off", severity: "unready", message: "no member reports" };
/** Decades away from the viewer's clock, on which the page must not rely. */
const nowMicroseconds = 100e6;
const unevenStakes = [20, 15, 7, 6, 5, 5, 4, 4, 3, 3, 3, 3, 2, 2, 2, 2, 2, 2, 2, 2, 2, 1, 1, 1, 1];

/** @type {(shard: number, stakes: number[]) => { name: string, stake: string, state: string }[]} */
export function createMembers(shard, stakes) {
  return stakes.map((stake, index) => ({ name: `validator-${shard}-${index}`, stake: String(stake * 1000), state: "voting" }));
}

/**
 * Returns 16 healthy shards of 25 members and 2 gateways, which the caller may change. The first gateway also serves the page.
 * @param {Page} page
 * @param {string} pageUrl
 */
export async function mockShards(page, pageUrl) {
  const { networkId } = await (await fetch(`${pageUrl}/page/manifest.json`)).json();
  const shards = Array.from({ length: 16 }, (_, shard) => ({
    members: createMembers(shard, unevenStakes),
    gateways: [0, 1].map(() => ({ connection: "up", height: 1234, blockAgeSeconds: 0.2, status: {} })),
  }));
  await page.route(/GetStatus/, async (route) => {
    const url = new URL(route.request().url());
    const [shard = 0, index = 0] = url.pathname.match(/gateway-(\d+)-(\d+)/)?.slice(1).map(Number) ?? [];
    const { members, gateways } = shards[shard];
    const { connection, height, blockAgeSeconds, status } = gateways[index];
    if (connection === "hung") return;
    if (connection === "refused") return route.abort();
    if (connection === "slow") await new Promise((resolve) => setTimeout(resolve, 2500));
    const sumStake = (/** @type {typeof members} */ summed) => String(summed.reduce((sum, { stake }) => sum + Number(stake), 0));
    const json = {
      networkId,
      instanceId: `${shard}-${index}`,
      header: { shard: shard || undefined, epoch: "7", height: String(height), timeUs: String(nowMicroseconds - blockAgeSeconds * 1e6) },
      nowUs: String(nowMicroseconds),
      epochEndsAtUs: String(nowMicroseconds + 7200e6),
      totalStake: sumStake(members),
      onlineStake: sumStake(members.filter(({ state }) => state === "voting")),
      members: JSON.parse(url.searchParams.get("message") ?? "").includeMembers ? members : undefined,
      ...status,
    };
    return route.fulfill({ json });
  });
  return shards;
}

/** @type {(page: Page, shard: number, expected: Record<string, string>) => Promise<void>} */
export async function waitForFigures(page, shard, expected) {
  for (const [label, pattern] of Object.entries(expected)) {
    await waitForText(page, `shard-${shard} dt:text-is("${label}") + dd`, new RegExp(`^${pattern}$`));
  }
}

/** Also saves a screenshot if SCREENSHOT_DIRECTORY is set. @type {(page: Page, name: string) => Promise<void>} */
export async function assertFitsViewport(page, name) {
  const width = page.viewportSize()?.width;
  const directory = process.env["SCREENSHOT_DIRECTORY"];
  if (directory) await page.screenshot({ path: join(directory, `${name}-${width}.png`), fullPage: true });
  const overflowing = await page.$$eval("html, article", (elements) => elements.filter((element) => element.scrollWidth > element.clientWidth).length);
  assert.equal(overflowing, 0, `elements overflow at a width of ${width}`);
}
