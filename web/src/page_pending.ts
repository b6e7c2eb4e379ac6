// The payments of the wallet page that have no final result. They survive a reload, and each belongs to one tab.

import type { SignedPayment } from "./index.js";

export interface PendingPayment extends SignedPayment {
  /** The amount and the recipient. Absent in a payment that version 0.1 stored. */
  description?: string;
}

/** Stores each payment under its own name in localStorage. The tab that finishes it holds the Web Lock of that name. */
export class PendingPayments {
  readonly #prefix: string;
  readonly #finishPayment: (payment: PendingPayment) => Promise<void>;

  /** finishPayment resolves once the payment's result is final. */
  constructor(networkId: string, address: string, finishPayment: (payment: PendingPayment) => Promise<void>) {
    this.#prefix = `nalora/${networkId}/pending/v1/${address}`; // Version 0.1 stored its only payment under the prefix itself.
    this.#finishPayment = finishPayment;
  }

  /** Stores and finishes a new payment. */
  async addPayment(payment: PendingPayment): Promise<void> {
    const name = `${this.#prefix}/${payment.id}`;
    await navigator.locks.request(name, async () => {
      localStorage.setItem(name, JSON.stringify(payment));
      await this.#finishStoredPayment(name);
    });
  }

  /** Finishes the payments whose tab was closed or reloaded. */
  async resumePayments(): Promise<void> {
    for (const name of Object.keys(localStorage).filter((name) => name.startsWith(this.#prefix))) {
      await navigator.locks.request(name, { ifAvailable: true }, async (lock) => lock && this.#finishStoredPayment(name));
    }
  }

  async #finishStoredPayment(name: string): Promise<void> {
    const stored = localStorage.getItem(name);
    if (stored !== null) {
      await this.#finishPayment(JSON.parse(stored));
      localStorage.removeItem(name);
    }
  }
}
