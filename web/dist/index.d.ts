import { type MethodName, type Module, type WalletHandle } from "./module.js";
import type { Authorization, AuthorizationTerms, Balance, Capture, Currency, Entry, KeyResult, Payment, PaymentResult, ProvedPayment, RecipientStatus, Refund, RefundTotals, RequestState, SignedPayment, SignedRequest, Signer, Tariff, WalletOptions } from "./types.js";
export * from "./types.js";
/** Returns the Signer of a Web Crypto Ed25519 key pair, whose private key need not be extractable. */
export declare function createSigner(keys: CryptoKeyPair): Promise<Signer>;
/** One account, whose every balance and result is verified by the light client. Methods reject with NaloraError. */
export declare class Wallet {
    #private;
    readonly address: string;
    /** The signer's key in hexadecimal, which a payer names in an authorization. */
    readonly publicKey: string;
    protected constructor(module: Module, handle: WalletHandle, publicKey: string);
    /** Loads the WebAssembly module and the checkpoint. It contacts no gateway. */
    static open({ signer, storage, ...config }: WalletOptions): Promise<Wallet>;
    protected callMethod(name: MethodName, request?: unknown, callback?: () => void, ...files: Uint8Array[]): Promise<any>;
    /** Catches up with the account's shard and proves the balance. Check `isStale`. */
    getBalance(): Promise<Balance>;
    /** Proves the fee and the currency. It contacts a gateway once per epoch. */
    getTariff(): Promise<Tariff>;
    /** Is Tariff.formatAmount for a stored currency, so it also works offline. */
    formatAmount(minorUnits: bigint, currency?: Currency): string;
    /**
     * Proves 1 to 1,000 consecutive entries of the history, the oldest first. lastSequence is at most Balance.entryCount.
     * With skipsExpired, the result starts after the entries that the retention of every gateway has deleted, and can be empty.
     */
    listEntries(firstSequence: number, lastSequence: number, options?: {
        skipsExpired?: boolean;
    }): Promise<Entry[]>;
    /** Returns the Entry.keyHash of a payment key, or undefined if the key is invalid. */
    hashKey(key: string): string | undefined;
    /** Returns a random key for a payment that has no name of its own. Store it before paying. */
    generateKey(): Promise<string>;
    /** Rejects with invalid_input if the content of payment is invalid. It contacts no gateway, and does not check the balance. */
    validatePayment(payment: Payment): Promise<void>;
    /** Reports whether recipient has an account, and whether its shard certifies blocks. */
    checkRecipient(recipient: string): Promise<RecipientStatus>;
    /** Pays, and waits up to 60 seconds for the verified result. Until that is final, repeat the call with the result's key. */
    pay(payment: Payment, onDebited?: () => void): Promise<KeyResult>;
    /** Returns the result of the payment that key names. "unknown" is no proof that there is none. */
    lookUpKey(key: string): Promise<KeyResult>;
    /** Uses key up, for the fee. The result is "not_executed", or that of a payment that came first. */
    cancelKey(key: string): Promise<KeyResult>;
    /** Signs a payment that expires at validUntil, or else after 10 minutes. It sends nothing. */
    signPayment(payment: Payment): Promise<SignedPayment>;
    /** Waits up to 60 seconds for the verified result. The payer's wallet cancels a payment that has expired, for a fee of at most its maxFee. */
    submitPayment(payment: SignedPayment, onDebited?: () => void): Promise<PaymentResult>;
    /** Signs a new request for a payment to this account, which lasts an hour by default. reference has at most 39 bytes. */
    createRequest({ amount, reference, validForMs }: {
        amount: bigint;
        reference?: string;
        validForMs?: number;
    }): Promise<SignedRequest>;
    /** Returns the terms of a `nalora:` link whose signature is valid. It contacts no gateway. */
    parseRequest(link: string): Promise<SignedRequest>;
    /** Pays link once, however often and on whichever device it is called. Repeat the call until the result is final or "expired". */
    payRequest(link: string, options?: {
        maxFee?: bigint;
        acceptsUnverifiedSigner?: boolean;
    }, onDebited?: () => void): Promise<PaymentResult>;
    /** For the payee, it covers every payer. For any other account, it covers that account's own payment. */
    getRequestState(link: string): Promise<RequestState>;
    /** Pays a refund once, and never more than its original. Repeat the call unchanged until the result is final. */
    refund({ originalId, id, amount, maxFee }: Refund, onDebited?: () => void): Promise<PaymentResult>;
    /** Proves how much of a payment to this account it has refunded. */
    getRefundTotals(originalId: string): Promise<RefundTotals>;
    /** Creates a hold or a mandate once per key. A settled result has the ID for the payee. Repeat the call until the result is final. */
    authorize(terms: AuthorizationTerms): Promise<KeyResult & {
        authorizationId?: string;
    }>;
    /** Verifies any authorization. Before delivering, a payee checks `guaranteed`, the expiry, and that the reference names its order. */
    getAuthorization(id: string): Promise<Authorization>;
    /** Proves the authorizations that this account has given, and that have not closed. */
    listAuthorizations(): Promise<Authorization[]>;
    /** Pays all legs or none. Repeat the call unchanged until the result is final. Each of legIds is a payment that can be refunded and proved. */
    capture(capture: Capture, onDebited?: () => void): Promise<PaymentResult & {
        legIds: string[];
    }>;
    /** Closes any authorization as its payee, or a mandate as its payer. It resolves once that is proved, although a capture may have come first. */
    release(id: string): Promise<void>;
    /** Returns a text that proves a settled payment from or to this account to anybody. */
    exportProof(id: string): Promise<string>;
    /** Returns the payment that a result of exportProof, or the field `proof` of a file of `nalora proof export`, proves. */
    verifyProof(proof: string): Promise<ProvedPayment>;
    /** Ends the wallet's requests, also those for payments without a final result. It withdraws nothing. */
    close(): Promise<void>;
}
