// Reviews and pays a `nalora:` link. The ledger pays one link once, so the page stores nothing about it.

import { NaloraError, type Wallet } from "../src/index.js";
import type { AccountState } from "./account.js";
import { findElement, showText } from "./dom.js";
import { describeFee, describeRejection, formatError, formatTime } from "./text.js";

const confirmDelayMs = 600;

/** Returns the link in text, which can be a URL that has it as its fragment. */
export function findSignedLink(text: string): string | undefined {
  return /(?:^|#)(nalora:\S*)$/i.exec(text.trim())?.[1];
}

/** Identifies the last opening of the dialog, so that a late result does not appear under another one. */
let lastOpening: object | undefined;

export async function openSignedRequest(wallet: Wallet, account: AccountState, link: string): Promise<void> {
  const [dialog, confirm] = [findElement<HTMLDialogElement>("signed"), findElement<HTMLButtonElement>("signed-confirm")];
  const opening = (lastOpening = {});
  const showStatus = (text: string, state: "pending" | "verified" | "failed") => lastOpening === opening && showText("signed-status", text, state);
  const offerPayment = (label: string, pay: () => Promise<void>) => {
    if (lastOpening === opening) {
      [confirm.textContent, confirm.hidden, confirm.disabled] = [label, false, true];
      setTimeout(() => lastOpening === opening && (confirm.disabled = false), confirmDelayMs);
      confirm.onclick = () => {
        confirm.hidden = true;
        void pay();
      };
    }
  };
  confirm.hidden = true;
  ["signed-payee", "signed-terms"].forEach((id) => showText(id, ""));
  showStatus("Checking the request…", "pending");
  findElement("signed-close").onclick = () => dialog.close();
  dialog.showModal();
  try {
    const { formatAmount } = account;
    const { payee, amount, reference, expiresAt } = await wallet.parseRequest(link);
    const [state, { fee }, recipient] = await Promise.all([wallet.getRequestState(link), wallet.getTariff(), wallet.checkRecipient(payee)]);
    if (lastOpening !== opening) {
      return;
    }
    showText("signed-payee", payee);
    showText("signed-terms", `${formatAmount(amount)} plus a fee of ${formatAmount(fee)}, until ${formatTime(expiresAt)}. Reference: “${reference}”.`);
    const payRequest = async (acceptsUnverifiedSigner: boolean): Promise<void> => {
      showStatus("Sending…", "pending");
      try {
        const result = await wallet.payRequest(link, { maxFee: fee, acceptsUnverifiedSigner });
        const feeSentence = describeFee(result.fee, formatAmount);
        if (result.status === "settled" || result.status === "debited") {
          showStatus(`Paid. ${result.status === "debited" ? "It is on its way. " : ""}${feeSentence}`, "verified");
        } else if (result.status === "rejected" || result.status === "expired") {
          showStatus(`Not paid. ${result.status === "expired" ? "The request has expired." : describeRejection(result.reason, feeSentence).text}`, "failed");
        } else {
          showStatus("The network has not confirmed it, and it may still be paid. Trying again never pays twice.", "pending");
          offerPayment("Try again", () => payRequest(acceptsUnverifiedSigner));
        }
      } catch (error) {
        const isUnverified = error instanceof NaloraError && error.code === "unverified_signer";
        showStatus(isUnverified ? "Not sent. This address has not provably signed the request. Pay only if you know the address." : formatError(error), "failed");
        offerPayment(isUnverified ? "Pay anyway" : "Try again", () => payRequest(acceptsUnverifiedSigner || isUnverified));
      }
    };
    if (state !== "open" || payee === wallet.address) {
      showStatus({ paid: "This request is already paid.", expired: "This request has expired.", open: "This is your own request." }[state], state === "paid" ? "verified" : "failed");
    } else if (amount + fee > (account.verified?.balance.amount ?? 0n) - account.sumReservedAmounts()) {
      showStatus("Your balance does not cover this payment and its fee.", "failed");
    } else {
      const warnings = { ready: "", missing: "This address has never received money. ", stalled: "The payment would arrive late. ", unchecked: "The recipient could not be checked. " };
      showStatus(`${warnings[recipient]}A payment cannot be taken back.`, "pending");
      offerPayment(`Pay ${formatAmount(amount + fee)}`, () => payRequest(false));
    }
  } catch (error) {
    showStatus(`Nothing was sent. ${formatError(error)}`, "failed");
  }
}
