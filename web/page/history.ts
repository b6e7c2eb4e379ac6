// Searches the part of the account's history that the page does not show.

import type { Entry, Wallet } from "../src/index.js";

/** The limit of one call of Wallet.listEntries. */
export const maxListedEntries = 1000;
const maxSearchedEntries = 10 * maxListedEntries;

/** Returns the newest entry up to lastSequence that isMatch accepts. It rejects if it cannot read all entries and has found none. */
export async function findNewestEntry(wallet: Wallet, lastSequence: number, isMatch: (entry: Entry) => boolean): Promise<Entry | undefined> {
  for (let last = lastSequence; last > 0; last -= maxListedEntries) {
    const first = Math.max(1, last - maxListedEntries + 1);
    const entries = await wallet.listEntries(first, last, { skipsExpired: true });
    const found = entries.filter(isMatch).at(-1);
    if (found !== undefined) {
      return found;
    }
    if (entries.length <= last - first || (first > 1 && lastSequence - first + 1 >= maxSearchedEntries)) {
      throw new Error(`the entries before ${last - entries.length + 1} were not searched`);
    }
  }
  return undefined;
}
