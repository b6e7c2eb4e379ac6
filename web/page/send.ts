// The payment form: it turns the input into a review, and the confirmed review into a stored intent.

import type { Tariff, Wallet } from "../src/index.js";
import type { AccountState } from "./account.js";
import { findElement, findInput, handleSubmit, selectElement, showMessage, showText } from "./dom.js";
import { InputError, formatInput, normalizeAddress, parseAmount, parseLink, parseReference } from "./input.js";
import { type Intent, type IntentStore, paymentValidityMs } from "./intents.js";
import type { Payer } from "./payer.js";
import { ReviewChecks } from "./review_checks.js";
import { findSignedLink, openSignedRequest } from "./signed_request.js";
import { type Message, describeIntent, describeIntentState, formatError, formatTime, shortenAddress } from "./text.js";

/** The second tap of a double tap must not confirm a payment that nobody has read, or reach the form after a confirmation. */
const confirmDelayMs = 600;
const inputIds = ["recipient", "amount", "reference"];
/** The state of the history entry that lets the browser's Back button close the review. */
const reviewHistoryState = "review";

interface Review {
  key: string;
  recipient: string;
  amount: bigint;
  reference: string;
  fee: bigint;
  checks: ReviewChecks;
}

export interface SendServices {
  wallet: Wallet;
  account: AccountState;
  payer: Payer;
  store: IntentStore;
  networkId: string;
}

export class SendForm {
  readonly #services: SendServices;
  readonly #form = findElement<HTMLFormElement>("payment");
  readonly #dialog = findElement<HTMLDialogElement>("review");
  /** What stands above the form until it is edited: the name of the intent that it stored, or a message. */
  #result: string | Message = { text: "" };
  /** That of the dialog, while it is open. */
  #review?: Review;
  /** The review cannot be confirmed while it runs. */
  #delayTimer?: number;
  /** What the last payment link has put into each input. */
  #linkValues = new Map<string, string>();
  /** The names of the intents that this tab has seen pending. Their results stay until the next confirmation. */
  readonly #watchedNames = new Set<string>();

