// Refunds a received payment. Its ID counts the earlier refunds, so a repetition after an unknown result pays at most once.

import type { Entry, Wallet } from "../src/index.js";
import type { AccountState } from "./account.js";
import { findElement, findInput, handleSubmit, showText } from "./dom.js";
import { InputError, formatInput, parseAmount } from "./input.js";
import { describeFee, describeRejection, formatError } from "./text.js";

/** Returns what the entries that the page has read refund of credit. They include every entry that is newer than credit. */
export function sumRefunds(credit: Entry, entries: Entry[]): bigint {
  const prefix = `refund ${credit.id.slice(0, 16)} `;
  const refunds = entries.filter(({ kind, counterparty, reference }) => kind === "debit" && counterparty === credit.counterparty && reference.startsWith(prefix));
  return refunds.reduce((sum, { amount }) => sum + amount, 0n);
}

/** Identifies the last opening of the dialog, so that a late result does not appear under another one. */
let lastOpening: object | undefined;

export async function openRefundDialog(wallet: Wallet, account: AccountState, credit: Entry): Promise<void> {
  const [dialog, controls] = [findElement<HTMLDialogElement>("refund"), findElement<HTMLFieldSetElement>("refund-controls")];
  const opening = (lastOpening = {});
  const showStatus: typeof showText = (...parameters) => lastOpening === opening && showText(...parameters);
  const { formatAmount } = account;
  controls.disabled = true;
  findInput("refund-amount").value = "";
  showText("refund-recipient", credit.counterparty);
  showText("refund-terms", "");
  showText("refund-status", "Checking the earlier refunds…", "pending");
  findElement("refund-close").onclick = () => dialog.close();
  dialog.showModal();
  const loaded = await Promise.all([wallet.getRefundTotals(credit.id), wallet.getTariff()]).catch((error) => {
    showStatus("refund-status", `The earlier refunds could not be checked. ${formatError(error)}`, "failed");
  });
  if (loaded === undefined || lastOpening !== opening) {
    return;
  }
  const [{ refunded, refundable, count }, { fee, currency }] = loaded;
  showText("refund-terms", `${formatAmount(refunded)} of ${formatAmount(credit.amount)} is refunded. A refund costs a fee of ${formatAmount(fee)}.`);
  showText("refund-status", "");
  findInput("refund-amount").value = formatInput(refundable, currency, navigator.language);
  controls.disabled = refundable === 0n;
  const payRefund = async () => {
    const amount = parseAmount(findInput("refund-amount").value, currency, navigator.language);
    const available = (account.verified?.balance.amount ?? 0n) - account.sumReservedAmounts();
    if (amount > refundable || amount + fee > available) {
      throw new InputError(amount > refundable ? `At most ${formatAmount(refundable)} remains to be refunded.` : "Your balance does not cover this refund and its fee.");
    }
    controls.disabled = true;
    showText("refund-terms", "");
    showText("refund-status", "Sending…", "pending");
    const result = await wallet.refund({ originalId: credit.id, id: `page-${count + 1}`, amount, maxFee: fee });
    const feeSentence = describeFee(result.fee, formatAmount);
    if (result.status === "settled" || result.status === "debited") {
      showStatus("refund-status", `Refunded ${formatAmount(amount)}. ${result.status === "debited" ? "It is on its way. " : ""}${feeSentence}`, "verified");
    } else if (result.status === "rejected") {
      showStatus("refund-status", `Rejected. ${describeRejection(result.reason, feeSentence).text}`, "failed");
    } else {
      showStatus("refund-status", "The network has not confirmed it, and it may still be paid. Open this refund again to see how much is refunded.", "pending");
    }
  };
  handleSubmit("refund-form", () => payRefund().catch((error) => showStatus("refund-status", `Not sent. ${formatError(error)}`, "failed")));
}
