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

const channel = new BroadcastChannel("nalora-wallet");
const openKeys = () => openDatabase("nalora-wallet", "keys");

export async function loadKeyRecord(): Promise<KeyRecord | undefined> {
  return awaitRequest((await openKeys()).transaction("keys").objectStore("keys").get(recordName));
}

/** Atomically replaces the record with the result of update. The record of another phrase or account is kept, under another name. */
export async function updateKeyRecord(update: (stored: KeyRecord | undefined) => KeyRecord): Promise<KeyRecord> {
  const record = await runTransaction(await openKeys(), async (table) => {
    const stored: KeyRecord | undefined = await awaitRequest(table.get(recordName));
    const updated = update(stored);
    const { phrase, account = updated.account } = stored ?? updated;
    if (phrase !== updated.phrase || account?.shard !== updated.account?.shard || account?.address !== updated.account?.address) {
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

/** Changes fields of record, unless another tab has replaced it. */
export async function amendKeyRecord(record: KeyRecord, fields: Partial<KeyRecord>): Promise<void> {
  Object.assign(record, fields);
  await updateKeyRecord((stored = record) => (stored.phrase === record.phrase ? { ...stored, ...fields } : stored));
}