  constructor(services: SendServices) {
    this.#services = services;
    this.#form.oninput = () => this.#setResult({ text: "" });
    findInput("recipient").oninput = (event) => {
      if ((event as InputEvent).data?.length !== 1 && this.applyLink(findInput("recipient").value)) {
        event.stopPropagation();
      }
    };
    handleSubmit("payment", () => this.#openReview().catch((error) => this.#reportRefusal(error)));
    findElement("send-all").onclick = () => this.#fillWholeBalance();
    findElement("review-cancel").onclick = () => this.#dialog.close();
    addEventListener("popstate", () => this.#dialog.close());
    this.#loadDraft();
  }

  #buildDraftKey(): string {
    return `nalora/${this.#services.networkId}/draft/v1/${this.#services.wallet.address}`;
  }

  /** The draft lets the form survive a reload of its tab. */
  #loadDraft(): void {
    const { values = [], linkValues = [] } = JSON.parse(sessionStorage.getItem(this.#buildDraftKey()) ?? "{}");
    inputIds.forEach((id, index) => (findInput(id).value = values[index] ?? ""));
    this.#linkValues = new Map(linkValues);
  }

  #saveDraft(): void {
    sessionStorage.removeItem(this.#buildDraftKey()); // If the storage is full, no earlier draft remains.
    try {
      sessionStorage.setItem(this.#buildDraftKey(), JSON.stringify({ values: inputIds.map((id) => findInput(id).value), linkValues: [...this.#linkValues] }));
    } catch (error) {
      console.warn(error);
    }
  }

  /** Fills the form and returns true if text is a payment link. It needs a verified currency, and never pays. */
  applyLink(text: string): boolean {
    const signedLink = findSignedLink(text);
    if (signedLink !== undefined) {
      this.#dialog.close();
      findInput("recipient").value = "";
      void openSignedRequest(this.#services.wallet, this.#services.account, signedLink);
      return true;
    }
    try {
      const request = parseLink(text, this.#services.networkId);
      if (request === undefined) {
        return false;
      }
      this.#dialog.close();
      findInput("recipient").value = request.recipient;
      this.#applyLinkValue("amount", request.amount === undefined ? "" : formatInput(request.amount, this.#getTariff().currency, navigator.language));
      this.#applyLinkValue("reference", request.reference);
      this.#setResult({ text: "A payment link filled this form. Nothing is paid until you review and confirm it." });
    } catch (error) {
      this.#form.reset();
      this.#reportRefusal(error);
    }
    selectElement("payment");
    return true;
  }

  /** An empty value keeps what the payer has typed, but not what another link has filled in. */
  #applyLinkValue(inputId: string, value: string): void {
    const input = findInput(inputId);
    if (value !== "" || input.value === this.#linkValues.get(inputId)) {
      input.value = value;
    }
    this.#linkValues.set(inputId, value);
  }

  /** Starts to pay the intents that this or another tab has stored. */
  async syncIntents(): Promise<void> {
    try {
      await this.#services.payer.syncIntents();
    } catch (error) {
      const text = `The browser's storage failed: ${formatError(error)}. Reload the page to see the pending payments before you pay again.`;
      this.#setResult({ text, state: "failed" });
    }
  }

  #getTariff(): Tariff {
    const tariff = this.#services.account.verified?.tariff;
    if (tariff === undefined) {
      throw new InputError("The balance and the fee are not verified yet.");
    }
    return tariff;
  }

  #readAmount(): bigint {
    return parseAmount(findInput("amount").value, this.#getTariff().currency, navigator.language);
  }

  /** Returns the highest amount that the balance covers beside the fee and the pending payments. It refuses a higher amount. */
  #checkBalance(amount: bigint): bigint {
    const { verified, formatAmount } = this.#services.account;
    const [{ fee }, balance, reserved] = [this.#getTariff(), verified?.balance.amount ?? 0n, this.#services.account.sumReservedAmounts()];
    const maxAmount = balance - reserved - fee;
    if (amount > maxAmount) {
      const funds = `Your balance is ${formatAmount(balance)}${reserved === 0n ? "" : `, of which other payments need ${formatAmount(reserved)}`}`;
      const limit = maxAmount > 0n ? `you can send at most ${formatAmount(maxAmount)}` : "nothing is left to send";
      throw new InputError(`${funds}. After the fee of ${formatAmount(fee)}, ${limit}.`, "amount");
    }
    return maxAmount;
  }

  #fillWholeBalance(): void {
    try {
      findInput("amount").value = formatInput(this.#checkBalance(1n), this.#getTariff().currency, navigator.language);
      this.#setResult({ text: "" });
    } catch (error) {
      this.#setResult({ text: formatError(error), state: "failed" }); // "Not sent" would read as the result of the previous payment.
    }
  }

  async #readRecipient(): Promise<string> {
    const { wallet } = this.#services;
    const recipient = normalizeAddress(findInput("recipient").value);
    await wallet.validatePayment({ recipient, amount: 1n }).catch(() => {
      throw new InputError("The recipient is not an address of this network. Check it for a missing or mistyped character.", "recipient");
    });
    if (recipient === wallet.address) {
      throw new InputError("The recipient is your own address.", "recipient");
    }
    return recipient;
  }

  /** No step waits for a request, so the review opens at once on any link. */
  async #openReview(): Promise<void> {
    const { wallet, account: { formatAmount } } = this.#services;
    const [recipient, amount, reference] = [await this.#readRecipient(), this.#readAmount(), parseReference(findInput("reference").value)];
    this.#checkBalance(amount);
    const key = await wallet.generateKey();
    const checks = new ReviewChecks(wallet, this.#services.account, { recipient, amount, reference }, () => this.render());
    const review = { key, recipient, amount, reference, fee: this.#getTariff().fee, checks };
    showText("review-recipient", recipient);
    showText("review-amount", formatAmount(amount));
    showText("review-reference", reference || "None");
    showText("review-fee", formatAmount(review.fee));
    showText("review-total", formatAmount(amount + review.fee));
    findElement("confirm").textContent = `Pay ${formatAmount(amount + review.fee)}`;
    findElement("confirm").onclick = () => this.#confirmReview(review);
    this.#review = review;
    this.#delayConfirmation();
    this.#renderWarning(review);
    if (history.state !== reviewHistoryState) {
      history.pushState(reviewHistoryState, "");
    }
    this.#dialog.showModal();
  }

  #delayConfirmation(): void {
    clearTimeout(this.#delayTimer);
    this.#delayTimer = setTimeout(() => {
      this.#delayTimer = undefined;
      this.render();
    }, confirmDelayMs);
  }

  /** Another tab can pay while the review is open, so every rendering repeats this. */
  #renderWarning(review: Review): void {
    const isStalled = this.#services.account.verified?.isStalled;
    const delayWarning = isStalled || !navigator.onLine ? "Payments are delayed now. If this one expires before it is confirmed, it costs nothing." : "";
    const warning = [this.#warnOfRepeat(review), ...review.checks.listWarnings(), delayWarning].filter(Boolean).join(" ");
    if (warning !== "" && warning !== findElement("review-warning").textContent) {
      this.#delayConfirmation();
    }
    showText("review-warning", warning, "pending");
    showText("review-checks", review.checks.isRunning ? "Checking the recipient…" : "");
    findElement<HTMLButtonElement>("confirm").disabled = review.checks.isRunning || this.#delayTimer !== undefined;
  }

  /** Two equal payments are legitimate, so the payer is only told. */
  #warnOfRepeat({ recipient, amount, reference, checks }: Review): string {
    const { payer, account } = this.#services;
    const isEqual = (other: { amount: string | bigint; reference: string }, payee: string) =>
      payee === recipient && BigInt(other.amount) === amount && other.reference === reference;
    const intents = payer.intents.flatMap((intent) => ("terms" in intent && isEqual(intent.terms, intent.terms.recipient) ? [intent] : []));
    if (intents.some(({ outcome }) => outcome === undefined)) {
      return "The same payment is already being sent. This would be a second one.";
    }
    const settled = intents.find(({ outcome }) => outcome?.status === "settled"); // The history may not include it yet.
    const paidAt = account.entries.find((entry) => entry.kind === "debit" && isEqual(entry, entry.counterparty))?.time
      ?? (settled && new Date(settled.terms.validUntil - paymentValidityMs)) ?? checks.paidAt;
    return paidAt === undefined ? "" : `You made the same payment on ${formatTime(paidAt)}. This would be a second one.`;
  }

  /** Every step is synchronous, so the intent is queued before the tab can close. */
  #confirmReview({ key, recipient, amount, reference, fee }: Review): void {
    const { account, store } = this.#services;
    if (!this.#dialog.open) {
      return;
    }
    this.#dialog.close();
    findElement("wallet").style.pointerEvents = "none";
    setTimeout(() => (findElement("wallet").style.pointerEvents = ""), confirmDelayMs);
    try {
      if (this.#getTariff().fee !== fee) {
        throw new InputError(`The fee has changed to ${account.formatAmount(this.#getTariff().fee)}. Review the payment again.`);
      }
      if (account.hasSleptOffline()) {
        throw new InputError("This device has slept or its clock was set, so the payment could expire at once. Go online, and review it again.");
      }
      this.#checkBalance(amount);
      const terms = { key, recipient, amount: String(amount), reference, maxFee: String(fee), validUntil: account.estimateBlockTime() + paymentValidityMs };
      store.queueIntent(terms, `${account.formatAmount(amount)} to ${shortenAddress(recipient)}`);
    } catch (error) {
      return this.#reportRefusal(error instanceof InputError ? error : new Error(`The browser could not store the payment: ${formatError(error)}`));
    }
    this.#form.reset();
    this.#linkValues.clear();
    this.#watchedNames.clear();
    this.#setResult(key);
    findElement("result").scrollIntoView({ block: "nearest" });
    void this.syncIntents();
  }

