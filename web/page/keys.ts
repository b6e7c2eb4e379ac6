// The storage of this browser's key.

import { awaitRequest, openDatabase, runTransaction } from "./database.js";
import { type EncryptedPhrase, deriveKeys, encryptPhrase } from "./phrase.js";

const recordName = "wallet";

/** Selects one account of a key, as in WalletOptions. */
export interface AccountLocation {
  shard: number;
  /** Present if the account's key was rotated, so that the key does not determine the address. */
  address?: string;
}

/** The private key cannot be exported. Versions 0.1 and 0.2 of the page stored only the key pair. */
export interface KeyRecord extends CryptoKeyPair {
  /** The result of exportKeyId, which a transaction cannot await. */
  keyId?: string;
  /** Is erased once the owner has typed words of it back. */
  encryptedPhrase?: EncryptedPhrase;
  account?: AccountLocation;
  /** The owner has typed words of the phrase. */
  isBackedUp?: boolean;
}

/** Versions 0.3 and 0.4 stored the phrase in plaintext, beside a private key that can be exported. */
type PlaintextRecord = KeyRecord & { phrase?: string };

const channel = new BroadcastChannel("nalora-wallet");
const openKeys = () => openDatabase("nalora-wallet", "keys");

export async function exportKeyId({ publicKey }: CryptoKeyPair): Promise<string> {
  return String((await crypto.subtle.exportKey("jwk", publicKey)).x);
}

/** Returns the fields of a record that follow from phrase, without the phrase. */
export async function deriveKeyRecord(phrase: string): Promise<KeyRecord> {
  const keys = await deriveKeys(phrase);
  return { ...keys, keyId: await exportKeyId(keys) };
}

/** Atomically replaces each record for which update returns another. */
async function updateMatchingRecords(update: (stored: PlaintextRecord, name: IDBValidKey) => KeyRecord | undefined): Promise<void> {
  await runTransaction(await openKeys(), async (table) => {
    const [names, records] = await Promise.all([awaitRequest(table.getAllKeys()), awaitRequest(table.getAll())]);
    for (const [index, name] of names.entries()) {
      const updated = update(records[index], name);
      if (updated !== undefined) {
        table.put(updated, name);
      }
    }
  });
  channel.postMessage(null);
}

/** Encrypts every phrase that an earlier version has stored, also one with a backup, and replaces its exportable key. */
export async function migrateKeyRecords(): Promise<void> {
  const records: [IDBValidKey, PlaintextRecord][] = await listKeyRecords();
  for (const plaintext of new Set(records.flatMap(([, { phrase }]) => phrase ?? []))) {
    const fields = { ...(await deriveKeyRecord(plaintext)), encryptedPhrase: await encryptPhrase(plaintext) };
    await updateMatchingRecords(({ phrase, ...stored }) => (phrase === plaintext ? { ...stored, ...fields } : undefined));
  }
}

export async function loadKeyRecord(): Promise<KeyRecord | undefined> {
  return awaitRequest((await openKeys()).transaction("keys").objectStore("keys").get(recordName));
}

/** Atomically replaces the record with the result of update. The record of another key or account is kept, under another name. */
export async function updateKeyRecord(update: (stored: KeyRecord | undefined) => KeyRecord): Promise<KeyRecord> {
  const record = await runTransaction(await openKeys(), async (table) => {
    const stored: KeyRecord | undefined = await awaitRequest(table.get(recordName));
    const updated = update(stored);
    const { keyId, account = updated.account } = stored ?? updated;
    if (keyId !== updated.keyId || account?.shard !== updated.account?.shard || account?.address !== updated.account?.address) {
      table.add(stored, `replaced/${crypto.randomUUID()}`);
    }
    table.put(updated, recordName);
    return updated;
  });
  channel.postMessage(null);
  return record;
}

/** Returns every record with its name, including the one that the page opens. */
export async function listKeyRecords(): Promise<[IDBValidKey, KeyRecord][]> {
  const table = (await openKeys()).transaction("keys").objectStore("keys");
  const [names, records] = await Promise.all([awaitRequest(table.getAllKeys()), awaitRequest(table.getAll())]);
  return names.map((name, index) => [name, records[index]]);
}

/** Atomically exchanges the record with name and the one that the page opens. */
export async function selectKeyRecord(name: IDBValidKey): Promise<void> {
  await runTransaction(await openKeys(), async (table) => {
    const [selected, previous] = await Promise.all([name, recordName].map((key) => awaitRequest(table.get(key))));
    table.put(previous, name);
    table.put(selected, recordName);
  });
  channel.postMessage(null);
}

/** Calls listener after another tab has changed a record. */
export function watchKeyRecords(listener: () => void): void {
  channel.onmessage = listener;
}

/** Stores the account of a key of version 0.1 or 0.2, unless another tab has replaced its record. */
export async function storeAccount(record: KeyRecord, account: AccountLocation): Promise<void> {
  record.account = account;
  await updateMatchingRecords((stored, name) => (name === recordName && stored.account === undefined ? { ...stored, account } : undefined));
}

/** Records the backup and erases the phrase, in every record of the key: another tab may have opened another wallet meanwhile. */
export async function recordBackup(record: KeyRecord): Promise<void> {
  await updateMatchingRecords(({ encryptedPhrase: _, ...stored }) => (stored.keyId === record.keyId ? { ...stored, isBackedUp: true } : undefined));
  Object.assign(record, { isBackedUp: true, encryptedPhrase: undefined });
}
