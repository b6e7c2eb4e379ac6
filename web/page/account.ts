// What the wallet page has verified about its account. Send decides from this state, so it needs no request.

import type { Balance, Currency, Entry, Tariff, Wallet } from "../src/index.js";
import { NaloraError } from "../src/types.js";
import { localizeAmount } from "./input.js";
import type { Intent } from "./intents.js";
import type { Payer, Progress } from "./payer.js";
import type { AmountFormatter } from "./text.js";

const pageEntryCount = 20;
/** After a larger step of the local clock during a refresh, its reported offset may be outdated. */
const maxClockStepMs = 1000;
/** The light client's bound on the age of a current balance. */
const maxHeaderAgeMs = 10_000;
/** A longer sleep since the last verified balance would take too much of a payment's validity. */
const maxSleepMs = 5 * 60_000;

/** The last verified state, which the page shows until it has verified a new one. No payment is decided from it. */
export interface Snapshot {
  balanceText: string;
  time: Date;
  currency?: Currency;
  /** Consecutive, the newest first. */
  entries: Entry[];
}

/** JSON has neither dates nor big integers. */
const fieldDecoders: Record<string, (text: string) => unknown> = { time: (text) => new Date(text), amount: BigInt, fee: BigInt, balanceChange: BigInt };

export function loadSnapshot(storageKey: string): Snapshot | undefined {
  try {
    return JSON.parse(localStorage.getItem(storageKey) ?? "", (name, value) => fieldDecoders[name]?.(value) ?? value);
  } catch {
    return undefined;
  }
}

export class AccountState {
  /** The newest verified balance, and the tariff that the page shows with it. verifiedAt is a performance.now(), and localOffsetMs was Date.now() minus that. */
  verified?: { balance: Balance; tariff: Tariff; verifiedAt: number; isStalled: boolean; localOffsetMs: number };
  snapshot?: Snapshot;
  /** Why the newest refresh failed. */
  error?: unknown;
  /** Consecutive, the newest first. */
  entries: Entry[];
  hasHistoryFailed = false;
  /** The newest entry that is known to be deleted by the gateways' retention, or 0. */
  expiredSequence = 0;
  readonly #wallet: Wallet;
  readonly #payer: Payer;
  readonly #snapshotKey: string;
  #isReadingHistory = false;
  /** The names of the intents whose debit or outcome the verified balance includes. */
  #includedNames = new Set<string>();
  /** The highest observed difference between a block time and performance.now(). */
  #blockTimeOffsetMs = -Infinity;
  /** The same for the time at which a stalled shard would resume: the local one, unless the gateways report an earlier one. */
  #resumeTimeOffsetMs = -Infinity;

  constructor(wallet: Wallet, payer: Payer, snapshotKey: string) {
    this.#wallet = wallet;
    this.#payer = payer;
    this.#snapshotKey = snapshotKey;
    this.snapshot = loadSnapshot(snapshotKey);
    this.entries = this.snapshot?.entries ?? [];
  }

  readonly formatAmount: AmountFormatter = (minorUnits) => {
    const text = this.#wallet.formatAmount(minorUnits, (this.verified?.tariff ?? this.snapshot)?.currency);
    return localizeAmount(text, navigator.language);
  };

  /** Calls must not overlap, because an older balance would replace a newer one. */
  async refreshBalance(): Promise<void> {
    const included = this.#payer.intents.filter((intent) => intent.outcome !== undefined || this.#payer.getProgress(intent).isDebited);
    const startedAt = performance.now();
    const localOffsetMs = Date.now() - startedAt;
    try {
      // The first call shares the balance's round trip. The second makes a request only after a change of the epoch.
      const [balance] = await Promise.all([this.#wallet.getBalance(), this.#wallet.getTariff().catch(() => {})]);
      this.#blockTimeOffsetMs = Math.max(this.#blockTimeOffsetMs, balance.time.getTime() - performance.now());
      const isClockSteady = Math.abs(Date.now() - performance.now() - localOffsetMs) < maxClockStepMs;
      this.#resumeTimeOffsetMs = balance.isStale && isClockSteady ? localOffsetMs - Math.max(0, balance.clockOffsetMs ?? 0) : -Infinity;
      const gatewayAgeMs = Date.now() - (balance.clockOffsetMs ?? 0) - balance.time.getTime();
      const tariff = await this.#wallet.getTariff();
      if (this.verified === undefined) {
        performance.measure("balance", { start: startedAt });
      }
      // A fast clock makes every balance stale, so the gateways' clocks decide whether it shows a stall.
      const isStalled = balance.isStale && (balance.clockOffsetMs === undefined || (isClockSteady && gatewayAgeMs > maxHeaderAgeMs));
      this.verified = { balance, tariff, verifiedAt: performance.now(), isStalled, localOffsetMs };
      this.#includedNames = new Set(included.map((intent) => intent.name));
      this.error = undefined;
      this.#saveSnapshot();
    } catch (error) {
      this.error = error;
    }
  }

  /** Reads the entries that the verified balance includes and the page lacks, at most the newest pageEntryCount. */
  async readNewEntries(): Promise<void> {
    const [knownSequence, lastSequence] = [this.entries[0]?.sequence ?? 0, this.verified?.balance.entryCount ?? 0];
    const firstSequence = Math.max(knownSequence, this.expiredSequence, lastSequence - pageEntryCount) + 1;
    await this.#readEntries(firstSequence, lastSequence, (newer) => {
      const hasGap = newer.length > 0 && newer.at(-1)?.sequence !== knownSequence + 1;
      return hasGap ? newer : [...newer, ...this.entries];
    });
  }

