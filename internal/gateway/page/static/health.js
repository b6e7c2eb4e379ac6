// Derives the state and the figures of shards from the responses of their gateways.

/** @import { Gateway, Status } from "./status.js" */
/** @typedef {"certifying" | "at risk" | "stalled" | "unreachable" | "unknown"} State */
/**
 * @typedef {object} Figure
 * @property {number} value
 * @property {number} [maxValue] The figure is between value and maxValue.
 * @property {boolean} isLowerBound It lacks the share of a gateway or shard.
 */

/** Gateways report a stall after the same time. */
const STALL_SECONDS = 4;

/** @param {Status} status */
export function getBlockAgeSeconds(status) {
  return Math.max(0, Number(status.nowUs) - Number(status.header.timeUs)) / 1e6;
}

/** @type {(status: Status, severity: string) => boolean} */
function hasCondition(status, severity) {
  return status.conditions?.some((condition) => condition.severity === severity) ?? false;
}

/**
 * Returns the voting stake minus the smallest quorum.
 * @param {Status} status
 */
export function computeSpareStake(status) {
  return BigInt(status.onlineStake ?? 0) - ((2n * BigInt(status.totalStake)) / 3n + 1n);
}

/** @param {Status} status */
function isStalled(status) {
  return hasCondition(status, "stall") || getBlockAgeSeconds(status) > STALL_SECONDS || computeSpareStake(status) < 0n;
}

/**
 * Returns the status that describes a shard best, or undefined if none of its gateways is ready.
 * @param {Gateway[]} gateways
 */
export function selectStatus(gateways) {
  const ready = gateways.flatMap(({ status }) => (status && !hasCondition(status, "unready") ? [status] : []));
  const current = ready.filter((status) => !isStalled(status));
  // A gateway that lacks a link to a member understates the voting stake.
  return (
    current.sort((first, second) => Number(second.onlineStake) - Number(first.onlineStake))[0] ??
    ready.sort((first, second) => Number(second.header.height) - Number(first.header.height))[0]
  );
}

/**
 * The members are most of a response, so a gateway is asked for them only if it is selected or reports a fault.
 * @type {(gateway: Gateway, shardGateways: Gateway[]) => boolean}
 */
export function needsMembers({ status }, shardGateways) {
  return !status || status.onlineStake !== status.totalStake || status === selectStatus(shardGateways);
}

/**
 * Returns the voting members without any one of which the shard has no quorum.
 * @param {Status} status
 */
export function listCriticalMembers(status) {
  return (status.members ?? []).filter((member) => member.state === "voting" && BigInt(member.stake) > computeSpareStake(status));
}

/** @type {(gateways: Gateway[]) => State} */
export function getState(gateways) {
  const status = selectStatus(gateways);
  if (!status) return gateways.length > 0 && gateways.every((gateway) => gateway.status ?? gateway.failure) ? "unreachable" : "unknown";
  if (isStalled(status)) return "stalled";
  return status.onlineStake !== status.totalStake && listCriticalMembers(status).length > 0 ? "at risk" : "certifying";
}

/** @type {(figures: Figure[]) => Figure} */
export function sumFigures(figures) {
  return {
    value: figures.reduce((sum, { value }) => sum + value, 0),
    maxValue: figures.reduce((sum, { value, maxValue = value }) => sum + maxValue, 0),
    isLowerBound: figures.some((figure) => figure.isLowerBound),
  };
}

/** @type {(figures: Figure[]) => Figure} */
export function findMaxFigure(figures) {
  return { value: Math.max(0, ...figures.map(({ value }) => value)), isLowerBound: sumFigures(figures).isLowerBound };
}

/**
 * Counts the entries that source has sent to destination and that destination has not credited.
 * @type {(source: number, destination: number, gatewaysByShard: Gateway[][]) => Figure}
 */
function countBacklog(source, destination, gatewaysByShard) {
  /** @type {(shard: number, peer: number, counter: "outboxSize" | "acknowledged" | "inboxSize") => number} */
  const readCounter = (shard, peer, counter) => {
    const channels = (gatewaysByShard[shard] ?? []).map((gateway) => gateway.channels?.find(({ peerShard = 0 }) => peerShard === peer));
    return Math.max(0, ...channels.map((channel) => Number(channel?.[counter] ?? 0)));
  };
  const creditedCount = Math.max(readCounter(source, destination, "acknowledged"), readCounter(destination, source, "inboxSize"));
  const value = Math.max(0, readCounter(source, destination, "outboxSize") - creditedCount);
  return { value, isLowerBound: !selectStatus(gatewaysByShard[source] ?? []) };
}

/**
 * @param {number} shard
 * @param {Gateway[][]} gatewaysByShard
 */
export function computeFigures(shard, gatewaysByShard) {
  const gateways = gatewaysByShard[shard] ?? [];
  const selected = selectStatus(gateways);
  // The gateway that serves the page is usually also listed under its public URL.
  const statusByInstance = new Map(gateways.map(({ url, status }) => [status?.instanceId ?? url, status]));
  // Clients leave a gateway that does not respond, so the others have the shard's figures.
  const responses = [...statusByInstance.values()].filter(Boolean);
  const statuses = responses.length > 0 ? responses : [undefined];
  /** @param {"poolSize" | "latencyP50Ms" | "latencyP99Ms"} field */
  const listFigures = (field) => statuses.map((status) => ({ value: Number(status?.[field] ?? 0), isLowerBound: !status }));
  const sources = [...gatewaysByShard.keys()].filter((source) => source !== shard);
  return {
    throughput: { value: Number(selected?.transactionsPerSecond ?? 0), isLowerBound: !selected },
    medianLatency: findMaxFigure(listFigures("latencyP50Ms")),
    latency: findMaxFigure(listFigures("latencyP99Ms")),
    // Clients repeat a delayed payment at other gateways, so the count is between the largest pool and the sum of all.
    waiting: { ...sumFigures(listFigures("poolSize")), ...findMaxFigure(listFigures("poolSize")) },
    backlog: sumFigures(sources.map((source) => countBacklog(source, shard, gatewaysByShard))),
  };
}
