// Describes which releases a shard's nodes run, and what the activation of a protocol version waits for.

/** @import { Gateway, Status } from "./status.js" */

/** @type {(version: string | undefined, release: string | undefined) => string} */
export function describeRelease(version, release) {
  return version ? `${version} (${release})` : "unknown";
}

/** @param {Gateway[]} gateways */
export function listGatewayReleases(gateways) {
  return gateways.map(({ url, status }) => `Gateway ${url.replace(/^https?:\/\//, "")}: version ${describeRelease(status?.upgrade?.supportedVersion, status?.upgrade?.release)}`);
}

/**
 * Returns "" unless an upgrade is under way.
 * @param {Status | undefined} status
 */
export function explainUpgrade(status) {
  const { activeVersion, targetVersion, supportingStake, announcedStake, waitsFor } = status?.upgrade ?? {};
  // It rounds down, so that too little stake never shows as 90%.
  const formatShare = (stake = "0") => `${(Math.floor((1000 * Number(stake)) / Number(status?.totalStake)) / 10).toFixed(1)}%`;
  switch (waitsFor) {
    case "resolution":
      return `The members support a version above ${activeVersion}, which waits for the union's resolution.`;
    case "members":
      return `Version ${targetVersion} waits for members: ${formatShare(supportingStake)} of the stake supports it, and it needs 90%.`;
    case "gateways":
      return `Version ${targetVersion} waits for gateways: two thirds, and an off-site one, must support it.`;
    case "announcements":
      return `Version ${targetVersion} waits for the announcements near the end of the epoch: it has ${formatShare(announcedStake)} of the stake, and needs 90%.`;
    case "boundary":
      return `Version ${targetVersion} activates when this epoch ends.`;
    default:
      return "";
  }
}
