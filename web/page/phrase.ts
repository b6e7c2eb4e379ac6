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

/** Returns a key pair whose private key cannot be exported. */
export async function deriveKeys(phrase: string): Promise<CryptoKeyPair> {
  const encoded = new Uint8Array([...privateKeyPrefix, ...mnemonicToEntropy(phrase, wordlist)]);
  const importPrivateKey = (isExtractable: boolean) => crypto.subtle.importKey("pkcs8", encoded, "Ed25519", isExtractable, ["sign"]);
  const { kty, crv, x } = await crypto.subtle.exportKey("jwk", await importPrivateKey(true)); // Web Crypto has no other way to the public key.
  return { privateKey: await importPrivateKey(false), publicKey: await crypto.subtle.importKey("jwk", { kty, crv, x }, "Ed25519", true, ["verify"]) };
}

/** A phrase under an AES-GCM key that cannot be exported. */
export interface EncryptedPhrase {
  key: CryptoKey;
  iv: Uint8Array<ArrayBuffer>;
  ciphertext: ArrayBuffer;
}

export async function encryptPhrase(phrase: string): Promise<EncryptedPhrase> {
  const key = await crypto.subtle.generateKey({ name: "AES-GCM", length: 256 }, false, ["encrypt", "decrypt"]);
  const iv = crypto.getRandomValues(new Uint8Array(12));
  return { key, iv, ciphertext: await crypto.subtle.encrypt({ name: "AES-GCM", iv }, key, new TextEncoder().encode(phrase)) };
}

export async function decryptPhrase({ key, iv, ciphertext }: EncryptedPhrase): Promise<string> {
  return new TextDecoder().decode(await crypto.subtle.decrypt({ name: "AES-GCM", iv }, key, ciphertext));
}
