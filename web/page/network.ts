// Opens wallets on the network that the page's server describes.

import { type Network, Wallet, createSigner } from "../src/index.js";
import { InputError } from "./input.js";
import type { AccountLocation } from "./keys.js";

/** The content of network.json. faucet is empty on a network without one. */
export type PageNetwork = Network & { id: string; faucet: string };

export async function fetchNetwork(): Promise<PageNetwork> {
  return (await fetch("network.json")).json();
}

export async function openWallet(network: Network, keys: CryptoKeyPair, account: AccountLocation): Promise<Wallet> {
  const mode = new URLSearchParams(location.search).has("strict") ? "strict" : "hops";
  return Wallet.open({ network, ...account, mode, signer: await createSigner(keys), storage: localStorage });
}

/** Returns the shard in the page's URL, if it names one. */
export function parseShardParameter({ genesis }: Network): number | undefined {
  const text = new URLSearchParams(location.search).get("shard");
  if (text !== null && !(/^\d+$/.test(text) && Number(text) < genesis.shards.length)) {
    throw new InputError(`The page's URL names the shard “${text}”, and this network has the shards 0 to ${genesis.shards.length - 1}.`);
  }
  return text === null ? undefined : Number(text);
}

/** Calls inspect with a wallet of keys on each shard, and closes them. */
export async function inspectShards<T>(network: Network, keys: CryptoKeyPair, inspect: (wallets: Wallet[]) => Promise<T>): Promise<T> {
  const wallets = await Promise.all(network.genesis.shards.map((_, shard) => openWallet(network, keys, { shard })));
  return inspect(wallets).finally(() => Promise.all(wallets.map((wallet) => wallet.close())));
}

/** Returns the accounts of wallets that exist, the highest balance first. It fails if any shard does not respond. */
export async function findAccounts(wallets: Wallet[]): Promise<{ shard: number; address: string }[]> {
  const accounts = await Promise.all(wallets.map(async (wallet, shard) => ({ shard, address: wallet.address, ...(await wallet.getBalance()) })));
  return accounts.filter(({ exists }) => exists).sort((first, second) => Number(second.amount - first.amount));
}

/** Deletes what the page has verified about network, and reloads it. Keys and intents stay. */
export function resetVerification(network: PageNetwork): void {
  const prefixes = ["checkpoint", "height", "signing", "snapshot", "request"].map((kind) => `nalora/${network.id}/${kind}/`);
  Object.keys(localStorage).filter((name) => prefixes.some((prefix) => name.startsWith(prefix))).forEach((name) => localStorage.removeItem(name));
  location.reload();
}
