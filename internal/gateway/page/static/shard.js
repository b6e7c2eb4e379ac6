// Renders the card of one shard.

import { createElement, formatDuration, formatFigure, formatLatency, formatNumber, getElement, getOrCreateCard, updateChildren } from "./format.js";
import { computeSpareStake, getBlockAgeSeconds, listCriticalMembers, selectStatus } from "./health.js";
import { describeRelease, explainUpgrade, listGatewayReleases } from "./upgrade.js";

/** @import { Gateway, Member, Status } from "./status.js" */
/** @import { State, computeFigures } from "./health.js" */
/** @typedef {{ shard: number, state: State, gateways: Gateway[], figures: ReturnType<typeof computeFigures> }} ShardSummary */

const MAX_LISTED_NAMES = 3;

/** @param {string} state */
export function getStateClass(state) {
  return state.replace(" ", "-");
}

/** @param {Member} member */
function describeMemberState({ state, conditions = [] }) {
  return [String(state).replace("_", " "), ...conditions.map(({ message }) => message)].join(": ");
}

/** @param {Status | undefined} status */
function listMembersByStake(status) {
  return [...(status?.members ?? [])].sort((first, second) => Number(second.stake) - Number(first.stake));
}

/** @param {Member[]} members */
function formatNames(members) {
  const names = members.slice(0, MAX_LISTED_NAMES).map(({ name }) => name);
  return names.join(", ") + (members.length > names.length ? ` and ${members.length - names.length} more` : "");
}

/**
 * Returns why a shard is at risk, stalled or unreachable, and otherwise "".
 * @param {ShardSummary} summary
 */
export function explainState({ state, gateways }) {
  const status = selectStatus(gateways);
  if (state === "certifying" || state === "unknown") return "";
  if (!status) return gateways.some((gateway) => gateway.status) ? "Its gateways do not receive its blocks." : "None of its gateways returns its status.";
  const spareStake = computeSpareStake(status);
  const absence = `It lacks ${formatNames(listMembersByStake(status).filter((member) => member.state !== "voting"))}`;
  if (spareStake < 0n) return `${absence}, and needs ${formatNumber(-spareStake)} more voting stake.`;
  if (state === "stalled") return "A quorum reports that it can vote, but no block follows.";
  const critical = listCriticalMembers(status);
  return `${absence}, and stalls if it also loses ${critical.length > 1 ? `any one of ${critical.length} others` : formatNames(critical)}.`;
}

/** @type {(status: Status | undefined, gateways: Gateway[]) => string[]} */
function listFaults(status, gateways) {
  const members = listMembersByStake(status).filter((member) => member.state !== "voting" || member.conditions);
  const gatewayFaults = gateways.flatMap(({ url, status, failure }) => {
    const conditions = (status?.conditions ?? []).filter(({ severity }) => severity !== "stall");
    const causes = failure ? [failure] : conditions.map(({ message }) => message);
    return causes.map((cause) => `Gateway ${url.replace(/^https?:\/\//, "")}: ${cause}`);
  });
  return [...members.map((member) => `${member.name} (stake ${formatNumber(BigInt(member.stake))}) is ${describeMemberState(member)}`), ...gatewayFaults];
}

/** @param {Status} status */
function createStakeBar(status) {
  const percentage = (100 * Number(status.onlineStake ?? 0)) / Number(status.totalStake);
  const fill = createElement("span", "");
  fill.style.width = `${Math.min(100, percentage)}%`;
  return [createElement("span", "stake-bar", fill), `${percentage.toFixed(1)}% of stake voting`];
}

/** @type {(status: Status | undefined, figures: ShardSummary["figures"]) => Record<string, string>} */
function formatFigures(status, figures) {
  return {
    "Last block": status ? `${formatDuration(getBlockAgeSeconds(status))} ago` : "unknown",
    "Payments waiting": formatFigure(figures.waiting),
    "Awaiting credit": formatFigure(figures.backlog),
    "Transactions/s": formatFigure(figures.throughput),
    "Latency p50": formatFigure(figures.medianLatency, formatLatency),
    "Latency p99": formatFigure(figures.latency, formatLatency),
  };
}

/** @param {Status} status */
function describeEpoch(status) {
  const remainingSeconds = (Number(status.epochEndsAtUs) - Number(status.nowUs)) / 1e6;
  const end = remainingSeconds > 0 ? `ends in ${formatDuration(remainingSeconds)}` : "is due to end";
  const version = status.upgrade ? ` Protocol version ${status.upgrade.activeVersion}.` : "";
  return `Height ${formatNumber(Number(status.header.height ?? 0))}. Epoch ${status.header.epoch ?? 0} ${end}.${version}`;
}

/** @param {Member} member */
function createMemberRow(member) {
  const cells = [member.name, formatNumber(BigInt(member.stake)), describeMemberState(member), describeRelease(member.protocolVersion, member.release)];
  return createElement("tr", member.state === "voting" ? "" : "failed", ...cells.map((text) => createElement("td", "", text)));
}

/** @param {ShardSummary} summary */
export function renderShard(summary) {
  const { shard, state, gateways, figures } = summary;
  const status = selectStatus(gateways);
  const members = listMembersByStake(status);
  const votingCount = members.filter((member) => member.state === "voting").length;
  const card = getOrCreateCard("#shards", `shard-${shard}`);
  card.className = getStateClass(state);
  const childrenBySelector = {
    h2: [`Shard ${shard}`],
    ".state": [state],
    ".stake": status ? createStakeBar(status) : [],
    ".explanation": [gateways.length > 0 ? explainState(summary) : "This gateway's network file lists no gateway of this shard."],
    ".upgrade": [explainUpgrade(status)],
    ".releases": listGatewayReleases(gateways).map((text) => createElement("li", "", text)),
    ".faults": state === "unknown" ? [] : listFaults(status, gateways).map((text) => createElement("li", "", text)),
    dl: Object.entries(formatFigures(status, figures)).map(([label, text]) =>
      createElement("div", "", createElement("dt", "", label), createElement("dd", "", text)),
    ),
    summary: [members.length > 0 ? `Committee: ${votingCount} of ${members.length} voting` : "Committee: unknown"],
    ".epoch": status ? [describeEpoch(status)] : [],
    tbody: members.map(createMemberRow),
  };
  for (const [selector, children] of Object.entries(childrenBySelector)) updateChildren(getElement(selector, card), ...children);
}
