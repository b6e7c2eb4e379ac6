import "./wasm_exec.js";
/** What the module needs from JavaScript. No function throws; each rejects instead. */
export interface Host {
    sign(message: Uint8Array<ArrayBuffer>): Promise<Uint8Array>;
    loadItem(key: string): Promise<string | null>;
    saveItem(key: string, value: string): Promise<void>;
}
export type MethodName = "getBalance" | "getTariff" | "generateKey" | "validatePayment" | "pay" | "lookUpKey" | "cancelKey" | "signPayment" | "submitPayment" | "close";
export type WalletHandle = {
    address: string;
} & Record<MethodName, (request: string, notify: () => void) => Promise<string>>;
export interface Module {
    openWallet(config: string, host: Host): Promise<WalletHandle>;
    formatAmount(minorUnits: string, currencyCode: string, decimals: number): string;
}
/** Starts the module once. After a failure the next call tries again. */
export declare function loadModule(): Promise<Module>;
