// The wallet page of the devnet. It is not part of the npm package.

import { NaloraError, type Wallet } from "../src/index.js";
import { loadModule } from "../src/module.js";
import { AccountState, type Snapshot, loadSnapshot } from "./account.js";
import { renderActivity } from "./activity.js";
import { AuthorizationPanel } from "./authorizations.js";
import { startBackupPanel } from "./backup.js";
import { renderBalance, renderUnverified } from "./balance.js";
import { findElement, selectElement, showText } from "./dom.js";
import { IntentStore } from "./intents.js";
import { type AccountLocation, type KeyRecord, exportKeyId, loadKeyRecord, migrateKeyRecords, storeAccount } from "./keys.js";
import { type PageNetwork, fetchNetwork, findAccounts, inspectShards, openWallet, parseShardParameter, resetVerification } from "./network.js";
import { Payer } from "./payer.js";
import { startFaucet, startReceivePanel } from "./receive.js";
import { SendForm } from "./send.js";
import { offerNewWallet, offerRestore } from "./setup.js";
import { formatError } from "./text.js";
import { startWalletList } from "./wallets.js";

const refreshIntervalMs = 2000;
/** In a stall each refresh asks every gateway of the shard. */
const stalledRefreshIntervalMs = 6000;
const retryDelayMs = 2000;

/** Repeats an operation that needs the network until it succeeds, and shows snapshot meanwhile. */
async function retryUntilLoaded<T>(operation: () => Promise<T>, snapshot?: Snapshot): Promise<T> {
  for (;;) {
    try {
      return await operation();
    } catch (error) {
      if (error instanceof NaloraError && error.code === "invalid_input") {
        throw error;
      }
      renderUnverified(snapshot, "", error);
      await new Promise((resolve) => setTimeout(resolve, retryDelayMs));
    }
  }
}

/** Returns the stored account, unless the URL names another shard. Earlier versions of the page stored no account. */
async function selectAccount(network: PageNetwork, record: KeyRecord): Promise<AccountLocation> {
  const shard = parseShardParameter(network);
  if (record.account === undefined && shard === undefined) {
    const [found] = await retryUntilLoaded(() => inspectShards(network, record, findAccounts));
    if (found !== undefined) {
      await storeAccount(record, { shard: found.shard });
    }
  }
  const stored = record.account;
  if (stored === undefined || (shard !== undefined && (shard !== stored.shard || stored.address !== undefined))) {
    findElement("other-account").hidden = stored === undefined;
    return { shard: shard ?? 0 };
  }
  return stored;
}

async function buildSnapshotKey(network: PageNetwork, record: KeyRecord, { shard, address }: AccountLocation): Promise<string> {
  return `nalora/${network.id}/snapshot/v1/${await exportKeyId(record)}/${address ?? shard}`;
}

/** Never resolves. */
async function runWallet(network: PageNetwork, record: KeyRecord, wallet: Wallet, snapshotKey: string): Promise<void> {
  let endRefreshDelay = () => {};
  const store = await IntentStore.open(network.id, wallet.address);
  const payer = new Payer(wallet, store, () => {
    renderPage();
    endRefreshDelay();
  });
  const account = new AccountState(wallet, payer, snapshotKey);
  const form = new SendForm({ wallet, account, payer, store, networkId: network.id });
  const renderRequest = startReceivePanel(network, wallet, account);
  const authorizations = new AuthorizationPanel(wallet, account, network.id);
  const renderPage = () => {
    authorizations.render();
    renderBalance(account);
    renderRequest();
    renderActivity(wallet, account, payer);
    // The link is removed from the URL, so that a reload after its payment does not offer it again.
    if (account.verified !== undefined && form.applyLink(location.hash)) {
      history.replaceState(null, "", location.pathname + location.search);
    }
    form.render();
    const isEmpty = account.verified?.balance.amount === 0n && payer.intents.every(({ outcome }) => outcome !== undefined);
    findElement("replace").hidden = !(record.isBackedUp || isEmpty);
    findElement("replace-hint").hidden = !findElement("replace").hidden;
  };
  startFaucet(network, wallet.address, () => endRefreshDelay());
  startBackupPanel(record, wallet.address, navigator.storage.persist());
  startWalletList(network, record, wallet.address);
  findElement("replace").onclick = () => offerRestore(network, "wallet");
  findElement("reset-verification").onclick = () => void wallet.close().finally(() => resetVerification(network));
  findElement("older").onclick = () => account.readOlderEntries().then(renderPage);
  store.watchChanges(() => form.syncIntents());
  for (const eventName of ["online", "offline", "hashchange", "visibilitychange"]) {
    addEventListener(eventName, () => {
      renderPage();
      endRefreshDelay();
    });
  }
  setInterval(() => renderBalance(account), refreshIntervalMs); // A balance ages while its refresh hangs.
  await payer.syncIntents();
  for (;;) {
    const delay = new Promise<void>((resolve) => {
      endRefreshDelay = resolve;
      if (!document.hidden) {
        setTimeout(resolve, account.verified?.isStalled ? stalledRefreshIntervalMs : refreshIntervalMs);
      }
    });
    await account.refreshBalance();
    renderPage();
    void account.readNewEntries().then(renderPage);
    await delay;
  }
}

async function startPage(): Promise<void> {
  if (!isSecureContext) {
    throw new Error("Browsers keep keys only for pages on https:// or on localhost.");
  }
  loadModule().catch(() => {}); // Wallet.open tries again.
  document.querySelectorAll<HTMLElement>("[role=tab]").forEach((tab) => (tab.onclick = () => selectElement(tab.getAttribute("aria-controls") ?? "")));
  const [stored, network] = await Promise.all([migrateKeyRecords().then(loadKeyRecord), retryUntilLoaded(fetchNetwork)]);
  showText("network", network.genesis.name);
  const record = stored ?? (await offerNewWallet(network));
  selectElement("wallet");
  const account = await selectAccount(network, record);
  const snapshotKey = await buildSnapshotKey(network, record, account);
  const snapshot = loadSnapshot(snapshotKey);
  renderUnverified(snapshot, "Loading the wallet…");
  const wallet = await retryUntilLoaded(() => openWallet(network, record, account), snapshot);
  navigator.serviceWorker?.register("worker.js").catch(console.warn); // Only now, so that it does not download the module again.
  await runWallet(network, record, wallet, snapshotKey);
}

startPage().catch((error) => {
  showText("failure-reason", formatError(error));
  selectElement("failure");
});
