import "go:wasm_exec";
/** What the module needs from JavaScript. No function throws; each rejects instead. */
export interface Host {
    sign(message: Uint8Array<ArrayBuffer>): Promise<Uint8Array>;
    loadItem(key: string): Promise<string | null>;
    saveItem(key: string, value: string): Promise<void>;
}
export type MethodName = "getBalance" | "listEntries" | "getTariff" | "generateKey" | "validatePayment" | "checkRecipient" | "pay" | "lookUpKey" | "cancelKey" | "signPayment" | "submitPayment" | "createRequest" | "parseRequest" | "payRequest" | "getRequestState" | "refund" | "getRefundTotals" | "authorize" | "getAuthorization" | "listAuthorizations" | "capture" | "release" | "exportProof" | "verifyProof" | "payMessage" | "exportStatement" | "close";
export interface WalletHandle extends Record<MethodName, (request: string, notify: () => void, ...files: Uint8Array[]) => Promise<any>> {
    address: string;
    hashKey(key: string): string | undefined;
}
export interface Module {
    openWallet(config: string, host: Host): Promise<WalletHandle>;
    formatAmount(minorUnits: string, currencyCode: string, decimals: number): string;
}
/** Starts the module once. After a failure the next call tries again. */
export declare function loadModule(): Promise<Module>;
