import type { Wallet } from "./index.js";
import type { Intent, IntentStore } from "./page_store.js";
/** What this tab knows about an intent without an outcome. */
export interface Progress {
    isDebited: boolean;
    /** Why the newest attempt had no final result. */
    failure?: string;
}
export declare class Payer {
    #private;
    /** The newest first. */
    intents: Intent[];
    constructor(wallet: Wallet, store: IntentStore, onChange: () => void);
    getProgress(intent: Intent): Progress;
    /** Reads the store, and starts to pay each pending intent that is new to this tab. */
    syncIntents(): Promise<void>;
}
