// Parses what the payer types, and formats what the wallet page shows. Nothing here performs I/O.

import type { Tariff } from "./index.js";
import type { Progress } from "./page_payer.js";
import type { Intent } from "./page_store.js";

const maxReferenceBytes = 64;

/** Text with the value of its element's data-state, which selects the color. */
export interface Message {
  text: string;
  state?: "pending" | "verified" | "failed";
}

export function formatError(error: unknown): string {
  return error instanceof Error ? error.message : String(error);
}

/** tariff is undefined until the first one is verified. */
export function formatAmount(tariff: Tariff | undefined, minorUnits: bigint): string {
  const text = tariff?.formatAmount(minorUnits) ?? `${minorUnits} minor units`;
  return text.replace(/^\d+/, (digits) => BigInt(digits).toLocaleString("en-US"));
}

/** Returns the minor units of text, which is in the currency if the network names one. */
export function parseAmount({ currency }: Tariff, text: string): bigint {
  const decimals = currency?.decimals ?? 0;
  // With three or more decimals, a comma could also separate thousands.
  const [, whole, fraction = ""] = (decimals < 3 ? /^(\d+)(?:[.,](\d+))?$/ : /^(\d+)(?:\.(\d+))?$/).exec(text.trim()) ?? [];
  if (whole === undefined || fraction.length > decimals) {
    const expected = decimals === 0 ? "a whole number" : `a number with at most ${decimals} decimals`;
    throw new Error(`The amount must be ${expected}, without separators for thousands`);
  }
  return BigInt(whole + fraction.padEnd(decimals, "0"));
}

export function validateReference(reference: string): void {
  const byteCount = new TextEncoder().encode(reference).length;
  if (byteCount > maxReferenceBytes) {
    const explanation = byteCount === reference.length ? "" : ". Accented letters and other scripts take several bytes each";
    throw new Error(`The reference has ${byteCount} bytes, and at most ${maxReferenceBytes} fit${explanation}`);
  }
}

export function describeIntent(intent: Intent): string {
  return intent.description ?? "a payment from an earlier version of this page";
}

/** Says whether the amount and the fee of intent have left the account. */
export function formatIntentState(intent: Intent, progress: Progress, tariff: Tariff | undefined): Message {
  const { outcome } = intent;
  const subject = `(${describeIntent(intent)})`;
  if (outcome === undefined) {
    if (progress.isDebited) {
      return { text: `Debited ${subject}. The money has left your account, and waits for the recipient's shard.`, state: "pending" };
    }
    const failure = progress.failure === undefined ? "" : ` The last attempt ended with: ${progress.failure}`;
    return { text: `Sending ${subject}. This page repeats it until it has a result, so do not send it again.${failure}`, state: "pending" };
  }
  const fee = BigInt(outcome.fee) === 0n ? "No fee was charged." : `The fee of ${formatAmount(tariff, BigInt(outcome.fee))} was charged.`;
  switch (outcome.status) {
    case "settled":
      return { text: `Payment settled ${subject}. ${fee}`, state: "verified" };
    case "rejected":
      return { text: `Payment rejected ${subject}: ${outcome.reason?.replaceAll("_", " ")}. The amount was not paid. ${fee}`, state: "failed" };
    case "expired":
      return { text: `Payment expired ${subject}. The amount was not paid. ${fee}`, state: "failed" };
    default:
      return { text: `Payment cancelled ${subject}. The amount was not paid. ${fee}`, state: "failed" };
  }
}
