// The storage of the wallet page: its key, and the payment intents that all tabs share.
/** The number of finished intents that are kept. Pending ones are never deleted. */
const maxFinishedCount = 50;
function awaitRequest(request) {
    return new Promise((resolve, reject) => {
        request.onsuccess = () => resolve(request.result);
        request.onerror = () => reject(request.error);
    });
}
/** Returns this browser's key, which scripts can use but not read. */
export async function loadKeys() {
    const generated = (await crypto.subtle.generateKey("Ed25519", false, ["sign", "verify"]));
    const opening = indexedDB.open("nalora-wallet", 1);
    opening.onupgradeneeded = () => opening.result.createObjectStore("keys").add(generated, "wallet");
    return awaitRequest((await awaitRequest(opening)).transaction("keys").objectStore("keys").get("wallet"));
}
/**
 * An intent is first queued in localStorage, whose synchronous write survives a tab that closes at once. It is then moved
 * to IndexedDB, whose strict commit survives a crash of the browser. Only intents in IndexedDB are listed, and so paid.
 */
export class IntentStore {
    #database;
    #queuePrefix;
    #signedPaymentPrefix;
    #channel;
    constructor(database, networkId, address) {
        this.#database = database;
        this.#queuePrefix = `${database.name}/`;
        this.#signedPaymentPrefix = `nalora/${networkId}/pending/v1/${address}`; // Version 0.1 used the prefix itself as the name.
        this.#channel = new BroadcastChannel(database.name);
    }
    static async open(networkId, address) {
        const opening = indexedDB.open(`nalora/${networkId}/intents/v1/${address}`, 1);
        opening.onupgradeneeded = () => opening.result.createObjectStore("intents", { keyPath: "sequence", autoIncrement: true });
        return new IntentStore(await awaitRequest(opening), networkId, address);
    }
    /** Calls listener after another tab has queued or finished an intent. */
    watchChanges(listener) {
        this.#channel.onmessage = listener;
        addEventListener("storage", ({ key }) => key !== null && this.#isQueued(key) && listener());
    }
    queueIntent(terms, description) {
        localStorage.setItem(this.#queuePrefix + terms.key, JSON.stringify({ terms, description }));
    }
    /** Commits the queued intents, and returns all intents, the newest first. */
    async listIntents() {
        const queuedNames = Object.keys(localStorage).filter((name) => this.#isQueued(name));
        const queued = queuedNames.map((name) => JSON.parse(localStorage.getItem(name) ?? "null")).filter(Boolean);
        const intents = await this.#runTransaction(async (table) => {
            const stored = await awaitRequest(table.getAll());
            for (const content of queued) {
                const name = "terms" in content ? content.terms.key : content.id;
                if (!stored.some((intent) => intent.name === name)) {
                    stored.filter((intent) => intent.outcome).slice(0, -maxFinishedCount).forEach((intent) => table.delete(intent.sequence));
                    table.add({ ...content, name });
                }
            }
            return awaitRequest(table.getAll());
        });
        queuedNames.forEach((name) => localStorage.removeItem(name));
        return intents.reverse();
    }
    /** Every tab that finishes intent verifies the same outcome, so the order of their writes does not matter. */
    async finishIntent(intent, outcome) {
        await this.#runTransaction((table) => awaitRequest(table.put({ ...intent, outcome })));
        this.#channel.postMessage(null);
    }
    #isQueued(name) {
        return name.startsWith(this.#queuePrefix) || name.startsWith(this.#signedPaymentPrefix);
    }
    /** Resolves with the result of operation once the transaction is on disk. */
    async #runTransaction(operation) {
        const transaction = this.#database.transaction("intents", "readwrite", { durability: "strict" });
        const committed = new Promise((resolve, reject) => {
            transaction.oncomplete = resolve;
            transaction.onabort = () => reject(transaction.error);
        });
        return (await Promise.all([operation(transaction.objectStore("intents")), committed]))[0];
    }
}
