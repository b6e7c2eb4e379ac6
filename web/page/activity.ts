// Renders the verified history and this browser's intents as one list, in which each payment has one row.

import type { Entry, Wallet } from "../src/index.js";
import type { AccountState } from "./account.js";
import { copyText, findElement, showMessage, showText } from "./dom.js";
import { type Intent, paymentValidityMs } from "./intents.js";
import type { Payer } from "./payer.js";
import { openRefundDialog, sumRefunds } from "./refund.js";
import { type AmountFormatter, type PaymentState, describeFee, describeIntent, describeIntentState, describeRejection, formatTime, shortenAddress } from "./text.js";

interface Row extends PaymentState {
  /** Identifies the row's element, which keeps its open state across renderings. */
  name: string;
  title: string;
  amount: string;
  reference?: string;
  time?: Date;
  counterparty?: string;
  transactionId?: string;
  /** Says how much of a credit is refunded. */
  note?: string;
  /** Present while a part of this credit can be refunded. */
  refundable?: Entry;
}

const operationLabels: Partial<Record<Entry["kind"], string>> = {
  fees: "Fees collected",
  release: "Stake returned",
  forfeit: "Stake forfeited",
  issued: "Money issued",
  redeemed: "Money redeemed",
  frozen: "Account frozen",
  unfrozen: "Account unfrozen",
  cancelled: "Payment cancelled",
  authorization_opened: "Authorization given",
  authorization_captured: "Taken from a hold",
  authorization_closed: "Authorization closed",
  void: "Unsent payments voided",
};

function convertEntry(entry: Entry, ownAddress: string, { formatAmount, entries }: AccountState): Row {
  const { kind, counterparty, amount, balanceChange, time } = entry;
  const feeSentence = describeFee(entry.fee, formatAmount);
  const common = { name: String(entry.sequence), time, transactionId: /[^0]/.test(entry.id) ? entry.id : undefined };
  const payment = { ...common, counterparty, reference: entry.reference, title: `To ${shortenAddress(counterparty)}` };
  if (kind === "credit") {
    const refunded = sumRefunds(entry, entries);
    return {
      ...payment, title: `From ${shortenAddress(counterparty)}`, label: "Received", amount: `+${formatAmount(amount)}`, text: "", state: "verified",
      note: refunded === 0n ? "" : `Refunded ${refunded < amount ? formatAmount(refunded) : "in full"}.`,
      refundable: refunded < amount && counterparty !== ownAddress ? entry : undefined,
    };
  }
  if (kind === "debit" && counterparty !== ownAddress) {
    return { ...payment, label: entry.isCapture ? "Collected" : "Sent", amount: `−${formatAmount(amount)}`, text: `The money has left your account. ${feeSentence}`, state: "verified" };
  }
  if (kind === "rejected" && counterparty !== ownAddress) {
    return { ...payment, ...describeRejection(entry.reason, feeSentence), amount: formatAmount(amount) };
  }
  if (kind === "unknown") {
    return { ...common, title: "Unknown entry", label: "Recorded", amount: "", text: "This wallet is too old to explain this entry. Your balance includes it. Update the wallet." };
  }
  const change = balanceChange < 0n ? `−${formatAmount(-balanceChange)}` : `+${formatAmount(balanceChange)}`;
  return { ...common, reference: entry.reference || undefined, title: operationLabels[kind] ?? "Account operation", label: kind === "rejected" ? "Rejected" : "Recorded", amount: change, text: feeSentence };
}

/** entry is the intent's own, if the page has read it. */
function convertIntent(intent: Intent, entry: Entry | undefined, state: PaymentState, formatAmount: AmountFormatter): Row {
  const common = { ...state, name: intent.name, time: entry?.time, transactionId: intent.outcome?.id || entry?.id };
  if (!("terms" in intent)) {
    return { ...common, title: describeIntent(intent), amount: "" };
  }
  const { recipient, amount, reference, validUntil } = intent.terms;
  return {
    ...common,
    title: `To ${shortenAddress(recipient)}`,
    amount: `${state.state === "failed" ? "" : "−"}${formatAmount(BigInt(amount))}`,
    time: entry?.time ?? new Date(validUntil - paymentValidityMs),
    counterparty: recipient,
    reference,
  };
}

