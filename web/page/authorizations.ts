// The panel of holds and subscriptions: those that the wallet has given, a new one, and the collection of another payer's.

import type { Authorization, AuthorizationTerms, Wallet } from "../src/index.js";
import type { AccountState } from "./account.js";
import { copyText, findElement, findInput, handleSubmit, showMessage, showText } from "./dom.js";
import { InputError, formatInput, normalizeAddress, parseAmount, parseReference } from "./input.js";
import { SplitRows } from "./split.js";
import { type AmountFormatter, describeFee, describeRejection, formatError, formatTime, shortenAddress } from "./text.js";

/** The second tap of a double tap must not confirm what nobody has read. */
const confirmDelayMs = 600;

/** Confirmed terms stay in localStorage until their result is final, so that a reload repeats them under the same key. */
type StoredTerms = Omit<AuthorizationTerms, "amount" | "maxFee"> & { amount: string; maxFee: string };

function describeAuthorization({ terms, remaining }: Authorization, formatAmount: AmountFormatter): string {
  if (terms === undefined) {
    return "It is closed, so nothing more can be collected.";
  }
  const period = terms.periodMonths ? ` every ${terms.periodMonths === 1 ? "month" : `${terms.periodMonths} months`}` : terms.periodSeconds ? ` every ${terms.periodSeconds} s` : "";
  const availability = terms.isPayerFrozen ? "Nothing can be collected while the payer's account is frozen." : `${formatAmount(remaining)} can be collected now.`;
  return `${terms.type === "hold" ? "Hold" : "Subscription"} of ${formatAmount(terms.amount)}${period} until ${formatTime(terms.expiresAt)}. ${availability}`;
}

export class AuthorizationPanel {
  readonly #wallet: Wallet;
  readonly #account: AccountState;
  readonly #storageKey: string;
  readonly #split: SplitRows;
  /** The account's entry count at the last read of the list. Every change of the list is an entry. */
  #listedEntryCount?: number;

