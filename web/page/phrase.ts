// The recovery phrase: the 32-byte Ed25519 seed as 24 BIP-39 words, as in `nalora wallet backup`.

import { generateMnemonic, mnemonicToEntropy, validateMnemonic } from "@scure/bip39";
import { wordlist } from "@scure/bip39/wordlists/english.js";
import { InputError } from "./input.js";

const wordCount = 24;
/** Precedes the seed in the PKCS #8 encoding of an Ed25519 key (RFC 8410). */
const privateKeyPrefix = [0x30, 0x2e, 0x02, 0x01, 0x00, 0x30, 0x05, 0x06, 0x03, 0x2b, 0x65, 0x70, 0x04, 0x22, 0x04, 0x20];

export function generatePhrase(): string {
  return generateMnemonic(wordlist, 256);
}

/** Accepts capitals, numbering and any separators. */
export function parsePhrase(text: string): string {
  const words = text.toLowerCase().match(/\p{L}+/gu) ?? [];
  const unknownIndex = words.findIndex((word) => !wordlist.includes(word));
  if (words.length !== wordCount) {
    throw new InputError(`You entered ${words.length} words, and a recovery phrase has ${wordCount}.`);
  }
  if (unknownIndex >= 0) {
    throw new InputError(`Word ${unknownIndex + 1} is not one that a recovery phrase can have. Check its spelling.`);
  }
  if (!validateMnemonic(words.join(" "), wordlist)) {
    throw new InputError("These words are not a recovery phrase. One of them is wrong, or they are in the wrong order.");
  }
  return words.join(" ");
}

export async function deriveKeys(phrase: string): Promise<CryptoKeyPair> {
  const encoded = new Uint8Array([...privateKeyPrefix, ...mnemonicToEntropy(phrase, wordlist)]);
  const privateKey = await crypto.subtle.importKey("pkcs8", encoded, "Ed25519", true, ["sign"]);
  const { kty, crv, x } = await crypto.subtle.exportKey("jwk", privateKey);
  return { privateKey, publicKey: await crypto.subtle.importKey("jwk", { kty, crv, x }, "Ed25519", true, ["verify"]) };
}
