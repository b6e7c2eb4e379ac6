// Reads and combines the status of shards. Protobuf JSON omits zero values and writes 64-bit integers as strings.

/** @typedef {{ shard: number, urls: string[] }} ShardSources */
/** @typedef {{ name: string, networkId: string, shards: ShardSources[] }} Manifest */
/** @typedef {{ peerShard?: number, outboxSize?: string, acknowledged?: string, inboxSize?: string }} Channel */
/**
 * The fields of nalora.v1.GetStatusResponse that the page shows.
 * @typedef {object} Status
 * @property {string} networkId
 * @property {{ shard?: number, epoch?: string, height?: string, timeUs: string }} header
 * @property {string} nowUs
 * @property {string} epochEndsAtUs
 * @property {string} totalStake
 * @property {string} [onlineStake]
 * @property {number} [transactionsPerSecond]
 * @property {number} [latencyP50Ms]
 * @property {number} [latencyP99Ms]
 * @property {Channel[]} [channels]
 * @property {{ code: string, severity: string }[]} [conditions]
 */

const STATUS_PATH = "/nalora.v1.GatewayService/GetStatus?connect=v1&encoding=json&message=%7B%7D";
const REQUEST_TIMEOUT_MS = 2000;
/** A shard with a quorum certifies within this time. */
const STALL_SECONDS = 3;

/** @param {Status} status */
export function getBlockAgeSeconds(status) {
  return Math.max(0, Number(status.nowUs) - Number(status.header.timeUs)) / 1e6;
}

/**
 * @param {Status} status
 * @param {string} severity
 */
function hasCondition(status, severity) {
  return status.conditions?.some((condition) => condition.severity === severity) ?? false;
}

/**
 * @param {Status | undefined} status
 * @returns {"certifying" | "stalled" | "unreachable"}
 */
export function getState(status) {
  if (!status) return "unreachable";
  return hasCondition(status, "stall") || getBlockAgeSeconds(status) > STALL_SECONDS ? "stalled" : "certifying";
}

/**
 * Returns undefined if the gateway fails, is cut off or far behind, or follows another network or shard.
 * @param {string} url
 * @param {string} networkId
 * @param {number} shard
 * @returns {Promise<Status | undefined>}
 */
async function fetchStatus(url, networkId, shard) {
  try {
    const response = await fetch(url.replace(/\/$/, "") + STATUS_PATH, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    /** @type {Status} */
    const status = await response.json();
    return status.networkId === networkId && (status.header.shard ?? 0) === shard && !hasCondition(status, "unready") ? status : undefined;
  } catch {
    return undefined;
  }
}

/**
 * Asks the first gateway of a shard. If that one fails or is stale, asks all, and moves the best to the front.
 * @param {ShardSources} sources
 * @param {string} networkId
 */
export async function pollShard({ shard, urls }, networkId) {
  const [firstUrl = "", ...otherUrls] = urls;
  let best = await fetchStatus(firstUrl, networkId, shard);
  if (getState(best) === "certifying") return best;
  for (const [url, status] of await Promise.all(otherUrls.map(async (url) => /** @type {const} */ ([url, await fetchStatus(url, networkId, shard)])))) {
    if (status && (!best || Number(status.header.height) > Number(best.header.height))) {
      best = status;
      urls.unshift(...urls.splice(urls.indexOf(url), 1));
    }
  }
  return best;
}

/**
 * Counts the entries that other shards have sent to a destination and that it has not credited.
 * @param {number} destination
 * @param {Map<number, Status | undefined>} statuses
 */
export function countBacklog(destination, statuses) {
  /** @type {(shard: number, peer: number) => Channel | undefined} */
  const findChannel = (shard, peer) => statuses.get(shard)?.channels?.find((channel) => (channel.peerShard ?? 0) === peer);
  let backlog = 0;
  for (const source of statuses.keys()) {
    const outbound = findChannel(source, destination);
    const creditedCount = Math.max(Number(outbound?.acknowledged ?? 0), Number(findChannel(destination, source)?.inboxSize ?? 0));
    backlog += Math.max(0, Number(outbound?.outboxSize ?? 0) - creditedCount);
  }
  return backlog;
}
