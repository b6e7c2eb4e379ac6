import type { Tariff } from "./index.js";
import type { Progress } from "./page_payer.js";
import type { Intent } from "./page_store.js";
/** Text with the value of its element's data-state, which selects the color. */
export interface Message {
    text: string;
    state?: "pending" | "verified" | "failed";
}
export declare function formatError(error: unknown): string;
/** tariff is undefined until the first one is verified. */
export declare function formatAmount(tariff: Tariff | undefined, minorUnits: bigint): string;
/** Returns the minor units of text, which is in the currency if the network names one. */
export declare function parseAmount({ currency }: Tariff, text: string): bigint;
export declare function validateReference(reference: string): void;
export declare function describeIntent(intent: Intent): string;
/** Says whether the amount and the fee of intent have left the account. */
export declare function formatIntentState(intent: Intent, progress: Progress, tariff: Tariff | undefined): Message;
