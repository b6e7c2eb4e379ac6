// The storage of this browser's key.

import { awaitRequest, openDatabase, runTransaction } from "./database.js";

const recordName = "wallet";

/** Selects one account of a key, as in WalletOptions. */
export interface AccountLocation {
  shard: number;
  /** Present if the account's key was rotated, so that the key does not determine the address. */
  address?: string;
}

/** Versions 0.1 and 0.2 of the page stored only the key pair, whose private key cannot be exported. */
export interface KeyRecord extends CryptoKeyPair {
  phrase?: string;
  account?: AccountLocation;
  /** The owner has typed words of the phrase back. */
  isBackedUp?: boolean;
}

const openKeys = () => openDatabase("nalora-wallet", "keys");

export async function loadKeyRecord(): Promise<KeyRecord | undefined> {
  return awaitRequest((await openKeys()).transaction("keys").objectStore("keys").get(recordName));
}

/** Atomically replaces the record with the result of update. The record of another phrase is kept, under another name. */
export async function updateKeyRecord(update: (stored: KeyRecord | undefined) => KeyRecord): Promise<KeyRecord> {
  return runTransaction(await openKeys(), async (table) => {
    const stored: KeyRecord | undefined = await awaitRequest(table.get(recordName));
    const updated = update(stored);
    if (stored !== undefined && stored.phrase !== updated.phrase) {
      table.add(stored, `replaced/${crypto.randomUUID()}`);
    }
    table.put(updated, recordName);
    return updated;
  });
}

/** Changes fields of record, unless another tab has replaced it. */
export async function amendKeyRecord(record: KeyRecord, fields: Partial<KeyRecord>): Promise<void> {
  Object.assign(record, fields);
  await updateKeyRecord((stored = record) => (stored.phrase === record.phrase ? { ...stored, ...fields } : stored));
}
