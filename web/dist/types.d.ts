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
}
/** An Ed25519 key, which never enters the WebAssembly module. */
export interface Signer {
    /** 32 bytes. */
    publicKey: Uint8Array;
    /** Returns the 64-byte signature of message. */
    sign(message: Uint8Array<ArrayBuffer>): Promise<Uint8Array>;
}
/** Keeps checkpoints across restarts. `localStorage` is one. */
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
    /** False if the address is proved to have no account yet. */
    exists: boolean;
    /** True if no gateway proves a block of the last 10 seconds, as on a stalled shard. */
    isStale: boolean;
    epoch: number;
    height: number;
    time: Date;
}
export interface Payment {
    recipient: string;
    /** In minor units. */
    amount: bigint;
    /** At most 64 bytes of UTF-8, which reach the payee. */
    reference?: string;
}
/** Store it as JSON until its result is final. Submitting it again can never pay twice. */
export interface SignedPayment {
    id: string;
    transaction: string;
}
/** All but "unknown" are proved. After "unknown" or "debited", submit the same SignedPayment again. */
export type Status = "settled" | "rejected" | "not_executed" | "debited" | "unknown";
export interface PaymentResult {
    id: string;
    status: Status;
    isFinal: boolean;
    /** Why it was rejected, or why the result is not final. */
    reason?: string;
}
/**
 * - invalid_input: an option or a payment is invalid, and nothing was sent.
 * - unconfirmed: too few witnesses agreed on a new epoch.
 * - conflict: the shard has two certified histories. The storage holds the evidence, under a key that ends in "/evidence".
 * - unavailable: no gateway gave a valid answer.
 */
export type ErrorCode = "invalid_input" | "unconfirmed" | "conflict" | "unavailable";
export declare class NaloraError extends Error {
    readonly code: ErrorCode;
    readonly name = "NaloraError";
    constructor(code: ErrorCode, message: string);
}
