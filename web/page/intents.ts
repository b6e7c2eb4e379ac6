// The storage of the payment intents that all tabs share.

import type { SignedPayment, Status } from "../src/index.js";
import { awaitRequest, openDatabase, runTransaction } from "./database.js";

/** The block time for which an intent can execute. */
export const paymentValidityMs = 10 * 60_000;
/** The number of finished intents that are kept. Pending ones are never deleted. */
const maxFinishedCount = 50;

/** A payment as the payer saw it. Amounts are decimal minor units. Every tab pays exactly this content, under this key. */
export interface PaymentTerms {
  key: string;
  recipient: string;
  amount: string;
  reference: string;
  maxFee: string;
  /** In milliseconds of block time. */
  validUntil: number;
}

/** The verified end of an intent. */
export interface Outcome {
  status: Status;
  id: string;
  fee: string;
  reason?: string;
}

/** Earlier versions of the page stored a SignedPayment instead of terms, and version 0.1 no description. */
export type IntentContent = { description?: string } & ({ terms: PaymentTerms } | SignedPayment);

export type Intent = IntentContent & {
  /** The payment key, or the transaction ID of a SignedPayment. */
  name: string;
  /** Orders the intents by the time of storing. */
  sequence: number;
  /** A tab has verified its debit. */
  isDebited?: boolean;
  outcome?: Outcome;
};

/**
 * An intent is first queued in localStorage, whose synchronous write survives a tab that closes at once. It is then moved
 * to IndexedDB, whose strict commit survives a crash of the browser. Only intents in IndexedDB are listed, and so paid.
 */
export class IntentStore {
  readonly #database: IDBDatabase;
  readonly #queuePrefix: string;
  readonly #signedPaymentPrefix: string;
  readonly #channel: BroadcastChannel;

  private constructor(database: IDBDatabase, networkId: string, address: string) {
    this.#database = database;
    this.#queuePrefix = `${database.name}/`;
    this.#signedPaymentPrefix = `nalora/${networkId}/pending/v1/${address}`; // Version 0.1 used the prefix itself as the name.
    this.#channel = new BroadcastChannel(database.name);
  }

  static async open(networkId: string, address: string): Promise<IntentStore> {
    const database = await openDatabase(`nalora/${networkId}/intents/v1/${address}`, "intents", { keyPath: "sequence", autoIncrement: true });
    return new IntentStore(database, networkId, address);
  }

  /** Returns the intents of an account that is not open. */
  static async readIntents(networkId: string, address: string): Promise<Intent[]> {
    const store = await IntentStore.open(networkId, address);
    return store.listIntents().finally(() => {
      store.#channel.close();
      store.#database.close();
    });
  }

  /** Calls listener after another tab has queued or finished an intent. */
  watchChanges(listener: () => void): void {
    this.#channel.onmessage = listener;
    addEventListener("storage", ({ key }) => key !== null && this.#isQueued(key) && listener());
  }

  queueIntent(terms: PaymentTerms, description: string): void {
    localStorage.setItem(this.#queuePrefix + terms.key, JSON.stringify({ terms, description }));
  }

  /** Commits the queued intents, and returns all intents, the newest first. */
  async listIntents(): Promise<Intent[]> {
    const queuedNames = Object.keys(localStorage).filter((name) => this.#isQueued(name));
    const queued: IntentContent[] = queuedNames.map((name) => JSON.parse(localStorage.getItem(name) ?? "null")).filter(Boolean);
    const intents = await runTransaction(this.#database, async (table) => {
      const stored: Intent[] = await awaitRequest(table.getAll());
      for (const content of queued) {
        const name = "terms" in content ? content.terms.key : content.id;
        if (!stored.some((intent) => intent.name === name)) {
          stored.filter((intent) => intent.outcome).slice(0, -maxFinishedCount).forEach((intent) => table.delete(intent.sequence));
          table.add({ ...content, name });
        }
      }
      return awaitRequest<Intent[]>(table.getAll());
    });
    queuedNames.forEach((name) => localStorage.removeItem(name));
    return intents.reverse();
  }

  async recordDebit({ sequence }: Intent): Promise<void> {
    await runTransaction(this.#database, async (table) => {
      const stored: Intent | undefined = await awaitRequest(table.get(sequence));
      return stored && table.put({ ...stored, isDebited: true });
    });
  }

  /** Every tab that finishes intent verifies the same outcome, so the order of their writes does not matter. */
  async finishIntent(intent: Intent, outcome: Outcome): Promise<void> {
    await runTransaction(this.#database, (table) => awaitRequest(table.put({ ...intent, outcome })));
    this.#channel.postMessage(null);
  }

  #isQueued(name: string): boolean {
    return name.startsWith(this.#queuePrefix) || name.startsWith(this.#signedPaymentPrefix);
  }
}
