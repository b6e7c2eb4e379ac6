// Lists the other wallets of this browser, so that a restore never hides a key.

import { findElement, showMessage } from "./dom.js";
import { IntentStore } from "./intents.js";
import { type KeyRecord, exportKeyId, listKeyRecords, selectKeyRecord, watchKeyRecords } from "./keys.js";
import { type PageNetwork, openWallet } from "./network.js";
import { describeIntent } from "./text.js";

/** Reloads the page without a shard in its URL, which would select another account. */
export function openStoredWallet(): void {
  history.replaceState(null, "", location.pathname + location.hash);
  location.reload();
}

/** One account can have several keys, such as a revoked one and a recovery key, so a row is identified by both. */
async function buildRowId(record: KeyRecord, address: string): Promise<string> {
  return `${address}/${await exportKeyId(record)}`;
}

/** Only the open wallet repeats its payments. */
async function describePendingPayments(networkId: string, address: string): Promise<string> {
  const pending = (await IntentStore.readIntents(networkId, address)).filter(({ outcome }) => outcome === undefined).map(describeIntent);
  return pending.length === 0 ? "" : `Unfinished: ${pending.join("; ")}. Open this wallet to learn the result before you pay that again.`;
}

async function renderWalletList(network: PageNetwork, ownRecord: KeyRecord, ownAddress: string): Promise<void> {
  const rows = new Map<string, HTMLElement>();
  for (const [name, record] of await listKeyRecords()) {
    const wallet = await openWallet(network, record, record.account ?? { shard: 0 }).catch(() => undefined);
    await wallet?.close();
    const row = findElement<HTMLTemplateElement>("wallet-row").content.children[0].cloneNode(true) as HTMLElement;
    const [address, backup, button] = row.children as HTMLCollectionOf<HTMLElement>;
    showMessage(address, { text: wallet?.address ?? "A wallet of another network" });
    const usage = wallet?.address === ownAddress ? "Another key of this account." : wallet && (await describePendingPayments(network.id, wallet.address));
    const notices = [usage, record.isBackedUp ? "" : "No backup: only this browser has its key."];
    showMessage(backup, { text: notices.join(" ").trim(), state: "pending" });
    button.onclick = () => {
      findElement("wallet-list").inert = true; // A second exchange would undo the first.
      void selectKeyRecord(name).finally(openStoredWallet);
    };
    rows.set(await buildRowId(record, wallet?.address ?? String(name)), row);
  }
  rows.delete(await buildRowId(ownRecord, ownAddress));
  findElement("wallet-list").replaceChildren(...rows.values());
  findElement("other-wallets").hidden = rows.size === 0;
}

export function startWalletList(network: PageNetwork, ownRecord: KeyRecord, ownAddress: string): void {
  let rendering = renderWalletList(network, ownRecord, ownAddress);
  watchKeyRecords(() => (rendering = rendering.then(() => renderWalletList(network, ownRecord, ownAddress))));
}
