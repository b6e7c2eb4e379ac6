// The wallet page of the devnet. It is not part of the npm package.
import { Wallet, createSigner } from "./index.js";
const refreshIntervalMs = 2000;
const faucetAmount = "1000000";
function findElement(id) {
    return document.getElementById(id);
}
function showText(id, text, state = "") {
    const element = findElement(id);
    element.textContent = text;
    element.dataset["state"] = state;
}
function formatError(error) {
    return error instanceof Error ? error.message : String(error);
}
function awaitRequest(request) {
    return new Promise((resolve, reject) => {
        request.onsuccess = () => resolve(request.result);
        request.onerror = () => reject(request.error);
    });
}
/** Returns this browser's key, which scripts can use but not read. */
async function loadKeys() {
    const generated = (await crypto.subtle.generateKey("Ed25519", false, ["sign", "verify"]));
    const opening = indexedDB.open("nalora-wallet", 1);
    opening.onupgradeneeded = () => opening.result.createObjectStore("keys").add(generated, "wallet");
    return awaitRequest((await awaitRequest(opening)).transaction("keys").objectStore("keys").get("wallet"));
}
async function refreshBalance(wallet) {
    const startedAt = performance.now();
    try {
        const balance = await wallet.getBalance();
        performance.measure("balance", { start: startedAt });
        showText("balance", balance.amount.toLocaleString("en-US"));
        const block = `epoch ${balance.epoch}, height ${balance.height}, ${balance.time.toLocaleTimeString()}`;
        if (balance.isStale) {
            showText("proof", `Stale: the shard has certified nothing since ${block}`, "failed");
        }
        else {
            showText("proof", `Verified ${balance.exists ? "" : "to have no account yet "}at ${block}`, "verified");
        }
    }
    catch (error) {
        showText("balance", "–");
        showText("proof", `Not verified: ${formatError(error)}`, "failed");
    }
}
/** Runs action with the buttons disabled, shows its failure, and refreshes the balance. */
async function runAction(wallet, action) {
    const controls = findElement("controls");
    controls.disabled = true;
    await action().catch((error) => showText("result", formatError(error), "failed"));
    await refreshBalance(wallet);
    controls.disabled = false;
}
/** Submits the payment stored under storageKey until its result is final, so that a reload never pays twice. */
async function finishPayment(wallet, storageKey) {
    for (let stored; (stored = localStorage.getItem(storageKey)) !== null;) {
        const payment = JSON.parse(stored);
        showText("result", `Sending ${payment.id}`);
        const result = await wallet.submitPayment(payment, () => showText("result", `Debited, waiting for the recipient's shard: ${payment.id}`));
        const status = result.reason === undefined ? result.status : `${result.status} (${result.reason})`;
        showText("result", `Payment ${status}: ${result.id}`, result.status === "settled" ? "verified" : "failed");
        if (result.isFinal) {
            localStorage.removeItem(storageKey);
        }
        else {
            await new Promise((resolve) => setTimeout(resolve, refreshIntervalMs));
        }
    }
}
async function signFormPayment(wallet) {
    const readInput = (id) => findElement(id).value;
    return wallet.signPayment({ recipient: readInput("recipient").trim(), amount: BigInt(readInput("amount")), reference: readInput("reference") });
}
async function requestFunds(wallet, faucetUrl) {
    const body = JSON.stringify({ address: wallet.address, amount: faucetAmount });
    const response = await fetch(faucetUrl, { method: "POST", body, headers: { "Content-Type": "application/json" } });
    if (!response.ok) {
        throw new Error(`The faucet answered ${response.status}: ${await response.text()}`);
    }
    showText("result", "");
}
async function startPage() {
    const network = await (await fetch("network.json")).json();
    const parameters = new URLSearchParams(location.search);
    const shard = Number(parameters.get("shard") ?? 0);
    const mode = parameters.has("strict") ? "strict" : "hops";
    const wallet = await Wallet.open({ network, shard, mode, signer: await createSigner(await loadKeys()), storage: localStorage });
    const storageKey = `nalora/${network.id}/pending/v1/${wallet.address}`;
    showText("network", `${network.genesis.name}, shard ${shard} of ${network.genesis.shards.length}`);
    showText("address", wallet.address);
    findElement("fund").hidden = network.faucet === "";
    findElement("fund").onclick = () => runAction(wallet, () => requestFunds(wallet, new URL(network.faucet).pathname));
    findElement("payment").onsubmit = (event) => {
        event.preventDefault();
        void runAction(wallet, async () => {
            localStorage.setItem(storageKey, JSON.stringify(await signFormPayment(wallet)));
            await finishPayment(wallet, storageKey);
        });
    };
    void runAction(wallet, () => finishPayment(wallet, storageKey));
    for (;;) {
        await new Promise((resolve) => setTimeout(resolve, refreshIntervalMs));
        await refreshBalance(wallet);
    }
}
startPage().catch((error) => showText("proof", formatError(error), "failed"));
