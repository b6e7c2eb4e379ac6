// The payments of the wallet page that have no final result. They survive a reload, and each belongs to one tab.
/** Stores each payment under its own name in localStorage. The tab that finishes it holds the Web Lock of that name. */
export class PendingPayments {
    #prefix;
    #finishPayment;
    /** finishPayment resolves once the payment's result is final. */
    constructor(networkId, address, finishPayment) {
        this.#prefix = `nalora/${networkId}/pending/v1/${address}`; // Version 0.1 stored its only payment under the prefix itself.
        this.#finishPayment = finishPayment;
    }
    /** Stores and finishes a new payment. */
    async addPayment(payment) {
        const name = `${this.#prefix}/${payment.id}`;
        await navigator.locks.request(name, async () => {
            localStorage.setItem(name, JSON.stringify(payment));
            await this.#finishStoredPayment(name);
        });
    }
    /** Finishes the payments whose tab was closed or reloaded. */
    async resumePayments() {
        for (const name of Object.keys(localStorage).filter((name) => name.startsWith(this.#prefix))) {
            await navigator.locks.request(name, { ifAvailable: true }, async (lock) => lock && this.#finishStoredPayment(name));
        }
    }
    async #finishStoredPayment(name) {
        const stored = localStorage.getItem(name);
        if (stored !== null) {
            await this.#finishPayment(JSON.parse(stored));
            localStorage.removeItem(name);
        }
    }
}
