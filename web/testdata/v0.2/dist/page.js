// The wallet page of the devnet. It is not part of the npm package.
import { Wallet, createSigner } from "./index.js";
import { PendingPayments } from "./page_pending.js";
const refreshIntervalMs = 2000;
const faucetAmount = "1000000";
/** The tariff that the page shows, and so the one that a payment is signed under. */
let shownTariff;
function findElement(id) {
    return document.getElementById(id);
}
function showText(id, text, state = "") {
    const element = findElement(id);
    element.textContent = text;
    element.dataset["state"] = state;
}
function readInput(id) {
    return findElement(id).value;
}
function formatAmount(tariff, minorUnits) {
    return tariff.formatAmount(minorUnits).replace(/^\d+/, (digits) => BigInt(digits).toLocaleString("en-US"));
}
/** Returns the amount of the form in minor units. It is typed in the currency, if the network names one. */
function parseAmount({ currency }) {
    const decimals = currency?.decimals ?? 0;
    // With three or more decimals, a comma could also separate thousands.
    const [, whole, fraction = ""] = (decimals < 3 ? /^(\d+)(?:[.,](\d+))?$/ : /^(\d+)(?:\.(\d+))?$/).exec(readInput("amount").trim()) ?? [];
    if (whole === undefined || fraction.length > decimals) {
        const expected = decimals === 0 ? "a whole number" : `a number with at most ${decimals} decimals`;
        throw new Error(`The amount must be ${expected}, without separators for thousands`);
    }
    return BigInt(whole + fraction.padEnd(decimals, "0"));
}
/** Shows what Send would cost. */
function showCost() {
    if (shownTariff === undefined) {
        return;
    }
    const fee = formatAmount(shownTariff, shownTariff.fee);
    try {
        const amount = parseAmount(shownTariff);
        showText("cost", `${formatAmount(shownTariff, amount)} plus a fee of ${fee}: ${formatAmount(shownTariff, amount + shownTariff.fee)}`);
    }
    catch {
        showText("cost", `Fee: ${fee}`); // Send reports an invalid amount.
    }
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
        shownTariff = await wallet.getTariff();
        showText("balance", formatAmount(shownTariff, balance.amount));
        showText("unit", shownTariff.currency?.code ?? "minor units");
        showCost();
        const block = `epoch ${balance.epoch}, height ${balance.height}, ${balance.time.toLocaleTimeString()}`;
        if (balance.isStale) {
            showText("proof", `Stale: ${balance.clockWarning ?? `the shard has certified nothing since ${block}`}`, "failed");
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
/** Submits payment until its result is final. */
async function finishPayment(wallet, payment) {
    const subject = payment.description === undefined ? "" : ` (${payment.description})`;
    for (;;) {
        showText("result", `Sending${subject}: ${payment.id}`);
        const showDebit = () => showText("result", `Debited, waiting for the recipient's shard${subject}: ${payment.id}`);
        const result = await wallet.submitPayment(payment, showDebit);
        const reason = result.reason === undefined ? "" : `. Reason: ${result.reason}`;
        showText("result", `Payment ${result.status}${subject}: ${result.id}${reason}`, result.status === "settled" ? "verified" : "failed");
        if (result.isFinal) {
            return;
        }
        await new Promise((resolve) => setTimeout(resolve, refreshIntervalMs));
    }
}
/** Signs the payment of the form under a new key and the fee that is shown. */
async function signFormPayment(wallet) {
    const tariff = shownTariff;
    if (tariff === undefined) {
        throw new Error("The fee is not verified yet");
    }
    const [recipient, amount] = [readInput("recipient").trim(), parseAmount(tariff)];
    const signed = await wallet.signPayment({ recipient, amount, reference: readInput("reference"), maxFee: tariff.fee });
    return { ...signed, description: `${formatAmount(tariff, amount)} to ${recipient}` };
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
    const pending = new PendingPayments(network.id, wallet.address, (payment) => finishPayment(wallet, payment));
    showText("network", `${network.genesis.name}, shard ${shard} of ${network.genesis.shards.length}`);
    showText("address", wallet.address);
    findElement("fund").hidden = network.faucet === "";
    findElement("fund").onclick = () => runAction(wallet, () => requestFunds(wallet, new URL(network.faucet).pathname));
    const form = findElement("payment");
    form.oninput = showCost;
    form.onsubmit = (event) => {
        event.preventDefault();
        if (findElement("controls").disabled) {
            return;
        }
        void runAction(wallet, async () => {
            const payment = await signFormPayment(wallet);
            form.reset(); // A payment can settle between the taps of a double tap. The second one then finds no payment to send.
            showCost();
            await pending.addPayment(payment);
        });
    };
    void runAction(wallet, () => pending.resumePayments());
    for (;;) {
        await new Promise((resolve) => setTimeout(resolve, refreshIntervalMs));
        await refreshBalance(wallet);
    }
}
startPage().catch((error) => showText("proof", formatError(error), "failed"));
