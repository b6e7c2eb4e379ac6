// Renders the live network page. Gateways are not trusted, so their values reach the document only as text.

import { countBacklog, getBlockAgeSeconds, getState, pollShard } from "./status.js";

/** @typedef {import("./status.js").Status} Status */

const POLL_INTERVAL_MS = 1000;
const CHART_WIDTH = 120;
const CHART_HEIGHT = 30;
const NO_VALUE = "–";

/** @type {Map<number, Status | undefined>} */
const statuses = new Map();
/** @type {Record<"throughput" | "latency" | "backlog", number[]>} */
const samples = { throughput: [], latency: [], backlog: [] };

/** @param {string} id */
function getElement(id) {
  const element = document.getElementById(id);
  if (!element) throw new Error(`the page has no element with the id ${id}`);
  return element;
}

/** @param {number | string} [value] */
function formatCount(value = 0) {
  return Math.round(Number(value)).toLocaleString("en-US");
}

/**
 * Keeps a decimal of a low rate, so that the rows add up to the total.
 * @param {number} [rate]
 */
function formatRate(rate = 0) {
  return rate.toLocaleString("en-US", { maximumFractionDigits: rate < 10 ? 1 : 0 });
}

/** @param {number} seconds */
function formatDuration(seconds) {
  if (seconds < 100) return `${seconds.toFixed(1)} s`;
  return seconds < 6000 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

/**
 * @param {string} tag
 * @param {string} className
 * @param {...(Node | string)} children
 */
function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/** @param {Status} status */
function createStakeCell(status) {
  const percentage = (100 * Number(status.onlineStake ?? 0)) / Number(status.totalStake);
  const fill = createElement("span", "");
  fill.style.width = `${Math.min(100, percentage)}%`;
  return createElement("td", "text", createElement("span", "stake-bar", fill), `${percentage.toFixed(1)}%`);
}

/** @param {Status} status */
function listFigures(status) {
  const remainingSeconds = (Number(status.epochEndsAtUs) - Number(status.nowUs)) / 1e6;
  return [
    `${formatDuration(getBlockAgeSeconds(status))} ago`,
    formatCount(status.header.height),
    formatCount(status.header.epoch),
    remainingSeconds > 0 ? formatDuration(remainingSeconds) : "due",
    formatRate(status.transactionsPerSecond),
    status.latencyP50Ms ? `${formatCount(status.latencyP50Ms)} / ${formatCount(status.latencyP99Ms)}` : NO_VALUE,
  ];
}

/** @param {[number, Status | undefined]} entry */
function createRow([shard, status]) {
  const figures = status ? listFigures(status) : Array(6).fill(NO_VALUE);
  return createElement(
    "tr",
    getState(status),
    createElement("td", "", String(shard)),
    createElement("td", "text state", getState(status)),
    status ? createStakeCell(status) : createElement("td", "text", NO_VALUE),
    ...[...figures, formatCount(countBacklog(shard, statuses))].map((text) => createElement("td", "", text)),
  );
}

/**
 * @param {keyof typeof samples} name
 * @param {number} value
 * @param {(value: number) => string} formatValue
 */
function renderTile(name, value, formatValue) {
  const series = (samples[name] = [...samples[name].slice(-CHART_WIDTH), value]);
  const scale = CHART_HEIGHT / Math.max(1, ...series);
  const points = series.map((sample, index) => `${CHART_WIDTH + 1 - series.length + index},${CHART_HEIGHT - sample * scale}`);
  getElement(`${name}-value`).textContent = formatValue(value);
  getElement(`${name}-chart`).setAttribute("points", points.join(" "));
}

function renderSummary() {
  /** @param {ReturnType<typeof getState>} state */
  const listShards = (state) => [...statuses.keys()].filter((shard) => getState(statuses.get(shard)) === state);
  const failedStates = /** @type {const} */ (["stalled", "unreachable"]).filter((state) => listShards(state).length > 0);
  const summary = getElement("summary");
  summary.className = failedStates[0] ?? "certifying";
  summary.textContent = [
    `${listShards("certifying").length} of ${statuses.size} shards certifying`,
    ...failedStates.map((state) => `${state}: shard ${listShards(state).join(", ")}`),
  ].join("; ");
}

function renderPage() {
  const reachable = [...statuses.values()].filter((status) => status !== undefined);
  renderSummary();
  renderTile("throughput", reachable.reduce((sum, status) => sum + (status.transactionsPerSecond ?? 0), 0), formatRate);
  renderTile("latency", Math.max(0, ...reachable.map((status) => status.latencyP99Ms ?? 0)), (value) => (value > 0 ? formatCount(value) : NO_VALUE));
  renderTile("backlog", [...statuses.keys()].reduce((sum, shard) => sum + countBacklog(shard, statuses), 0), formatCount);
  getElement("shards").replaceChildren(...[...statuses].map(createRow));
}

/**
 * Resolves after the first poll. Shards are polled independently, so that an unreachable one delays no other.
 * @param {import("./status.js").ShardSources} sources
 * @param {string} networkId
 */
async function followShard(sources, networkId) {
  statuses.set(sources.shard, await pollShard(sources, networkId));
  setTimeout(() => followShard(sources, networkId), POLL_INTERVAL_MS - (Date.now() % POLL_INTERVAL_MS));
}

/** @type {import("./status.js").Manifest} */
const manifest = await (await fetch("page/manifest.json")).json();
getElement("network-name").textContent = manifest.name;
for (const { shard } of manifest.shards) statuses.set(shard, undefined);
await Promise.all(manifest.shards.map((sources) => followShard(sources, manifest.networkId)));
renderPage();
setInterval(renderPage, POLL_INTERVAL_MS);
