// Polls gateways. Protobuf JSON omits zero values and writes 64-bit integers as strings.

/** @typedef {{ name: string, networkId: string, shards: { shard: number, urls: string[] }[] }} Manifest */
/** @typedef {{ peerShard?: number, outboxSize?: string, acknowledged?: string, inboxSize?: string }} Channel */
/** @typedef {{ code: string, severity: string, message: string }} Condition */
/** @typedef {{ name: string, stake: string, state: string, conditions?: Condition[], release?: string, protocolVersion?: string }} Member */
/**
 * @typedef {object} Upgrade
 * @property {string} [release]
 * @property {string} [supportedVersion]
 * @property {string} [activeVersion]
 * @property {string} [targetVersion]
 * @property {string} [supportingStake]
 * @property {string} [announcedStake]
 * @property {string} [waitsFor]
 */
/**
 * The fields of nalora.v1.GetStatusResponse that the page shows.
 * @typedef {object} Status
 * @property {string} networkId
 * @property {string} [instanceId]
 * @property {{ shard?: number, epoch?: string, height?: string, timeUs: string }} header
 * @property {string} nowUs
 * @property {string} epochEndsAtUs
 * @property {string} totalStake
 * @property {string} [onlineStake]
 * @property {number} [transactionsPerSecond]
 * @property {number} [latencyP50Ms]
 * @property {number} [latencyP99Ms]
 * @property {string} [poolSize]
 * @property {Channel[]} [channels]
 * @property {Condition[]} [conditions]
 * @property {Member[]} [members]
 * @property {Upgrade} [upgrade]
 */
/**
 * A gateway has neither status nor failure until its first request ends, and after expireStatus.
 * @typedef {object} Gateway
 * @property {number} shard
 * @property {string} url
 * @property {Status} [status] The response to the last request.
 * @property {string} [failure] Why the last request failed.
 * @property {Channel[]} [channels] Those of the last successful request. Their counters never decrease.
 * @property {Date} [respondedAt] When a request last succeeded.
 */

const POLL_INTERVAL_MS = 2000;
export const NO_RESPONSE = "no response";
const REQUEST_TIMEOUT_MS = 4000;
const MAX_STATUS_AGE_MS = POLL_INTERVAL_MS + REQUEST_TIMEOUT_MS + 500;
const STATUS_PATH = "/nalora.v1.GatewayService/GetStatus?connect=v1&encoding=json&message=";

/** A hidden tab sends no requests. */
export async function waitForNextPoll() {
  await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS - (Date.now() % POLL_INTERVAL_MS)));
  if (document.hidden) await new Promise((resolve) => document.addEventListener("visibilitychange", resolve, { once: true }));
}

/**
 * Forgets a response that polling would have replaced, as after the tab was hidden or the device slept.
 * @param {Gateway} gateway
 */
export function expireStatus(gateway) {
  if (Math.abs(Date.now() - (gateway.respondedAt?.getTime() ?? 0)) > MAX_STATUS_AGE_MS) gateway.status = undefined;
}

/** @param {string} url */
export async function fetchJson(url) {
  const response = await fetch(url, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) }).catch(() => undefined);
  if (!response) throw new Error(NO_RESPONSE);
  const body = await response.json().catch(() => undefined);
  if (!response.ok || !body) throw new Error(body?.message ?? `invalid response with HTTP status ${response.status}`);
  return body;
}

/**
 * Checks what would otherwise make the page fail for all shards.
 * @param {Status} status
 */
function isWellFormed({ totalStake, onlineStake = "0", channels = [], conditions = [], members = [] }) {
  const isStake = (/** @type {string} */ stake) => /^\d{1,20}$/.test(stake);
  const isObjectList = (/** @type {unknown} */ list) => Array.isArray(list) && list.every((element) => element instanceof Object);
  return (
    [totalStake, onlineStake].every(isStake) &&
    [channels, conditions, members].every(isObjectList) &&
    members.every((member) => isStake(member.stake) && isObjectList(member.conditions ?? []))
  );
}

/**
 * @param {Gateway} gateway
 * @param {string} networkId
 * @param {boolean} includeMembers
 */
export async function pollGateway(gateway, networkId, includeMembers) {
  try {
    /** @type {Status} */
    const status = await fetchJson(gateway.url + STATUS_PATH + encodeURIComponent(JSON.stringify({ includeMembers })));
    if (status.networkId !== networkId || (status.header.shard ?? 0) !== gateway.shard) throw new Error("it follows another network or shard");
    if (!isWellFormed(status)) throw new Error("malformed status");
    Object.assign(gateway, { status, failure: undefined, channels: status.channels, respondedAt: new Date() });
  } catch (error) {
    Object.assign(gateway, { status: undefined, failure: /** @type {Error} */ (error).message });
  }
}
