// Pays the stored intents. The ledger executes a key once, so every open tab pays every pending intent, without a lock.
import { formatError } from "./page_text.js";
const retryDelayMs = 2000;
export class Payer {
    /** The newest first. */
    intents = [];
    #wallet;
    #store;
    #onChange;
    /** By name, for each intent that this tab has started to pay. */
    #progress = new Map();
    constructor(wallet, store, onChange) {
        this.#wallet = wallet;
        this.#store = store;
        this.#onChange = onChange;
    }
    getProgress(intent) {
        return this.#progress.get(intent.name) ?? { isDebited: false };
    }
    /** Reads the store, and starts to pay each pending intent that is new to this tab. */
    async syncIntents() {
        this.intents = await this.#store.listIntents();
        for (const intent of this.intents.filter(({ name, outcome }) => outcome === undefined && !this.#progress.has(name))) {
            void this.#payIntent(intent);
        }
        this.#onChange();
    }
    async #payIntent(intent) {
        const progress = { isDebited: false };
        this.#progress.set(intent.name, progress);
        const recordDebit = () => {
            progress.isDebited = true;
            this.#onChange();
        };
        while (this.intents.some(({ name, outcome }) => name === intent.name && outcome === undefined)) {
            try {
                const { status, isFinal, id, fee, reason } = await this.#attemptPayment(intent, recordDebit);
                // No tab signs the key with a later validUntil, so an expiry is final here.
                if (isFinal || status === "expired") {
                    await this.#store.finishIntent(intent, { status, id, fee: String(fee), reason });
                    return await this.syncIntents();
                }
                progress.failure = reason;
            }
            catch (error) {
                progress.failure = formatError(error);
            }
            this.#onChange();
            await new Promise((resolve) => setTimeout(resolve, retryDelayMs));
        }
    }
    #attemptPayment(intent, onDebited) {
        if (!("terms" in intent)) {
            return this.#wallet.submitPayment(intent, onDebited);
        }
        const { amount, maxFee, validUntil } = intent.terms;
        return this.#wallet.pay({ ...intent.terms, amount: BigInt(amount), maxFee: BigInt(maxFee), validUntil: new Date(validUntil) }, onDebited);
    }
}
