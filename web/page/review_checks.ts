// The checks of a reviewed payment that need the network. The review opens without them, and they delay only its confirmation.

import type { RecipientStatus, Wallet } from "../src/index.js";
import type { AccountState } from "./account.js";
import { findNewestEntry } from "./history.js";

/** After this time the payer can confirm without the results, and is told so. */
const checkTimeoutMs = 3000;

const recipientWarnings: Record<RecipientStatus, string> = {
  ready: "",
  missing: "This address has never received money. Make sure that it is the right one.",
  stalled: "The recipient's part of the network is not confirming payments now. The money would leave your account at once, and arrive later.",
  unchecked: "The page could not check whether this address has an account.",
};

export class ReviewChecks {
  isRunning = navigator.onLine;
  /** The time of an equal payment among the entries that the page does not show. */
  paidAt?: Date;
  #recipientStatus: RecipientStatus = "unchecked";
  #isHistoryUnchecked: boolean;

  /** A reference names an invoice or a request, so only a payment with one is searched for in the older history. */
  constructor(wallet: Wallet, account: AccountState, payment: { recipient: string; amount: bigint; reference: string }, onChange: () => void) {
    const { recipient, amount, reference } = payment;
    const entryCount = account.verified?.balance.entryCount ?? 0;
    const lastSequence = account.entries[0]?.sequence === entryCount ? entryCount - account.entries.length : entryCount;
    this.#isHistoryUnchecked = reference !== "" && lastSequence > 0;
    const checkHistory = async () => {
      const entry = await findNewestEntry(wallet, lastSequence, (entry) =>
        entry.kind === "debit" && entry.counterparty === recipient && entry.amount === amount && entry.reference === reference);
      [this.paidAt, this.#isHistoryUnchecked] = [entry?.time, false];
    };
    const checks = [wallet.checkRecipient(recipient).then((status) => (this.#recipientStatus = status)), ...(this.#isHistoryUnchecked ? [checkHistory()] : [])];
    const finish = () => {
      this.isRunning = false;
      onChange();
    };
    void Promise.allSettled(checks.map((check) => check.then(onChange))).then(finish);
    setTimeout(finish, checkTimeoutMs);
  }

  listWarnings(): string[] {
    const historyWarning = this.#isHistoryUnchecked ? "The page could not check whether you have made this payment before." : "";
    return this.isRunning ? [] : [recipientWarnings[this.#recipientStatus], historyWarning];
  }
}
