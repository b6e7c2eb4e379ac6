// The payment request on the screen, and the verified credits that pay it.

import type { Wallet } from "../src/index.js";
import type { AccountState } from "./account.js";
import { maxListedEntries } from "./history.js";

/** How far AccountState.estimateBlockTime is behind: an idle shard's block interval and a response's latency. No payer is faster. */
const maxBlockTimeLagMs = 3000;

/** Amounts are decimal minor units, and times are milliseconds. */
export interface StoredRequest {
  /** What the payee has typed. */
  inputs: { amount: string; reference: string };
  amount?: string;
  /** Never empty: only a credit with this reference pays the request. */
  reference: string;
  /** The `nalora:` link, if the payee has signed the request. */
  signed?: { link: string; expiresAt: number };
  /** By the local clock. It also identifies the request. */
  createdAt: number;
  /** A lower bound of the block time at createdAt. */
  earliestBlockTime: number;
  /** The block time at createdAt, once a later balance has shown it. A credit up to it belongs to an earlier request. */
  blockTime?: number;
  /** No entry up to this one pays the request, except for credits. */
  checkedSequence: number;
  credits: { sequence: number; amount: string; payer: string; time: number }[];
}

/** Keeps the request in localStorage until the next one, and checks every later entry of the account against it. */
export class RequestTracker {
  request?: StoredRequest;
  readonly #wallet: Wallet;
  readonly #account: AccountState;
  readonly #storageKey: string;
  /** The balance that was verified when the request was made. */
  #earlierBalance: AccountState["verified"];
  #isChecking = false;

  constructor(wallet: Wallet, account: AccountState, networkId: string) {
    this.#wallet = wallet;
    this.#account = account;
    this.#storageKey = `nalora/${networkId}/request/v1/${wallet.address}`;
    this.request = this.#loadRequest();
  }

  #loadRequest(): StoredRequest | undefined {
    return JSON.parse(localStorage.getItem(this.#storageKey) ?? "null") ?? undefined;
  }

  clearRequest(): void {
    this.request = undefined;
    localStorage.removeItem(this.#storageKey);
  }

  /** A request without a reference gets a random one, because nothing else tells two payers of one amount apart. */
  replaceRequest(inputs: StoredRequest["inputs"], amount: bigint | undefined, reference: string, signed?: StoredRequest["signed"]): void {
    const { verified, entries } = this.#account;
    this.#earlierBalance = verified;
    this.request = {
      inputs,
      amount: amount?.toString(),
      reference: reference || `request-${crypto.randomUUID().slice(0, 8)}`,
      signed,
      createdAt: Date.now(),
      earliestBlockTime: verified === undefined ? 0 : this.#account.estimateBlockTime(),
      checkedSequence: Math.max(verified?.balance.entryCount ?? 0, entries[0]?.sequence ?? 0),
      credits: [],
    };
    localStorage.setItem(this.#storageKey, JSON.stringify(this.request));
  }

  /** The local clock places the request within the range that the verified block times allow. */
  #estimateCreationTime({ createdAt, earliestBlockTime }: StoredRequest): number {
    // Unlike performance.now(), the local clock advances while the device sleeps or the page is closed.
    const lowerBound = Math.max(earliestBlockTime, this.#account.estimateBlockTime() - Math.max(0, Date.now() - createdAt));
    return Math.min(Math.max(createdAt, lowerBound), lowerBound + maxBlockTimeLagMs);
  }

  /** Checks the entries up to the verified balance, and resolves with whether the request has changed. */
  async checkNewEntries(): Promise<boolean> {
    const [{ request }, { verified }] = [this, this.#account];
    if (request === undefined || verified === undefined || verified === this.#earlierBalance || this.#isChecking) {
      return false;
    }
    const lastSequence = Math.min(verified.balance.entryCount, request.checkedSequence + maxListedEntries);
    if (request.blockTime !== undefined && lastSequence <= request.checkedSequence) {
      return false;
    }
    request.blockTime ??= this.#estimateCreationTime(request);
    this.#isChecking = true;
    try {
      const entries = lastSequence > request.checkedSequence ? await this.#wallet.listEntries(request.checkedSequence + 1, lastSequence, { skipsExpired: true }) : [];
      for (const { kind, reference, time, sequence, amount, counterparty } of entries) {
        if (kind === "credit" && reference === request.reference && time.getTime() > request.blockTime) {
          request.credits.push({ sequence, amount: String(amount), payer: counterparty, time: time.getTime() });
        }
      }
      request.checkedSequence = Math.max(request.checkedSequence, lastSequence);
    } finally {
      this.#isChecking = false;
    }
    if (this.#loadRequest()?.createdAt === request.createdAt) { // Another tab may have made a newer one.
      localStorage.setItem(this.#storageKey, JSON.stringify(request));
    }
    return true;
  }
}
