// What the wallet page has verified about its account. Send decides from this state, so it needs no request.

import type { Balance, Tariff, Wallet } from "./index.js";
import type { Payer } from "./page_payer.js";

export class AccountState {
  /** The newest verified balance, and the tariff that the page shows with it. */
  verified?: { balance: Balance; tariff: Tariff };
  /** Why the newest refresh failed. */
  error?: unknown;
  readonly #wallet: Wallet;
  readonly #payer: Payer;
  /** The names of the intents whose debit or outcome the verified balance includes. */
  #includedNames = new Set<string>();
  /** The highest observed difference between a block time and performance.now(). */
  #blockTimeOffsetMs = -Infinity;

  constructor(wallet: Wallet, payer: Payer) {
    this.#wallet = wallet;
    this.#payer = payer;
  }

  /** Calls must not overlap, because an older balance would replace a newer one. */
  async refresh(): Promise<void> {
    const included = this.#payer.intents.filter((intent) => intent.outcome !== undefined || this.#payer.getProgress(intent).isDebited);
    const startedAt = performance.now();
    try {
      const balance = await this.#wallet.getBalance();
      performance.measure("balance", { start: startedAt });
      this.#blockTimeOffsetMs = Math.max(this.#blockTimeOffsetMs, balance.time.getTime() - performance.now());
      this.verified = { balance, tariff: await this.#wallet.getTariff() };
      this.#includedNames = new Set(included.map((intent) => intent.name));
      this.error = undefined;
    } catch (error) {
      this.error = error;
    }
  }

  /** Returns a lower bound of the shard's time in milliseconds, whatever the local clock shows. It requires a verified balance. */
  estimateBlockTime(): number {
    return Math.floor(this.#blockTimeOffsetMs + performance.now());
  }

  /** Returns the minor units that stored intents can still subtract from the verified balance. */
  sumReservedAmounts(): bigint {
    let reserved = 0n;
    for (const intent of this.#payer.intents.filter(({ name }) => !this.#includedNames.has(name))) {
      if (intent.outcome !== undefined && intent.outcome.status !== "settled") {
        reserved += BigInt(intent.outcome.fee);
      } else if ("terms" in intent) {
        reserved += BigInt(intent.terms.amount) + BigInt(intent.terms.maxFee);
      }
    }
    return reserved;
  }
}
