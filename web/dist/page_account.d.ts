import type { Balance, Tariff, Wallet } from "./index.js";
import type { Payer } from "./page_payer.js";
export declare class AccountState {
    #private;
    /** The newest verified balance, and the tariff that the page shows with it. */
    verified?: {
        balance: Balance;
        tariff: Tariff;
    };
    /** Why the newest refresh failed. */
    error?: unknown;
    constructor(wallet: Wallet, payer: Payer);
    /** Calls must not overlap, because an older balance would replace a newer one. */
    refresh(): Promise<void>;
    /** Returns a lower bound of the shard's time in milliseconds, whatever the local clock shows. It requires a verified balance. */
    estimateBlockTime(): number;
    /** Returns the minor units that stored intents can still subtract from the verified balance. */
    sumReservedAmounts(): bigint;
}
