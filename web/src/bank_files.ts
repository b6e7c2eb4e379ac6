// The entry point "@nalora/light-client/bank-files": the whole package, with a larger module whose Wallet also has ISO 20022 files.

import { Wallet as BasicWallet } from "./index.js";
import { checkDefined } from "./checks.js";
import { NaloraError, type WalletOptions } from "./types.js";

export * from "./index.js";

/** The bytes of a file. A message states its own encoding, so a string must be encoded by its caller. */
export type FileContent = Uint8Array;

/** Each option has the effect of the named flag of `nalora pay`, and errors name it by that flag. */
export interface PayMessageOptions {
  /** --accounts: a CSV file or a workbook with the columns iban and address. */
  accounts?: FileContent;
  /** --total, in minor units. Only a message without a CtrlSum needs it. */
  total?: bigint;
  /** --max-fee */
  maxFee?: bigint;
  /** --yes: the payer's consent after the error unready_recipients. */
  acceptsUnreadyRecipients?: boolean;
  /** --omit-long-remittance */
  omitsLongRemittance?: boolean;
  /** --pay-early */
  paysEarly?: boolean;
  /** --allow-duplicates */
  allowsDuplicates?: boolean;
  /** --duplicate-days */
  duplicateDays?: number;
  /** --ignore-batch */
  ignoredBatchIds?: string[];
  /** --retry-rejected */
  retriesRejected?: boolean;
  /** --withdraw */
  withdraws?: boolean;
  /** --dry-run */
  isDryRun?: boolean;
}

/** The verified state of a message's transfers, over all calls on all devices. */
export interface MessageReport {
  messageId: string;
  /** Each transfer is settled, rejected or withdrawn. */
  isFinal: boolean;
  /** Why it is not final. */
  detail?: string;
  transferCount: number;
  settledCount: number;
  rejectedCount: number;
  withdrawnCount: number;
  settledAmount: bigint;
  fees: bigint;
  /** The pain.002 message. */
  statusReport: string;
}

const payOptionNames = [
  "accounts", "total", "maxFee", "acceptsUnreadyRecipients", "omitsLongRemittance", "paysEarly", "allowsDuplicates", "duplicateDays",
  "ignoredBatchIds", "retriesRejected", "withdraws", "isDryRun",
];

/** A mistyped isDryRun would pay, and a mistyped bound would select another period. */
function checkOptions<Options extends object>(options: Options, names: string[]): Options {
  const unknownName = Object.keys(options).find((name) => !names.includes(name));
  if (unknownName !== undefined) {
    throw new NaloraError("invalid_input", `option ${unknownName} is unknown, expected ${names.join(", ")}`);
  }
  return checkDefined(options);
}

function checkFile(name: string, content: FileContent): FileContent {
  if (!(content instanceof Uint8Array)) {
    throw new NaloraError("invalid_input", `${name} has the type ${typeof content}, expected the file's bytes as a Uint8Array`);
  }
  return content;
}

export class Wallet extends BasicWallet {
  static override open(options: WalletOptions): Promise<Wallet> {
    return super.open(options) as Promise<Wallet>;
  }

  /** Pays each transfer of a pain.001 message once per MsgId, from any device. Repeat the call unchanged until the report is final. */
  async payMessage(message: FileContent, options: PayMessageOptions = {}): Promise<MessageReport> {
    const { accounts = new Uint8Array(), total, maxFee, ignoredBatchIds, ...flags } = checkOptions(options, payOptionNames);
    if (total === 0n || flags.duplicateDays === 0) { // The module reads 0 as the default.
      throw new NaloraError("invalid_input", "total or duplicateDays is 0, expected 1 or more");
    }
    const request = { ...flags, total: total?.toString(), maxFee: maxFee?.toString(), ignoredBatchIds: ignoredBatchIds?.join(" ") };
    const report = await this.callMethod("payMessage", request, undefined, checkFile("accounts", accounts), checkFile("message", message));
    return { ...report, settledAmount: BigInt(report.settledAmount), fees: BigInt(report.fees) };
  }

  /** Returns the camt.053 message of a period. A bound is a date in UTC, or an RFC 3339 time whose offset the message's dates get. */
  async exportStatement(options: { from?: string; before?: string; accounts?: FileContent } = {}): Promise<string> {
    const { from, before, accounts = new Uint8Array() } = checkOptions(options, ["from", "before", "accounts"]);
    return this.callMethod("exportStatement", { from, before }, undefined, checkFile("accounts", accounts));
  }
}
