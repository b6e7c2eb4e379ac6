import type { SignedPayment, Status } from "./index.js";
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
export type IntentContent = {
    description?: string;
} & ({
    terms: PaymentTerms;
} | SignedPayment);
export type Intent = IntentContent & {
    /** The payment key, or the transaction ID of a SignedPayment. */
    name: string;
    /** Orders the intents by the time of storing. */
    sequence: number;
    outcome?: Outcome;
};
/** Returns this browser's key, which scripts can use but not read. */
export declare function loadKeys(): Promise<CryptoKeyPair>;
/**
 * An intent is first queued in localStorage, whose synchronous write survives a tab that closes at once. It is then moved
 * to IndexedDB, whose strict commit survives a crash of the browser. Only intents in IndexedDB are listed, and so paid.
 */
export declare class IntentStore {
    #private;
    private constructor();
    static open(networkId: string, address: string): Promise<IntentStore>;
    /** Calls listener after another tab has queued or finished an intent. */
    watchChanges(listener: () => void): void;
    queueIntent(terms: PaymentTerms, description: string): void;
    /** Commits the queued intents, and returns all intents, the newest first. */
    listIntents(): Promise<Intent[]>;
    /** Every tab that finishes intent verifies the same outcome, so the order of their writes does not matter. */
    finishIntent(intent: Intent, outcome: Outcome): Promise<void>;
}
