/** A gateway. Gateways of one operator count as one witness. */
export interface Gateway {
    shard: number;
    url: string;
    operator: string;
}
/** The root of trust. It must ship with the application, and never come from a gateway. */
export interface Network {
    /** The parsed genesis.json. */
    genesis: {
        name: string;
        shards: unknown[];
    };
    gateways: Gateway[];
    /** The number of other operators that must confirm a new epoch. The default is 2. */
    witnesses?: number;
    /** The union's parsed gateway list file at the time of the application's release. The wallet accepts no older list. */
    gatewayList?: {
        current: unknown;
    };
    /** Uses exactly `gateways`. By default, the newest list that the union has signed replaces them. */
    pinGateways?: boolean;
}
/** An Ed25519 key, which never enters the WebAssembly module. */
export interface Signer {
    /** 32 bytes. */
    publicKey: Uint8Array;
    /** Returns the 64-byte signature of message. */
    sign(message: Uint8Array<ArrayBuffer>): Promise<Uint8Array>;
}
/** Keeps checkpoints, and the fee and key count of the last payment, across restarts. `localStorage` is one. */
export interface CheckpointStorage {
    getItem(key: string): string | null | Promise<string | null>;
    setItem(key: string, value: string): void | Promise<void>;
}
export interface WalletOptions {
    network: Network;
    signer: Signer;
    /** The shard of the address that derives from the signer's key. The default is 0. */
    shard?: number;
    /** The address of an account whose key was rotated. It replaces `shard`. */
    address?: string;
    /** Without it, every wallet starts from the genesis. */
    storage?: CheckpointStorage;
    /** "strict" verifies every stake document. The default is "hops". */
    mode?: "hops" | "strict";
}
/** A verified balance, and the block that proves it. */
export interface Balance {
    /** In minor units. */
    amount: bigint;
    /** What holds have taken from amount, in minor units. It is absent if the gateway's release cannot prove it. */
    reserved?: bigint;
    /** False if the address is proved to have no account yet. */
    exists: boolean;
    /** True if no gateway proves a block of the last 10 seconds, as on a stalled shard. */
    isStale: boolean;
    epoch: number;
    height: number;
    time: Date;
    /** The number of entries in the account's history, and so the sequence number of the newest one. */
    entryCount: number;
    /** Present if the gateways say that the local clock is wrong, which can make a current balance look stale. */
    clockWarning?: string;
    /** Present with clockWarning. It is positive if the local clock is ahead. */
    clockOffsetMs?: number;
}
/** One verified entry in the history of the account. Amounts are minor units. */
export interface Entry {
    /** Counts from 1, without a gap. */
    sequence: number;
    /** A debit is a payment from the account and a credit is one to it. The receipt kinds in the API reference explain the others.
     * "unknown" needs a newer release of this package: its balanceChange is 0, whatever its effect was. */
    kind: "debit" | "credit" | "rejected" | "cancelled" | "imported" | "void" | "fees" | "release" | "forfeit" | "issued" | "redeemed" | "frozen" | "unfrozen" | "authorization_opened" | "authorization_captured" | "authorization_closed" | "unknown";
    time: Date;
    /** The transaction. */
    id: string;
    /** The address of the payee or the payer. It is the account's own for an operation such as a key rotation. */
    counterparty: string;
    amount: bigint;
    fee: bigint;
    /** What the entry added to the balance. It is negative for a payment and for a fee. */
    balanceChange: bigint;
    /** Chosen by the payer, so treat it as untrusted text. Bytes that are not UTF-8 read as U+FFFD. */
    reference: string;
    /** Why the payment was rejected. */
    reason?: string;
    /** `hashKey` of the key that this account used. */
    keyHash?: string;
    /** Present in the three kinds of an authorization. */
    authorizationId?: string;
    /** The debit or credit is one leg of a capture. */
    isCapture?: boolean;
}
/** How people read amounts. One major unit is 10 ** decimals minor units. */
export interface Currency {
    code: string;
    decimals: number;
}
/** The verified fee and currency of the account's shard. Both change only between epochs. */
export interface Tariff {
    /** What each payment costs, in minor units. */
    fee: bigint;
    /** Absent if the network names none. */
    currency?: Currency;
    /** Returns "25.00 EUR" for 2500n, or "2500 minor units" without a currency. */
    formatAmount(minorUnits: bigint): string;
}
/**
 * With any status but "ready", ask the payer before you pay. Whether an account exists is a gateway's statement without a proof.
 * - missing: the address has never received money.
 * - stalled: its shard does not certify blocks, so the credit would wait.
 * - unchecked: no gateway of its shard has responded.
 */
