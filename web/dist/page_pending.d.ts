import type { SignedPayment } from "./index.js";
export interface PendingPayment extends SignedPayment {
    /** The amount and the recipient. Absent in a payment that version 0.1 stored. */
    description?: string;
}
/** Stores each payment under its own name in localStorage. The tab that finishes it holds the Web Lock of that name. */
export declare class PendingPayments {
    #private;
    /** finishPayment resolves once the payment's result is final. */
    constructor(networkId: string, address: string, finishPayment: (payment: PendingPayment) => Promise<void>);
    /** Stores and finishes a new payment. */
    addPayment(payment: PendingPayment): Promise<void>;
    /** Finishes the payments whose tab was closed or reloaded. */
    resumePayments(): Promise<void>;
}
