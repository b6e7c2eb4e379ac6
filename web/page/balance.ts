// Renders the balance, and says how current it is.

import { NaloraError } from "../src/types.js";
import type { AccountState, Snapshot } from "./account.js";
import { findElement, showText } from "./dom.js";
import { explainReadError, formatClockWarning, formatError, formatTime } from "./text.js";

/** A balance that was verified longer ago is not shown as current, although its refresh has not failed yet. */
const maxCurrentAgeMs = 15_000;

function showDetails(text: string): void {
  showText("proof-details", text);
  findElement("details").hidden = text === "";
}

/** Shows that no current balance is verified. error is undefined while the first attempt runs. */
export function renderUnverified(snapshot: Snapshot | undefined, activity: string, error?: unknown): void {
  const hasFailed = error !== undefined || !navigator.onLine;
  const lastVerified = snapshot === undefined ? (hasFailed ? "Not verified. " : "") : `Last verified on ${formatTime(snapshot.time)}. `;
  showText("balance", snapshot?.balanceText ?? "–", "pending");
  showText("proof", lastVerified + (hasFailed ? `${explainReadError(error)} This page keeps trying.` : activity), hasFailed ? "failed" : undefined);
  showDetails(error === undefined ? "" : formatError(error));
}

export function renderBalance({ verified, snapshot, error, formatAmount }: AccountState): void {
  findElement("other-branch").hidden = !(error instanceof NaloraError && error.code === "other_branch");
  if (verified === undefined || error !== undefined || !navigator.onLine || performance.now() - verified.verifiedAt > maxCurrentAgeMs) {
    return renderUnverified(snapshot, "Checking with the network…", error);
  }
  const { amount, isStale, time, epoch, height, exists, clockOffsetMs } = verified.balance;
  if (!isStale) {
    showText("proof", "Verified just now", "verified");
  } else if (verified.isStalled) {
    showText("proof", `Verified as of ${formatTime(time)}. The network has confirmed nothing since then, so payments are delayed.`, "pending");
  } else {
    showText("proof", `Verified as of ${formatTime(time)}.`, "pending");
  }
  showText("balance", formatAmount(amount));
  showText("clock", clockOffsetMs === undefined ? "" : formatClockWarning(clockOffsetMs), "pending");
  showDetails(`The validators' signatures prove ${exists ? "this balance" : "that the address has no account yet"} at epoch ${epoch}, height ${height}.`);
}
