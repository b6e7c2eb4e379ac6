import { checkDefined } from "./checks.js";
import { type Host, type MethodName, type Module, type WalletHandle, loadModule } from "./module.js";
import type {
  Authorization, AuthorizationTerms, Balance, Capture, Currency, Entry, KeyResult, Payment, PaymentResult, ProvedPayment, RecipientStatus,
  Refund, RefundTotals, RequestState, SignedPayment, SignedRequest, Signer, Tariff, WalletOptions,
} from "./types.js";
import { NaloraError } from "./types.js";

export * from "./types.js";

/** The period of a timer that exists only to keep Node.js running. */
const keepAliveIntervalMs = 60_000;
const maxDecimals = 18;

/** A lone surrogate has no encoding in UTF-8, so different strings would reach the module as one. */
function isWellFormed(text: unknown): boolean {
  return typeof text === "string" && !/\p{Surrogate}/u.test(text);
}

function checkText(name: string, text: string): string {
  if (!isWellFormed(text)) {
    throw new NaloraError("invalid_input", `${name} is ${typeof text === "string" ? JSON.stringify(text) : String(text)}, expected a string without a lone surrogate`);
  }
  return text;
}

function encodePayment({ key, recipient, amount, reference, maxFee, validUntil }: Payment): object {
  checkText("key", key === undefined ? "" : key); // JSON would encode null and NaN as no key.
  checkText("reference", reference ?? "");
  if (validUntil !== undefined && Number.isNaN(new Date(validUntil).getTime())) {
    throw new NaloraError("invalid_input", `validUntil is ${validUntil}, expected a valid Date`); // JSON would encode it as no deadline.
  }
  return { key, recipient: String(recipient), amount: String(amount), reference, maxFee: maxFee?.toString(), validUntil };
}

/** The fee is not enumerable, because JSON.stringify throws on a bigint and callers store results as JSON. */
function decodeResult<Result extends PaymentResult>(result: Result): Result {
  return Object.defineProperty(result, "fee", { value: BigInt(result.fee), enumerable: false });
}

function decodeRequest(request: SignedRequest): SignedRequest {
  return { ...request, amount: BigInt(request.amount), expiresAt: new Date(request.expiresAt) };
}

function decodeAuthorization({ id, state, remaining, guaranteed, ...terms }: any): Authorization {
  const [startsAt, expiresAt, payees] = [new Date(terms.startsAt), new Date(terms.expiresAt), terms.payees.split(" ").filter(Boolean)];
  const decoded = { id, state, remaining: BigInt(remaining), guaranteed: BigInt(guaranteed) };
  return state === "closed" ? decoded : { ...decoded, terms: { ...terms, amount: BigInt(terms.amount), startsAt, expiresAt, payees } };
}

function convertError({ code, message }: Pick<NaloraError, "code" | "message">): never {
  throw new NaloraError(code, message);
}

/** Returns the Signer of a Web Crypto Ed25519 key pair, whose private key need not be extractable. */
export async function createSigner(keys: CryptoKeyPair): Promise<Signer> {
  return {
    publicKey: new Uint8Array(await crypto.subtle.exportKey("raw", keys.publicKey)),
    sign: async (message) => new Uint8Array(await crypto.subtle.sign("Ed25519", keys.privateKey, message)),
  };
}

/** One account, whose every balance and result is verified by the light client. Methods reject with NaloraError. */
export class Wallet {
  readonly address: string;
  /** The signer's key in hexadecimal, which a payer names in an authorization. */
  readonly publicKey: string;
  readonly #module: Module;
  readonly #handle: WalletHandle;

  protected constructor(module: Module, handle: WalletHandle, publicKey: string) {
    this.publicKey = publicKey;
    this.#module = module;
    this.#handle = handle;
    this.address = handle.address;
  }

  /** Loads the WebAssembly module and the checkpoint. It contacts no gateway. */
  static async open({ signer, storage, ...config }: WalletOptions): Promise<Wallet> {
    const host: Host = {
      sign: async (message) => new Uint8Array(await signer.sign(message)),
      loadItem: async (key) => (await storage?.getItem(key)) ?? null,
      saveItem: async (key, value) => storage?.setItem(key, value),
    };
    const publicKey = Array.from(signer.publicKey, (byte) => byte.toString(16).padStart(2, "0")).join("");
    const module = await loadModule();
    return new this(module, await module.openWallet(JSON.stringify({ config, publicKey }), host).catch(convertError), publicKey);
  }

  protected async callMethod(name: MethodName, request: unknown = {}, callback?: () => void, ...files: Uint8Array[]) {
    const keepAlive = setInterval(() => {}, keepAliveIntervalMs);
    const notify = () => queueMicrotask(() => callback?.()); // An exception must not unwind the module.
    try {
      return await this.#handle[name](JSON.stringify(request), notify, ...files).catch(convertError);
    } finally {
      clearInterval(keepAlive);
    }
  }