/** Returns the pending payments, and then the rest of the period that the entries cover, each the newest first. */
function listRows(wallet: Wallet, account: AccountState, payer: Payer): Row[] {
  const unmatched = new Set(account.entries);
  const intentRows = payer.intents.map((intent) => {
    const entry = account.findEntry(intent);
    unmatched.delete(entry as Entry);
    const state = describeIntentState(intent, account.getProgress(intent), account.formatAmount);
    return convertIntent(intent, entry, state, account.formatAmount);
  });
  const getTime = (row: { time?: Date } | undefined) => row?.time?.getTime() ?? 0;
  const oldestTime = account.countOlderEntries() > 0 ? getTime(account.entries.at(-1)) : 0;
  const finished = [
    ...intentRows.filter((row) => row.state !== "pending" && getTime(row) >= oldestTime),
    ...[...unmatched].map((entry) => convertEntry(entry, wallet.address, account)),
  ];
  return [...intentRows.filter((row) => row.state === "pending"), ...finished.sort((first, second) => getTime(second) - getTime(first))];
}

function renderRow(element: HTMLElement, row: Row, openRefund: (credit: Entry) => void): void {
  const needsExplanation = row.state === "pending" || row.state === "failed";
  const fields = {
    title: row.title,
    amount: row.amount,
    label: row.label,
    time: row.time && formatTime(row.time),
    reference: row.reference,
    note: needsExplanation ? row.text : row.note,
    explanation: needsExplanation ? "" : row.text,
    counterparty: row.counterparty,
    transaction: row.transactionId,
  };
  for (const [name, text = ""] of Object.entries(fields)) {
    showMessage(element.querySelector(`.${name}`) as HTMLElement, { text, state: name === "label" ? row.state : undefined });
  }
  const [copyStatus, copy, refund] = [".copy-status", ".copy", ".refund"].map((selector) => element.querySelector(selector) as HTMLElement);
  const { counterparty, refundable } = row;
  [copy.hidden, refund.hidden] = [counterparty === undefined, refundable === undefined];
  copy.onclick = () => counterparty && copyText(counterparty, copyStatus, "The address is copied.");
  refund.onclick = () => refundable && openRefund(refundable);
  Object.assign(element.dataset, { name: row.name, label: row.label });
}

export function renderActivity(wallet: Wallet, account: AccountState, payer: Payer): void {
  const [list, rows] = [findElement("payments"), listRows(wallet, account, payer)];
  const elements = new Map([...list.querySelectorAll("li")].map((element) => [element.dataset["name"], element]));
  rows.forEach((row, index) => {
    const element = elements.get(row.name) ?? (findElement<HTMLTemplateElement>("payment-row").content.children[0].cloneNode(true) as HTMLElement);
    renderRow(element, row, (credit) => void openRefundDialog(wallet, account, credit));
    if (list.children[index] !== element) {
      list.insertBefore(element, list.children[index] ?? null);
    }
  });
  [...list.children].slice(rows.length).forEach((element) => element.remove());
  findElement("older").hidden = account.countOlderEntries() === 0;
  const entryCount = account.verified?.balance.entryCount;
  if (account.hasHistoryFailed) {
    showText("history-status", "Part of the history could not be loaded, so this list may be incomplete.", "pending");
  } else if (entryCount === undefined || entryCount > Math.max(account.entries[0]?.sequence ?? 0, account.expiredSequence)) {
    showText("history-status", rows.length === 0 ? "Loading…" : "");
  } else if (account.expiredSequence > 0) {
    showText("history-status", "The network no longer stores older payments.");
  } else {
    showText("history-status", rows.length === 0 ? "No payments yet. Those that you send and receive will appear here." : "");
  }
}
