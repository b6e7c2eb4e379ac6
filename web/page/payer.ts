// Pays the stored intents. The ledger executes a key once, so every open tab pays every pending intent, without a lock.

import type { PaymentResult, Wallet } from "../src/index.js";
import type { Intent, IntentStore } from "./intents.js";

const retryDelayMs = 2000;

/** What this tab knows about an intent without an outcome. */
export interface Progress {
  isDebited: boolean;
  /** An attempt has ended without a final result. */
  hasFailed?: boolean;
  /** That of the newest attempt. */
  refusalCode?: string;
  /** The gateways refuse to read the account for the wallet's key. */
  isKeyRefused?: boolean;
}

export class Payer {
  /** The newest first. */
  intents: Intent[] = [];
  readonly #wallet: Wallet;
  readonly #store: IntentStore;
  readonly #onChange: () => void;
  /** By name, for each intent that this tab has started to pay. */
  readonly #progress = new Map<string, Progress>();

  constructor(wallet: Wallet, store: IntentStore, onChange: () => void) {
    this.#wallet = wallet;
    this.#store = store;
    this.#onChange = onChange;
  }

  getProgress(intent: Intent): Progress {
    return this.#progress.get(intent.name) ?? { isDebited: intent.isDebited === true };
  }

  /** Reads the store, and starts to pay each pending intent that is new to this tab. */
  async syncIntents(): Promise<void> {
    this.intents = await this.#store.listIntents();
    for (const intent of this.intents.filter(({ name, outcome }) => outcome === undefined && !this.#progress.has(name))) {
      void this.#payIntent(intent);
    }
    this.#onChange();
  }

  async #payIntent(intent: Intent): Promise<void> {
    const progress = this.getProgress(intent);
    this.#progress.set(intent.name, progress);
    const recordDebit = () => {
      progress.isDebited = true;
      this.#store.recordDebit(intent).catch(console.warn);
      this.#onChange();
    };
    while (this.intents.some(({ name, outcome }) => name === intent.name && outcome === undefined)) {
      try {
        const { status, isFinal, id, fee, reason, refusalCode } = await this.#attemptPayment(intent, recordDebit);
        // No tab signs the key with a later validUntil, so an expiry is final here.
        if (isFinal || status === "expired") {
          await this.#store.finishIntent(intent, { status, id, fee: String(fee), reason });
          return await this.syncIntents();
        }
        progress.refusalCode = refusalCode;
      } catch (error) {
        console.warn(error);
      }
      progress.hasFailed = true;
      this.#onChange();
      await new Promise((resolve) => setTimeout(resolve, retryDelayMs));
    }
  }

  #attemptPayment(intent: Intent, onDebited: () => void): Promise<PaymentResult> {
    if (!("terms" in intent)) {
      return this.#wallet.submitPayment(intent, onDebited);
    }
    const { amount, maxFee, validUntil } = intent.terms;
    return this.#wallet.pay({ ...intent.terms, amount: BigInt(amount), maxFee: BigInt(maxFee), validUntil: new Date(validUntil) }, onDebited);
  }
}