  constructor(wallet: Wallet, account: AccountState, networkId: string) {
    [this.#wallet, this.#account, this.#storageKey] = [wallet, account, `nalora/${networkId}/authorization/v1/${wallet.address}`];
    this.#split = new SplitRows(wallet);
    showText("own-key", wallet.publicKey);
    findElement("copy-key").onclick = () => copyText(wallet.publicKey, findElement("collect-status"), "The key is copied.");
    findElement("holds-tab").addEventListener("click", () => this.render());
    findElement("authorize-form").oninput = () => (findElement("authorize-confirm").hidden = true);
    findInput("collect-id").oninput = () => (findElement("collect-controls").hidden = true);
    handleSubmit("authorize-form", () => this.#reviewTerms().catch((error) => showText("authorize-status", formatError(error), "failed")));
    handleSubmit("verify-form", () => this.#verifyAuthorization().catch((error) => showText("collect-status", formatError(error), "failed")));
    const stored = localStorage.getItem(this.#storageKey);
    if (stored !== null) {
      void this.#sendTerms(JSON.parse(stored));
    }
  }

  #parseAmount(text: string): bigint {
    if (this.#account.verified === undefined) {
      throw new InputError("The balance and the fee are not verified yet.");
    }
    return parseAmount(text, this.#account.verified.tariff.currency, navigator.language);
  }

  async #reviewTerms(): Promise<void> {
    const { formatAmount } = this.#account;
    const [amount, captureKey, isHold] = [this.#parseAmount(findInput("authorize-amount").value), normalizeAddress(findInput("authorize-key").value), findInput("authorize-hold").checked];
    const reference = parseReference(findInput("authorize-reference").value);
    if (!/^[0-9a-f]{64}$/.test(captureKey)) {
      throw new InputError("The payee's key has 64 digits and letters. It is not an address.");
    }
    const [{ fee }, key] = [await this.#wallet.getTariff(), await this.#wallet.generateKey()];
    if ((isHold ? amount : 0n) + fee > (this.#account.verified?.balance.amount ?? 0n) - this.#account.sumReservedAmounts()) {
      throw new InputError("Your balance does not cover this and its fee.");
    }
    const effect = isHold
      ? `${formatAmount(amount)} leaves your balance now. The payee can collect it for 7 days, and you cannot take it back before then.`
      : `The payee can collect ${formatAmount(amount)} every month for a year, until you revoke it here.`;
    showText("authorize-status", `${effect} The fee is ${formatAmount(fee)}.`, "pending");
    const confirm = findElement<HTMLButtonElement>("authorize-confirm");
    [confirm.hidden, confirm.disabled] = [false, true];
    setTimeout(() => (confirm.disabled = false), confirmDelayMs);
    confirm.onclick = () => {
      const terms: StoredTerms = { key, type: isHold ? "hold" : "mandate", captureKey, amount: String(amount), reference, maxFee: String(fee), periodMonths: isHold ? 0 : 1 };
      confirm.hidden = true;
      try {
        localStorage.setItem(this.#storageKey, JSON.stringify(terms));
      } catch (error) {
        return showText("authorize-status", `Not sent. The browser could not store it: ${formatError(error)}`, "failed");
      }
      findElement<HTMLFormElement>("authorize-form").reset();
      void this.#sendTerms(terms);
    };
  }

  async #sendTerms(terms: StoredTerms): Promise<void> {
    const controls = findElement<HTMLFieldSetElement>("authorize-controls");
    controls.disabled = true;
    showText("authorize-status", "Sending…", "pending");
    try {
      let result = await this.#wallet.authorize({ ...terms, amount: BigInt(terms.amount), maxFee: BigInt(terms.maxFee) });
      while (result.status === "unknown") {
        showText("authorize-status", "The network has not confirmed it yet. This page keeps trying, also after a reload.", "pending");
        await new Promise((resolve) => setTimeout(resolve, 2000));
        result = await this.#wallet.authorize({ ...terms, amount: BigInt(terms.amount), maxFee: BigInt(terms.maxFee) });
      }
      const feeSentence = describeFee(result.fee, this.#account.formatAmount);
      if (result.status === "settled") {
        showText("authorize-status", `Done. Give the payee its ID from the list. ${feeSentence}`, "verified");
      } else if (result.status === "rejected") {
        showText("authorize-status", `Rejected. ${describeRejection(result.reason, feeSentence).text}`, "failed");
      } else {
        showText("authorize-status", `Not confirmed: ${result.reason}. If it still takes effect in the next 10 minutes, the list shows it.`, "failed");
      }
    } catch (error) {
      showText("authorize-status", `Not sent. ${formatError(error)}`, "failed");
    }
    localStorage.removeItem(this.#storageKey);
    controls.disabled = false;
  }

  async #verifyAuthorization(): Promise<void> {
    const { formatAmount } = this.#account;
    const text = findInput("collect-id").value;
    showText("collect-status", "Checking…", "pending");
    const authorization = await this.#wallet.getAuthorization(normalizeAddress(text));
    const { id, terms, guaranteed, remaining } = authorization;
    if (findInput("collect-id").value !== text) {
      return showText("collect-status", "");
    }
    const isOwn = terms?.captureKey === this.#wallet.publicKey;
    const verdict = guaranteed > 0n ? `${formatAmount(guaranteed)} is guaranteed to you.` : isOwn ? "Nothing is guaranteed to you before you collect it." : "You cannot collect it.";
    const origin = terms === undefined ? "" : ` From ${shortenAddress(terms.payer)}, with the reference “${terms.reference}”.`;
    showText("collect-status", `${verdict} ${describeAuthorization(authorization, formatAmount)}${origin}`, guaranteed > 0n ? "verified" : "pending");
    findElement("collect-controls").hidden = !isOwn;
    if (terms === undefined) {
      return;
    }
    this.#split.clearRows();
    findInput("collect-amount").value = formatInput(remaining, this.#account.verified?.tariff.currency, navigator.language);
    findElement("collect-release").onclick = () => this.#releaseAuthorization(id, findElement("collect-status"));
    // The number is fixed here, so a repetition after an unknown result collects at most once.
    const collectAmount = async () => {
      const [ownText, { reference }] = [findInput("collect-amount").value.trim(), terms];
      const otherLegs = await this.#split.readLegs((text) => this.#parseAmount(text), reference);
      const legs = ownText === "" && otherLegs.length > 0 ? otherLegs : [{ amount: this.#parseAmount(ownText), reference }, ...otherLegs];
      const total = legs.reduce((sum, { amount }) => sum + amount, 0n);
      if (total > remaining) {
        throw new InputError(`That adds up to ${formatAmount(total)}, and at most ${formatAmount(remaining)} can be collected.`);
      }
      showText("collect-status", "Collecting…", "pending");
      const result = await this.#wallet.capture({ authorizationId: id, number: terms.nextNumber, legs, isFinal: terms.type === "hold" });
      if (result.status === "settled" || result.status === "debited") {
        findElement("collect-controls").hidden = true;
        showText("collect-status", `Collected ${formatAmount(total)}${legs.length > 1 ? ` for ${legs.length} recipients` : ""}, of which the fee takes ${formatAmount(result.fee)}.`, "verified");
      } else {
        showText("collect-status", result.isFinal ? "Not collected: it has closed." : `Not confirmed: ${result.reason}. It is safe to try again.`, "failed");
      }
    };
    handleSubmit("collect-controls", () => collectAmount().catch((error) => showText("collect-status", formatError(error), "failed")));
  }

  async #releaseAuthorization(id: string, status: HTMLElement): Promise<void> {
    showMessage(status, { text: "Closing…", state: "pending" });
    await this.#wallet.release(id).then(
      () => showMessage(status, { text: "It is closed, so nothing more can be collected.", state: "verified" }),
      (error) => showMessage(status, { text: `It may still be open. ${formatError(error)}`, state: "failed" }),
    );
  }

  #buildRow(authorization: Authorization): HTMLElement {
    const row = findElement<HTMLTemplateElement>("authorization-row").content.children[0].cloneNode(true) as HTMLElement;
    const [title, reference, id, copy, revoke] = [".title", ".reference", ".address", ".copy", ".revoke"].map((selector) => row.querySelector(selector) as HTMLElement);
    title.textContent = describeAuthorization(authorization, this.#account.formatAmount);
    [reference.textContent, id.textContent, revoke.hidden] = [authorization.terms?.reference ?? "", authorization.id, authorization.terms?.type !== "mandate"];
    copy.onclick = () => copyText(authorization.id, findElement("holds-status"), "The ID is copied.");
    revoke.onclick = () => {
      revoke.hidden = true;
      void this.#releaseAuthorization(authorization.id, findElement("holds-status")).then(() => (revoke.hidden = false));
    };
    return row;
  }

  /** It reads the list only while the panel is shown. */
  render(): void {
    const balance = this.#account.verified?.balance;
    showText("reserved", balance?.reserved ? `A further ${this.#account.formatAmount(balance.reserved)} is reserved in holds.` : "");
    if (balance === undefined || findElement("holds").hidden || balance.entryCount === this.#listedEntryCount) {
      return;
    }
    const entryCount = (this.#listedEntryCount = balance.entryCount);
    this.#wallet.listAuthorizations().then((authorizations) => {
      if (entryCount === this.#listedEntryCount) {
        findElement("authorizations").replaceChildren(...authorizations.map((authorization) => this.#buildRow(authorization)));
        showText("holds-summary", authorizations.length === 0 ? "You have given no holds or subscriptions." : "");
      }
    }, (error) => {
      this.#listedEntryCount = undefined; // The next refresh tries again.
      showText("holds-summary", `The list could not be verified. ${formatError(error)}`, "failed");
    });
  }
}