  /** Catches up with the account's shard and proves the balance. Check `isStale`. */
  async getBalance(): Promise<Balance> {
    const { reserved, ...balance } = await this.callMethod("getBalance");
    return { ...balance, ...(reserved !== "-1" && { reserved: BigInt(reserved) }), amount: BigInt(balance.amount), time: new Date(balance.time) };
  }

  /** Proves the fee and the currency. It contacts a gateway once per epoch. */
  async getTariff(): Promise<Tariff> {
    const { fee, currencyCode: code, decimals } = await this.callMethod("getTariff");
    const currency = code === "" ? undefined : { code, decimals };
    return { fee: BigInt(fee), ...(currency && { currency }), formatAmount: (minorUnits) => this.formatAmount(minorUnits, currency) };
  }

  /** Is Tariff.formatAmount for a stored currency, so it also works offline. */
  formatAmount(minorUnits: bigint, currency?: Currency): string {
    if (BigInt.asUintN(64, minorUnits) !== minorUnits) {
      throw new NaloraError("invalid_input", `minorUnits is ${minorUnits}, expected 0 to 2 ** 64 - 1`);
    }
    const decimals = currency?.decimals ?? 0;
    if (!Number.isInteger(decimals) || decimals < 0 || decimals > maxDecimals) {
      throw new NaloraError("invalid_input", `decimals is the ${typeof decimals} ${decimals}, expected an integer from 0 to ${maxDecimals}`);
    }
    return this.#module.formatAmount(String(minorUnits), checkText("code", currency?.code ?? ""), decimals);
  }

  /**
   * Proves 1 to 1,000 consecutive entries of the history, the oldest first. lastSequence is at most Balance.entryCount.
   * With skipsExpired, the result starts after the entries that the retention of every gateway has deleted, and can be empty.
   */
  async listEntries(firstSequence: number, lastSequence: number, options?: { skipsExpired?: boolean }): Promise<Entry[]> {
    const entries: Entry[] = await this.callMethod("listEntries", { firstSequence, lastSequence, skipsExpired: options?.skipsExpired });
    return entries.map(({ time, amount, fee, balanceChange, ...entry }) => (
      { ...entry, time: new Date(time), amount: BigInt(amount), fee: BigInt(fee), balanceChange: BigInt(balanceChange) }
    ));
  }

  /** Returns the Entry.keyHash of a payment key, or undefined if the key is invalid. */
  hashKey(key: string): string | undefined {
    return isWellFormed(key) ? this.#handle.hashKey(key) : undefined;
  }

  /** Returns a random key for a payment that has no name of its own. Store it before paying. */
  generateKey(): Promise<string> {
    return this.callMethod("generateKey");
  }

  /** Rejects with invalid_input if the content of payment is invalid. It contacts no gateway, and does not check the balance. */
  async validatePayment(payment: Payment): Promise<void> {
    await this.callMethod("validatePayment", encodePayment(payment));
  }

  /** Reports whether recipient has an account, and whether its shard certifies blocks. */
  checkRecipient(recipient: string): Promise<RecipientStatus> {
    return this.callMethod("checkRecipient", String(recipient));
  }

  /** Pays, and waits up to 60 seconds for the verified result. Until that is final, repeat the call with the result's key. */
  async pay(payment: Payment, onDebited?: () => void): Promise<KeyResult> {
    return this.callMethod("pay", encodePayment(payment), onDebited).then(decodeResult);
  }

  /** Returns the result of the payment that key names. "unknown" is no proof that there is none. */
  async lookUpKey(key: string): Promise<KeyResult> {
    return this.callMethod("lookUpKey", checkText("key", key)).then(decodeResult);
  }

  /** Uses key up, for the fee. The result is "not_executed", or that of a payment that came first. */
  async cancelKey(key: string): Promise<KeyResult> {
    return this.callMethod("cancelKey", checkText("key", key)).then(decodeResult);
  }

  /** Signs a payment that expires at validUntil, or else after 10 minutes. It sends nothing. */
  async signPayment(payment: Payment): Promise<SignedPayment> {
    return this.callMethod("signPayment", encodePayment(payment));
  }

  /** Waits up to 60 seconds for the verified result. The payer's wallet cancels a payment that has expired, for a fee of at most its maxFee. */
  submitPayment(payment: SignedPayment, onDebited?: () => void): Promise<PaymentResult> {
    return this.callMethod("submitPayment", { transaction: payment.transaction, key: payment.key }, onDebited).then(decodeResult);
  }

  /** Signs a new request for a payment to this account, which lasts an hour by default. reference has at most 39 bytes. */
  async createRequest({ amount, reference = "", validForMs }: { amount: bigint; reference?: string; validForMs?: number }): Promise<SignedRequest> {
    return this.callMethod("createRequest", { amount: String(amount), reference: checkText("reference", reference), validForMs }).then(decodeRequest);
  }

