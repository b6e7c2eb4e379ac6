// Parses what people type or paste, and payment links. Nothing here performs I/O.

import type { Currency } from "../src/types.js";

const maxReferenceBytes = 64;
/** Above every balance, and within the range that the module formats. */
const maxMinorUnits = 2n ** 63n;

/** An error whose message is written for the payer. inputId names the input that must change. */
export class InputError extends Error {
  constructor(
    message: string,
    readonly inputId?: string,
  ) {
    super(message);
  }
}

function findDecimalSeparator(locale: string): string {
  return (1.5).toLocaleString(locale).includes(",") ? "," : ".";
}

/** Removes the code or the symbol of currency from either end of text. */
function removeCurrency(text: string, { code }: Currency): string {
  const parts = code.length === 3 ? new Intl.NumberFormat("en", { style: "currency", currency: code, currencyDisplay: "narrowSymbol" }).formatToParts(0) : [];
  for (const name of [code, ...parts.filter(({ type }) => type === "currency").map(({ value }) => value.toUpperCase())]) {
    if (text.startsWith(name) || text.endsWith(name)) {
      return text.replace(name, "").trim();
    }
  }
  return text;
}

/**
 * Returns the minor units of text, which is in the currency if the network names one. One point or comma before exactly three
 * digits can separate decimals or thousands, so it is accepted only if the currency and the locale agree on its meaning.
 */
export function parseAmount(text: string, currency: Currency | undefined, locale: string): bigint {
  const decimals = currency?.decimals ?? 0;
  const refuseAmount = (message: string): never => {
    throw new InputError(message, "amount");
  };
  const normalized = text.replace(/[！-～]/g, (fullWidth) => fullWidth.normalize("NFKC")).toUpperCase().trim();
  const number = (currency ? removeCurrency(normalized, currency) : normalized).replace(/[\s'’]/g, " ");
  const grouped = /^(?<whole>[1-9]\d{0,2}(?<group>[ ,.])(?:\d{2}\k<group>)*\d{3}(?:\k<group>\d{3})*)(?:(?!\k<group>)[.,](?<fraction>\d*))?$/.exec(number);
  const ungrouped = /^(?=.*\d)(?<whole>\d*)(?:(?<separator>[.,])(?<fraction>\d*))?$/.exec(number);
  let match = grouped ?? ungrouped;
  if (grouped && ungrouped) {
    const isDecimalSeparator = ungrouped.groups?.["separator"] === findDecimalSeparator(locale);
    if (isDecimalSeparator !== decimals >= 3) {
      refuseAmount(`“${number}” can be read in two ways. Write thousands without a separator${decimals === 0 ? "" : `, and decimals as in ${formatInput(10n ** BigInt(decimals), currency, locale)}`}.`);
    }
    match = isDecimalSeparator ? ungrouped : grouped;
  }
  if (match?.groups === undefined) {
    return refuseAmount(`Enter the amount as a number, such as ${formatInput(25n * 10n ** BigInt(decimals), currency, locale)}.`);
  }
  const { whole, fraction = "" } = match.groups;
  if (fraction.length > decimals) {
    refuseAmount(decimals === 0 ? "The amount must be a whole number." : `The amount can have at most ${decimals} decimals.`);
  }
  const minorUnits = BigInt(whole.replace(/\D/g, "") + fraction.padEnd(decimals, "0"));
  if (minorUnits === 0n || minorUnits >= maxMinorUnits) {
    refuseAmount(minorUnits === 0n ? "The amount must be more than zero." : "The amount is larger than any account can hold.");
  }
  return minorUnits;
}

/** Returns the text that parseAmount reads as minorUnits. */
export function formatInput(minorUnits: bigint, currency: Currency | undefined, locale: string): string {
  const decimals = currency?.decimals ?? 0;
  const digits = String(minorUnits).padStart(decimals + 1, "0");
  return decimals === 0 ? digits : digits.slice(0, -decimals) + findDecimalSeparator(locale) + digits.slice(-decimals);
}

/** Groups the thousands of an amount such as "1200.50 EUR", with the separators that parseAmount assumes for locale. */
export function localizeAmount(text: string, locale: string): string {
  const separator = findDecimalSeparator(locale);
  return text.replace(".", separator).replace(/^\d+/, (digits) => BigInt(digits).toLocaleString(separator === "," ? "de-DE" : "en-US"));
}

/** Undoes what keyboards and messengers add to an address: capitals, line breaks and invisible characters. */
export function normalizeAddress(text: string): string {
  return text.replace(/[\s\p{Cf}]/gu, "").toLowerCase();
}

export function parseReference(text: string): string {
  const reference = text.trim();
  const byteCount = new TextEncoder().encode(reference).length;
  if (byteCount > maxReferenceBytes) {
    const explanation = byteCount === reference.length ? "" : " Accented letters and other scripts take several bytes each.";
    throw new InputError(`The reference has ${byteCount} bytes, and at most ${maxReferenceBytes} fit.${explanation}`, "reference");
  }
  return reference;
}

/** What a payee asks for. */
export interface PaymentRequest {
  recipient: string;
  /** In minor units. */
  amount?: bigint;
  reference: string;
}

/** The request is in the fragment, which browsers do not send to the server. */
export function formatLink(pageUrl: string, networkId: string, { recipient, amount, reference }: PaymentRequest): string {
  const fields = Object.entries({ to: recipient, amount: String(amount ?? ""), reference, network: networkId });
  return `${pageUrl}#${new URLSearchParams(fields.filter(([, value]) => value !== ""))}`;
}

/** Returns undefined if text is no payment link. */
export function parseLink(text: string, networkId: string): PaymentRequest | undefined {
  const fields = new URLSearchParams(/#(.*)/s.exec(text.trim())?.[1]);
  const [recipient, amount] = [fields.get("to"), fields.get("amount")];
  if (recipient === null) {
    return undefined;
  }
  if (fields.get("network") !== networkId) { // It is the last field, so a truncated amount is never accepted.
    throw new InputError("This payment link is for another network, or it was cut short. Ask the recipient for a new one.");
  }
  if ((amount !== null && !/^\d{1,19}$/.test(amount)) || new Set(fields.keys()).size !== [...fields.keys()].length) {
    throw new InputError("This payment link is damaged. Ask the recipient for a new one.");
  }
  return { recipient, amount: amount === null ? undefined : BigInt(amount), reference: fields.get("reference") ?? "" };
}
