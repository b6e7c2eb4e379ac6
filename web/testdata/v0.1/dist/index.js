import { loadModule } from "./module.js";
import { NaloraError } from "./types.js";
export * from "./types.js";
/** Bounds what an untrusted gateway can make the wallet buffer. */
const maxResponseBytes = 8 << 20;
async function sendRequest(url, body, signal) {
    const request = body === null ? {} : { method: "POST", body, headers: { "Content-Type": "application/json" } };
    const response = await fetch(url, { ...request, signal, redirect: "error", credentials: "omit" });
    let byteCount = 0;
    const limiter = new TransformStream({
        transform(chunk, controller) {
            if ((byteCount += chunk.length) > maxResponseBytes) {
                throw new Error(`response exceeds ${maxResponseBytes} bytes`);
            }
            controller.enqueue(chunk);
        },
    });
    return { status: response.status, body: new Uint8Array(await new Response(response.body?.pipeThrough(limiter)).arrayBuffer()) };
}
function convertError({ code, message }) {
    throw new NaloraError(code, message);
}
/** Returns the Signer of a Web Crypto Ed25519 key pair, whose private key need not be extractable. */
export async function createSigner(keys) {
    return {
        publicKey: new Uint8Array(await crypto.subtle.exportKey("raw", keys.publicKey)),
        sign: async (message) => new Uint8Array(await crypto.subtle.sign("Ed25519", keys.privateKey, message)),
    };
}
/** One account, whose every balance and result is verified by the light client. Methods reject with NaloraError. */
export class Wallet {
    address;
    #handle;
    constructor(handle) {
        this.#handle = handle;
        this.address = handle.address;
    }
    /** Loads the WebAssembly module and the checkpoint. It contacts no gateway. */
    static async open({ signer, storage, ...config }) {
        const host = {
            sendRequest,
            sign: async (message) => new Uint8Array(await signer.sign(message)),
            loadItem: async (key) => (await storage?.getItem(key)) ?? null,
            saveItem: async (key, value) => storage?.setItem(key, value),
        };
        const publicKey = Array.from(signer.publicKey, (byte) => byte.toString(16).padStart(2, "0")).join("");
        const openWallet = await loadModule();
        return new Wallet(await openWallet(JSON.stringify({ ...config, publicKey }), host).catch(convertError));
    }
    /** Catches up with the account's shard and proves the balance. Check `isStale`. */
    async getBalance() {
        const balance = JSON.parse(await this.#handle.getBalance().catch(convertError));
        return { ...balance, amount: BigInt(balance.amount), time: new Date(balance.time) };
    }
    /** Signs a payment that expires after 9 to 10 minutes. It sends nothing. */
    async signPayment({ recipient, amount, reference }) {
        const payment = JSON.stringify({ recipient: String(recipient), amount: String(amount), reference });
        return JSON.parse(await this.#handle.signPayment(payment).catch(convertError));
    }
    /** Waits up to 30 seconds on each of the payment's shards for its verified result. */
    async submitPayment(payment, onDebited) {
        const notifyDebited = () => queueMicrotask(() => onDebited?.()); // An exception must not unwind the module.
        return JSON.parse(await this.#handle.submitPayment(payment.transaction, notifyDebited).catch(convertError));
    }
}