export type RecipientStatus = "ready" | "missing" | "stalled" | "unchecked";
export interface Payment {
    /**
     * Names the payment within its account, in 1 to 255 bytes of UTF-8: use the ID of your own record. One key pays once, from
     * any device. The default is a new random key, so equal payments without a key are separate payments.
     */
    key?: string;
    recipient: string;
    /** In minor units. */
    amount: bigint;
    /** At most 64 bytes of UTF-8, which reach the payee. */
    reference?: string;
    /** The highest fee that the payment may cost, in minor units. The default is the fee in force. */
    maxFee?: bigint;
    /** The latest block time at which the payment can execute, at most 24 hours ahead. Count it from `Balance.time`. */
    validUntil?: Date;
}
/** A request that its payee has signed. */
export interface SignedRequest {
    /** Store it with your order, and show it to the payer. */
    link: string;
    payee: string;
    amount: bigint;
    reference: string;
    expiresAt: Date;
    /** The reference of the entries that pay it. */
    paymentReference: string;
}
/** Only "paid" is final: a payment from another shard that was debited in time is credited however late. */
export type RequestState = "open" | "paid" | "expired";
export interface Refund {
    /** The Entry.id of a credit. */
    originalId: string;
    /** Names the refund among those of its original, in 1 to 40 ASCII characters without spaces. */
    id: string;
    /** In minor units. The default is all that remains. */
    amount?: bigint;
    maxFee?: bigint;
}
/** Amounts are minor units. */
export interface RefundTotals {
    refunded: bigint;
    refundable: bigint;
    /** The number of refunds, including rejected ones. */
    count: number;
}
/** Lets a key collect from the account. */
export interface AuthorizationTerms {
    /** As in Payment. Store it before the call. */
    key: string;
    /** A hold reserves amount, and only its payee can release it. A mandate reserves nothing, and its payer can revoke it. */
    type: "hold" | "mandate";
    /** The payee's `Wallet.publicKey`. */
    captureKey: string;
    /** In minor units: the sum of all captures, or with a period of those in each. */
    amount: bigint;
    reference?: string;
    /** The default is 7 days for a hold, and 366 for a mandate. */
    validForMs?: number;
    startsAt?: Date;
    periodSeconds?: number;
    periodMonths?: number;
    /** The SHA-256 hash, in hexadecimal, of the 32 bytes that a capture of the hold must disclose. */
    hashLock?: string;
    /** The only addresses that captures can pay. By default the payee chooses any. */
    payees?: string[];
    maxFee?: bigint;
}
/** The verified state of an authorization. Amounts are minor units. */
export interface Authorization {
    id: string;
    state: "open" | "expired" | "closed";
    /** What captures can take now, at most. */
    remaining: bigint;
    /** What this wallet can collect until the expiry, unless the union later freezes the payer. It is 0 for a mandate, a hash lock or a frozen payer. */
    guaranteed: bigint;
    /** Absent once it is closed. */
    terms?: Pick<AuthorizationTerms, "type" | "captureKey" | "amount" | "periodSeconds" | "periodMonths" | "hashLock"> & {
        payer: string;
        reference: string;
        startsAt: Date;
        expiresAt: Date;
        payees: string[];
        nextNumber: number;
        isPayerFrozen: boolean;
    };
}
export interface Capture {
    authorizationId: string;
    /** Counts the captures from 1 without gaps, and one number pays once. Without it this is the only capture, and it is final. */
    number?: number;
    /** 1 to 8 payments. Each recipient, by default this wallet, gets its amount minus the fee. */
    legs: {
        recipient?: string;
        amount: bigint;
        reference?: string;
    }[];
    /** Closes the authorization, and returns the rest of a hold. */
    isFinal?: boolean;
    preimage?: string;
    /** Of each leg. */
    maxFee?: bigint;
}
export interface ProvedPayment {
    id: string;
    sender: string;
    recipient: string;
    amount: bigint;
    reference: string;
    time: Date;
}
/** Store it as JSON until its result is final. Submitting it again can never pay twice. */
export interface SignedPayment {
    id: string;
    transaction: string;
    /** Absent in a payment that version 0.1 signed. */
    key?: string;
}
/**
 * - settled, rejected, not_executed: final and proved.
 * - debited: proved. The recipient's shard will credit it.
 * - expired (from `pay` with `validUntil`, from `payRequest`, or from `submitPayment` if its cancellation is refused): proved. The key was unused after the deadline, and no fee was charged.
 *   Stop repeating the call. It is not final for the key, which can still pay with a later `validUntil`.
 * - conflict: the key names a payment with another recipient, amount or reference.
 * - refused (only in a KeyResult), unknown: nothing is proved, and it may still execute.
 *   Repeat the call with the same key or SignedPayment.
 */
export type Status = "settled" | "rejected" | "not_executed" | "debited" | "expired" | "conflict" | "refused" | "unknown";
export interface PaymentResult {
    /** The transaction that executed, or else the newest one that was signed. Empty if there is none. */
    id: string;
    status: Status;
    isFinal: boolean;
    /** The fee that is proved to be charged, in minor units, also for a rejection or a cancellation. It is not enumerable. */
    readonly fee: bigint;
    /** Why it was rejected, or why the result is not final. */
    reason?: string;
    /** The unverified code with which a gateway refused the payment, such as "fee_above_limit". */
    refusalCode?: string;
}
export interface KeyResult extends PaymentResult {
    key: string;
}
/**
 * - invalid_input: an option or a payment is invalid, and nothing was sent.
 * - unconfirmed: too few witnesses agreed on a new epoch.
 * - conflict: the shard has two certified histories. The storage holds the evidence, under a key that ends in "/evidence".
 * - other_branch: no gateway proves a chain that extends the checkpoint. If the union confirms that it has reverted blocks, clear the storage.
 * - key_refused: a gateway says that the key may not read the account, as after a key rotation, and no other served the request.
 * - unverified_signer: a request is not provably signed by its payee. Pay it only with the payer's consent, as `acceptsUnverifiedSigner`.
 * - unready_recipients: a recipient of a pain.001 message has no account, or is on a stalled shard. Nothing was paid.
 * - payout_refused: a check of a pain.001 message against the account's balance, fee or earlier payments has failed. Nothing was paid.
 * - unavailable: no gateway gave a valid response, or the module failed to load. Repeat the call.
 */
export type ErrorCode = "invalid_input" | "unconfirmed" | "conflict" | "other_branch" | "key_refused" | "unverified_signer" | "unready_recipients" | "payout_refused" | "unavailable";
export declare class NaloraError extends Error {
    readonly code: ErrorCode;
    readonly name = "NaloraError";
    constructor(code: ErrorCode, message: string);
}