  #reportRefusal(error: unknown): void {
    this.#setResult({ text: `Not sent, and nothing was charged. ${formatError(error)}`, state: "failed" });
    if (error instanceof InputError && error.inputId !== undefined) {
      findInput(error.inputId).ariaInvalid = "true";
    }
    findElement("result").scrollIntoView({ block: "nearest" });
  }

  #setResult(result: string | Message): void {
    this.#result = result;
    this.#saveDraft();
    this.#form.querySelectorAll("input").forEach((input) => (input.ariaInvalid = null));
    this.render();
  }

  render(): void {
    const { account: { verified, formatAmount }, payer } = this.#services;
    const formIntent = payer.intents.find(({ name }) => name === this.#result);
    if (typeof this.#result !== "string") {
      showMessage(findElement("result"), this.#result);
    } else if (formIntent === undefined) {
      showText("result", "Sending…", "pending");
    } else {
      const { label, text, state } = describeIntentState(formIntent, this.#services.account.getProgress(formIntent), formatAmount);
      showText("result", `${label}: ${describeIntent(formIntent)}. ${text}`, state);
    }
    const pending = payer.intents.filter((intent) => intent.outcome === undefined && intent !== formIntent).map(describeIntent);
    showText("pending", pending.length === 0 ? "" : `Already being paid: ${pending.join("; ")}. This form makes another payment.`, "pending");
    this.#renderOtherResults(formIntent);
    if (this.#dialog.open && this.#review !== undefined) {
      this.#renderWarning(this.#review);
    }
    if (verified !== undefined) {
      findElement<HTMLFieldSetElement>("controls").disabled = false;
      showText("unit", verified.tariff.currency?.code ?? "minor units");
      showText("cost", this.#describeCost(verified.tariff.fee));
    }
  }

  /** Reports the payments other than that of the form which have ended while this tab was open. */
  #renderOtherResults(formIntent?: Intent): void {
    const { account, payer } = this.#services;
    payer.intents.filter(({ outcome }) => outcome === undefined).forEach(({ name }) => this.#watchedNames.add(name));
    const results = payer.intents.filter((intent) => intent !== formIntent && this.#watchedNames.has(intent.name)).map((intent) => {
      const { label, text, state } = describeIntentState(intent, account.getProgress(intent), account.formatAmount);
      return { text: `${label}: ${describeIntent(intent)}. ${text}`, state };
    });
    for (const [id, state] of [["successes", "verified"], ["failures", "failed"]] as const) {
      showText(id, results.filter((result) => result.state === state).map(({ text }) => text).join(" "), state);
    }
  }

  #describeCost(fee: bigint): string {
    const { formatAmount } = this.#services.account;
    try {
      const amount = this.#readAmount();
      return `${formatAmount(amount)} plus a fee of ${formatAmount(fee)}: ${formatAmount(amount + fee)}`;
    } catch {
      return `Fee: ${formatAmount(fee)}`; // The review reports an invalid amount.
    }
  }
}
