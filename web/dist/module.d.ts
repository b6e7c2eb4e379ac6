import "./wasm_exec.js";
/** What the module needs from JavaScript. No function throws; each rejects instead. */
export interface Host {
    sendRequest(url: string, body: string | null, signal: AbortSignal): Promise<{
        status: number;
        body: Uint8Array;
    }>;
    sign(message: Uint8Array<ArrayBuffer>): Promise<Uint8Array>;
    loadItem(key: string): Promise<string | null>;
    saveItem(key: string, value: string): Promise<void>;
}
export interface WalletHandle {
    address: string;
    getBalance(): Promise<string>;
    signPayment(payment: string): Promise<string>;
    submitPayment(transaction: string, onDebited: () => void): Promise<string>;
}
type OpenWallet = (config: string, host: Host) => Promise<WalletHandle>;
/** Starts the module once. After a failure the next call tries again. */
export declare function loadModule(): Promise<OpenWallet>;
export {};