  /** Returns the terms of a `nalora:` link whose signature is valid. It contacts no gateway. */
  async parseRequest(link: string): Promise<SignedRequest> {
    return this.callMethod("parseRequest", checkText("link", link)).then(decodeRequest);
  }

  /** Pays link once, however often and on whichever device it is called. Repeat the call until the result is final or "expired". */
  async payRequest(link: string, options?: { maxFee?: bigint; acceptsUnverifiedSigner?: boolean }, onDebited?: () => void): Promise<PaymentResult> {
    const request = { link: checkText("link", link), maxFee: options?.maxFee?.toString(), acceptsUnverifiedSigner: options?.acceptsUnverifiedSigner };
    return this.callMethod("payRequest", request, onDebited).then(decodeResult);
  }

  /** For the payee, it covers every payer. For any other account, it covers that account's own payment. */
  async getRequestState(link: string): Promise<RequestState> {
    return this.callMethod("getRequestState", checkText("link", link));
  }

  /** Pays a refund once, and never more than its original. Repeat the call unchanged until the result is final. */
  async refund({ originalId, id, amount, maxFee }: Refund, onDebited?: () => void): Promise<PaymentResult> {
    if (amount !== undefined && !(amount > 0n)) { // The module reads 0 as all that remains.
      throw new NaloraError("invalid_input", `amount is ${amount}, expected more than 0`);
    }
    const request = { originalId: String(originalId), id: checkText("id", id), amount: amount?.toString(), maxFee: maxFee?.toString() };
    return this.callMethod("refund", request, onDebited).then(decodeResult);
  }

  /** Proves how much of a payment to this account it has refunded. */
  async getRefundTotals(originalId: string): Promise<RefundTotals> {
    const { refunded, refundable, count } = await this.callMethod("getRefundTotals", String(originalId));
    return { refunded: BigInt(refunded), refundable: BigInt(refundable), count };
  }

  /** Creates a hold or a mandate once per key. A settled result has the ID for the payee. Repeat the call until the result is final. */
  async authorize(terms: AuthorizationTerms): Promise<KeyResult & { authorizationId?: string }> {
    const { key, reference = "", amount, maxFee, startsAt, payees } = checkDefined(terms);
    const request = {
      ...terms, key: checkText("key", key), reference: checkText("reference", reference), amount: String(amount), maxFee: maxFee?.toString(),
      startsAt: startsAt?.getTime(), payees: payees?.map(String),
    };
    return this.callMethod("authorize", request).then(decodeResult);
  }

  /** Verifies any authorization. Before delivering, a payee checks `guaranteed`, the expiry, and that the reference names its order. */
  async getAuthorization(id: string): Promise<Authorization> {
    return this.callMethod("getAuthorization", String(id)).then(decodeAuthorization);
  }

  /** Proves the authorizations that this account has given, and that have not closed. */
  async listAuthorizations(): Promise<Authorization[]> {
    return (await this.callMethod("listAuthorizations")).map(decodeAuthorization);
  }

  /** Pays all legs or none. Repeat the call unchanged until the result is final. Each of legIds is a payment that can be refunded and proved. */
  async capture(capture: Capture, onDebited?: () => void): Promise<PaymentResult & { legIds: string[] }> {
    if (checkDefined(capture).number === 0) { // The module reads 0 as the only capture.
      throw new NaloraError("invalid_input", "number is 0, expected 1 or more");
    }
    const legs = capture.legs.map(checkDefined).map(({ recipient, amount, reference = "" }) => ({ recipient, amount: String(amount), reference: checkText("reference", reference) }));
    const request = { ...capture, authorizationId: String(capture.authorizationId), legs, maxFee: capture.maxFee?.toString() };
    const result = await this.callMethod("capture", request, onDebited);
    return decodeResult({ ...result, legIds: result.legIds?.split(" ") ?? [] });
  }

  /** Closes any authorization as its payee, or a mandate as its payer. It resolves once that is proved, although a capture may have come first. */
  async release(id: string): Promise<void> {
    await this.callMethod("release", String(id));
  }

  /** Returns a text that proves a settled payment from or to this account to anybody. */
  async exportProof(id: string): Promise<string> {
    return this.callMethod("exportProof", String(id));
  }

  /** Returns the payment that a result of exportProof, or the field `proof` of a file of `nalora proof export`, proves. */
  async verifyProof(proof: string): Promise<ProvedPayment> {
    const payment = await this.callMethod("verifyProof", checkText("proof", proof));
    return { ...payment, amount: BigInt(payment.amount), time: new Date(payment.time) };
  }

  /** Ends the wallet's requests, also those for payments without a final result. It withdraws nothing. */
  async close(): Promise<void> {
    await this.callMethod("close");
  }
}