  async readOlderEntries(): Promise<void> {
    const lastSequence = this.countOlderEntries();
    await this.#readEntries(Math.max(1, lastSequence - pageEntryCount + 1), lastSequence, (older) => [...this.entries, ...older]);
  }

  countOlderEntries(): number {
    const count = (this.entries.at(-1)?.sequence ?? 1) - 1;
    return count > this.expiredSequence ? count : 0;
  }

  async #readEntries(firstSequence: number, lastSequence: number, merge: (read: Entry[]) => Entry[]): Promise<void> {
    if (this.#isReadingHistory || firstSequence > lastSequence) {
      return;
    }
    this.#isReadingHistory = true;
    try {
      const read = await this.#wallet.listEntries(firstSequence, lastSequence, { skipsExpired: true });
      if (read.length <= lastSequence - firstSequence) {
        this.expiredSequence = Math.max(this.expiredSequence, lastSequence - read.length);
      }
      this.entries = merge(read.reverse());
      this.hasHistoryFailed = false;
      this.#saveSnapshot();
    } catch (error) {
      console.warn(error);
      this.hasHistoryFailed = true;
    }
    this.#isReadingHistory = false;
  }

  #saveSnapshot(): void {
    if (this.verified === undefined) {
      return;
    }
    const { balance, tariff } = this.verified;
    this.snapshot = { balanceText: this.formatAmount(balance.amount), time: balance.time, currency: tariff.currency, entries: this.entries.slice(0, pageEntryCount) };
    try {
      localStorage.setItem(this.#snapshotKey, JSON.stringify(this.snapshot, (_, value) => (typeof value === "bigint" ? String(value) : value)));
    } catch (error) {
      console.warn(error); // The snapshot is only a cache.
    }
  }

  /** Returns a lower bound of the shard's time in milliseconds, whatever the local clock shows. It requires a verified balance. */
  estimateBlockTime(): number {
    return Math.floor(Math.max(this.#blockTimeOffsetMs, this.#resumeTimeOffsetMs) + performance.now());
  }

  /** Reports whether estimateBlockTime may be far behind: performance.now() stands still in sleep, and no refresh can correct it now. */
  hasSleptOffline(): boolean {
    const sleepMs = Date.now() - performance.now() - (this.verified?.localOffsetMs ?? Infinity);
    return sleepMs > maxSleepMs && (!navigator.onLine || this.error !== undefined);
  }

  /** Returns the entry that used the key of intent, if the page has read it. */
  findEntry(intent: Intent): Entry | undefined {
    const key = "terms" in intent ? intent.terms.key : intent.key;
    const keyHash = key && this.#wallet.hashKey(key);
    return this.entries.find((entry) => entry.kind !== "credit" && (keyHash ? entry.keyHash === keyHash : entry.id === intent.name));
  }

  /** Is Payer.getProgress, with a debit that only the history shows. */
  getProgress(intent: Intent): Progress {
    const progress = this.#payer.getProgress(intent);
    const isKeyRefused = this.error instanceof NaloraError && this.error.code === "key_refused";
    return { ...progress, isKeyRefused, isDebited: progress.isDebited || this.findEntry(intent)?.kind === "debit" };
  }

  /** Returns the minor units that stored intents can still subtract from the verified balance. */
  sumReservedAmounts(): bigint {
    let reserved = 0n;
    for (const intent of this.#payer.intents.filter(({ name }) => !this.#includedNames.has(name))) {
      if ((this.findEntry(intent)?.sequence ?? Infinity) <= (this.verified?.balance.entryCount ?? 0)) {
        continue;
      }
      if (intent.outcome !== undefined && intent.outcome.status !== "settled") {
        reserved += BigInt(intent.outcome.fee);
      } else if ("terms" in intent) {
        reserved += BigInt(intent.terms.amount) + BigInt(intent.terms.maxFee);
      }
    }
    return reserved;
  }
}
