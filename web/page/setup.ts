// Creates or restores the wallet of this browser. The page never makes a key unless it is asked to.

import { NaloraError, type Network } from "../src/index.js";
import { findElement, findInput, handleSubmit, selectElement, showText } from "./dom.js";
import { InputError, normalizeAddress } from "./input.js";
import { type AccountLocation, type KeyRecord, deriveKeyRecord, loadKeyRecord, updateKeyRecord } from "./keys.js";
import { findAccounts, inspectShards, openWallet, parseShardParameter } from "./network.js";
import { encryptPhrase, generatePhrase, parsePhrase } from "./phrase.js";
import { explainReadError, formatError } from "./text.js";
import { openStoredWallet } from "./wallets.js";

/** Shows the welcome screen, and resolves once it has stored a new key. */
export function offerNewWallet(network: Network): Promise<KeyRecord> {
  const shard = parseShardParameter(network) ?? 0;
  selectElement("welcome");
  const renderLinkNotice = () => (findElement("welcome-link").hidden = !new URLSearchParams(location.hash.slice(1)).has("to"));
  renderLinkNotice();
  addEventListener("hashchange", renderLinkNotice);
  return new Promise((resolve, reject) => {
    const createWallet = async () => {
      const phrase = generatePhrase();
      const created = { ...(await deriveKeyRecord(phrase)), encryptedPhrase: await encryptPhrase(phrase), account: { shard } };
      return updateKeyRecord((stored) => stored ?? created); // Another tab may have come first.
    };
    findElement("create").onclick = () => createWallet().then(resolve, reject);
    findElement("welcome-restore").onclick = () => offerRestore(network, "welcome");
  });
}

/** Returns the account of keys that has address, or without an address the only one that exists. */
function locateAccount(network: Network, keys: CryptoKeyPair, address: string): Promise<AccountLocation> {
  return inspectShards(network, keys, async (wallets) => {
    if (address === "") {
      const accounts = await findAccounts(wallets);
      if (accounts.length === 1) {
        return { shard: accounts[0].shard };
      }
      throw new InputError(accounts.length === 0
        ? "No account with these words has received money on this network. Enter its address too."
        : `These words have several accounts. Enter the address of one: ${accounts.map(({ address }) => address).join(" or ")}.`);
    }
    const shard = wallets.findIndex((wallet) => wallet.address === address);
    if (shard >= 0) {
      return { shard };
    }
    // Only the account's key can read it, so a balance shows that the key was rotated to this one.
    const rotated = { shard: 0, address };
    const wallet = await openWallet(network, keys, rotated).catch(() => undefined);
    const balance = await wallet?.getBalance().catch(() => undefined).finally(() => wallet.close());
    if (!balance?.exists) {
      throw new InputError("The network does not confirm that these words belong to this address. Check both, and your connection.");
    }
    return rotated;
  });
}

/** Shows the form that restores a wallet and reloads the page. Its Back button cancels that, and shows the screen previousId. */
export function offerRestore(network: Network, previousId: string): void {
  let isCancelled = false;
  const showConfirmation = (warning: string) => {
    showText("restore-status", warning, "pending");
    findElement("restore-confirm").hidden = warning === "";
    findElement("restore-submit").hidden = warning !== "";
  };
  const reportFailure = (error: unknown) => {
    const text = error instanceof NaloraError ? `${explainReadError(error)} Try again, or enter your address too.` : formatError(error);
    if (!isCancelled) {
      showText("restore-status", text, "failed");
    }
  };
  const restoreWallet = async () => {
    const phrase = parsePhrase(findInput("restore-phrase").value);
    showText("restore-status", "Looking for your account…", "pending");
    const keys = await deriveKeyRecord(phrase);
    const account = await locateAccount(network, keys, normalizeAddress(findInput("restore-address").value));
    const storeWallet = () => updateKeyRecord(() => ({ ...keys, account, isBackedUp: true })).then(() => {
      findElement<HTMLFormElement>("restore").reset();
      openStoredWallet();
    });
    const stored = await loadKeyRecord();
    if (isCancelled) {
      return;
    }
    if (stored === undefined || stored.isBackedUp || stored.keyId === keys.keyId) {
      return storeWallet();
    }
    showConfirmation("This browser already has another wallet, which has no backup and may hold money. It will be listed under “Other wallets in this browser”.");
    findElement("restore-confirm").onclick = () => storeWallet().catch(reportFailure);
  };
  showConfirmation("");
  selectElement("restore");
  findElement("restore").oninput = () => showConfirmation("");
  document.onvisibilitychange = () => {
    if (document.hidden && findInput("restore-phrase").value !== "") {
      findInput("restore-phrase").value = "";
      showText("restore-status", "The words were erased from this form when you left the page.", "pending");
    }
  };
  findElement("restore-back").onclick = () => {
    isCancelled = true;
    findElement<HTMLFormElement>("restore").reset();
    selectElement(previousId);
  };
  handleSubmit("restore", () => restoreWallet().catch(reportFailure));
}
