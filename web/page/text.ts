// The sentences of the wallet page. Nothing here performs I/O.

import { NaloraError } from "../src/types.js";
import type { Intent } from "./intents.js";
import type { Progress } from "./payer.js";

/** Text with the value of its element's data-state, which selects the color. */
export interface Message {
  text: string;
  state?: "pending" | "verified" | "failed";
}

/** The state of a payment: one word, and the sentences that say whether the amount and the fee have left the account. */
export interface PaymentState extends Message {
  label: string;
}

export type AmountFormatter = (minorUnits: bigint) => string;

const refusalExplanations: Record<string, string> = {
  fee_above_limit: "The fee has risen above the one that you accepted. Unless it falls again, the payment expires and costs nothing.",
  cannot_pay_fee: "Your balance no longer covers the fee. Unless money arrives, the payment expires and costs nothing.",
  frozen: "The union has frozen this account. Unless it is unfrozen, the payment expires and costs nothing.",
  daily_limit: "This key has reached its daily limit, which renews at 00:00 UTC. Unless it does first, the payment expires and costs nothing.",
  wrong_key: "This wallet's key no longer controls the account.",
};

const rejectionExplanations: Record<string, string> = {
  insufficient_funds: "The balance did not cover it.",
  daily_limit: "It would have exceeded the daily limit of this key.",
  authorization_limit: "This account has too many open holds and subscriptions.",
  channel_full: "The recipient's part of the network has too many payments waiting.",
};

export function formatError(error: unknown): string {
  return error instanceof Error ? error.message : String(error);
}

/** Says in plain words why a read failed. formatError has the details. */
export function explainReadError(error: unknown): string {
  const code = error instanceof NaloraError ? error.code : undefined;
  if (code === "conflict") {
    return "The network has signed two different histories, so this wallet has stopped. Contact the network's operator.";
  }
  if (!navigator.onLine) {
    return "You are offline.";
  }
  if (code === "other_branch") {
    return "The network's history does not continue the one that this wallet has verified.";
  }
  if (code === "key_refused") {
    return "The network refuses this wallet's key. If the key was replaced on another device, use the new one.";
  }
  return code === "unconfirmed" ? "Too few independent servers confirm the network's state." : "The network gives no valid answer.";
}

export function formatTime(time: Date): string {
  return time.toLocaleString(undefined, { dateStyle: "medium", timeStyle: "short" });
}

export function formatClockWarning(offsetMs: number): string {
  const units = [["day", 86_400_000], ["hour", 3_600_000], ["minute", 60_000], ["second", 1000]] as const;
  const [unit, unitMs] = units.find(([, unitMs]) => Math.abs(offsetMs) >= 1.5 * unitMs) ?? units[3];
  const offset = Math.round(Math.abs(offsetMs) / unitMs).toLocaleString("en", { style: "unit", unit, unitDisplay: "long" });
  return `This device's clock is ${offset} ${offsetMs > 0 ? "ahead" : "behind"}. You can still pay. Set the clock to be told of delays correctly.`;
}

export function shortenAddress(address: string): string {
  return `${address.slice(0, 10)}…${address.slice(-5)}`;
}

export function describeIntent(intent: Intent): string {
  return intent.description ?? "a payment from an earlier version of this page";
}

export function describeFee(fee: bigint, formatAmount: AmountFormatter): string {
  return fee === 0n ? "No fee was charged." : `The fee of ${formatAmount(fee)} was charged.`;
}

export function describeRejection(reason = "", feeSentence: string): PaymentState {
  const explanation = rejectionExplanations[reason] ?? `The network's reason is “${reason.replaceAll("_", " ")}”.`;
  return { label: "Rejected", text: `${explanation} The amount was not paid. ${feeSentence}`, state: "failed" };
}

export function describeIntentState({ outcome }: Intent, progress: Progress, formatAmount: AmountFormatter): PaymentState {
  if (outcome === undefined) {
    if (progress.isDebited) {
      return { label: "On its way", text: "The money has left your account and will reach the recipient. You need not do anything.", state: "pending" };
    }
    if (progress.isKeyRefused) {
      const text = "The network refuses this wallet's key, so this page cannot tell whether it was paid. Check the account with its new key before you send it again.";
      return { label: "Unknown", text, state: "failed" };
    }
    const delay = navigator.onLine ? (progress.hasFailed ? "The network has not confirmed it yet." : "") : "You are offline.";
    const explanation = refusalExplanations[progress.refusalCode ?? ""] ?? delay;
    return { label: "Sending", text: `${explanation} It may still be paid, so do not send it again. This page keeps trying.`.trim(), state: "pending" };
  }
  const feeSentence = describeFee(BigInt(outcome.fee), formatAmount);
  switch (outcome.status) {
    case "settled":
      return { label: "Paid", text: `The recipient has the money. ${feeSentence}`, state: "verified" };
    case "rejected":
      return describeRejection(outcome.reason, feeSentence);
    default:
      return { label: outcome.status === "expired" ? "Expired" : "Cancelled", text: `The amount was not paid. ${feeSentence}`, state: "failed" };
  }
}
