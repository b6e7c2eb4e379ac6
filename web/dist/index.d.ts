import { type Balance, type Payment, type PaymentResult, type SignedPayment, type Signer, type WalletOptions } from "./types.js";
export * from "./types.js";
/** Returns the Signer of a Web Crypto Ed25519 key pair, whose private key need not be extractable. */
export declare function createSigner(keys: CryptoKeyPair): Promise<Signer>;
/** One account, whose every balance and result is verified by the light client. Methods reject with NaloraError. */
export declare class Wallet {
    #private;
    readonly address: string;
    private constructor();
    /** Loads the WebAssembly module and the checkpoint. It contacts no gateway. */
    static open({ signer, storage, ...config }: WalletOptions): Promise<Wallet>;
    /** Catches up with the account's shard and proves the balance. Check `isStale`. */
    getBalance(): Promise<Balance>;
    /** Signs a payment that expires after 9 to 10 minutes. It sends nothing. */
    signPayment({ recipient, amount, reference }: Payment): Promise<SignedPayment>;
    /** Waits up to 30 seconds on each of the payment's shards for its verified result. */
    submitPayment(payment: SignedPayment, onDebited?: () => void): Promise<PaymentResult>;
}
