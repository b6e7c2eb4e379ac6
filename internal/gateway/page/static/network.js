// Starts the live network page, and renders its summary.

import { renderChart } from "./chart.js";
import { createElement, formatLatency, formatNumber, getElement, updateChildren } from "./format.js";
import { computeFigures, findMaxFigure, getState, needsMembers, sumFigures } from "./health.js";
import { explainState, getStateClass, renderShard } from "./shard.js";
import { NO_RESPONSE, expireStatus, fetchJson, pollGateway, waitForNextPoll } from "./status.js";

/** @import { Gateway, Manifest } from "./status.js" */
/** @import { ShardSummary } from "./shard.js" */

const RENDER_INTERVAL_MS = 500;
/** The most severe comes first. */
const STATES = /** @type {const} */ (["stalled", "unreachable", "at risk", "unknown", "certifying"]);

/** @type {(state: string, text: string) => void} */
function renderHeadline(state, text) {
  getElement("#summary").className = getStateClass(state);
  updateChildren(getElement("#summary"), text);
}

/** @param {Gateway[]} gateways */
function renderOfflineHeadline(gateways) {
  const respondedAtMs = Math.max(...gateways.map(({ respondedAt }) => respondedAt?.getTime() ?? 0));
  const since = respondedAtMs > 0 ? ` since ${new Date(respondedAtMs).toLocaleTimeString()}` : "";
  renderHeadline("unknown", `No gateway has responded${since}, so the network's state is unknown. Check this device's connection. Retrying…`);
}

/** @param {ShardSummary[]} summaries */
function renderStateCounts(summaries) {
  const counts = STATES.map((state) => ({ state, count: summaries.filter((summary) => summary.state === state).length }));
  const present = counts.filter(({ count }) => count > 0);
  renderHeadline(present[0]?.state ?? "unknown", `Shards: ${present.map(({ state, count }) => `${count} ${state}`).join(", ")}`);
}

/** @param {ShardSummary} summary */
function createFinding(summary) {
  const link = createElement("a", "", `Shard ${summary.shard} is ${summary.state}.`);
  link.setAttribute("href", `#shard-${summary.shard}`);
  return createElement("li", getStateClass(summary.state), link, ` ${explainState(summary)}`);
}

/** @param {Gateway[][]} gatewaysByShard */
function renderPage(gatewaysByShard) {
  if (document.hidden) return; // A hidden tab does not poll, so its charts would repeat stale values.
  gatewaysByShard.flat().forEach(expireStatus);
  const isOffline = gatewaysByShard.flat().every(({ failure }) => failure === NO_RESPONSE);
  /** @type {ShardSummary[]} */
  const summaries = gatewaysByShard.map((gateways, shard) => ({
    shard,
    gateways,
    state: isOffline ? "unknown" : getState(gateways),
    figures: computeFigures(shard, gatewaysByShard),
  }));
  if (isOffline) renderOfflineHeadline(gatewaysByShard.flat());
  else if (gatewaysByShard.flat().every(({ status, failure }) => !status && !failure)) renderHeadline("unknown", "Updating…");
  else renderStateCounts(summaries);
  const findings = STATES.flatMap((state) => summaries.filter((summary) => summary.state === state && explainState(summary)));
  updateChildren(getElement("#findings"), ...findings.map(createFinding));
  const listFigures = (/** @type {keyof ShardSummary["figures"]} */ name) => summaries.map(({ figures }) => figures[name]);
  renderChart("throughput", "Transactions/s", sumFigures(listFigures("throughput")), formatNumber);
  renderChart("latency", "Highest latency p99", findMaxFigure(listFigures("latency")), formatLatency, { omitsZero: true });
  renderChart("waiting", "Payments waiting", sumFigures(listFigures("waiting")), formatNumber);
  renderChart("backlog", "Awaiting credit", sumFigures(listFigures("backlog")), formatNumber);
  summaries.forEach(renderShard);
}

/**
 * Gateways are polled independently, so that an unresponsive one delays no other.
 * @type {(gateway: Gateway, shardGateways: Gateway[], networkId: string) => Promise<never>}
 */
async function followGateway(gateway, shardGateways, networkId) {
  for (;;) {
    await pollGateway(gateway, networkId, needsMembers(gateway, shardGateways));
    await waitForNextPoll();
  }
}

/** @returns {Promise<Manifest>} */
async function loadManifest() {
  for (;;) {
    try {
      return await fetchJson("page/manifest.json");
    } catch (error) {
      renderHeadline("unknown", `The list of gateways could not be loaded: ${/** @type {Error} */ (error).message}. Retrying…`);
      await waitForNextPoll();
    }
  }
}

const manifest = await loadManifest();
getElement("#network-name").textContent = manifest.name;
const normalizeUrl = (/** @type {string} */ url) => url.replace(/\/$/, "") || location.origin;
const gatewaysByShard = manifest.shards.map(({ shard, urls }) => [...new Set(urls.map(normalizeUrl))].map((url) => ({ shard, url })));
for (const gateways of gatewaysByShard) {
  for (const gateway of gateways) void followGateway(gateway, gateways, manifest.networkId);
}
setInterval(() => renderPage(gatewaysByShard), RENDER_INTERVAL_MS);
document.addEventListener("visibilitychange", () => renderPage(gatewaysByShard));
