// The wallet page of the devnet. It is not part of the npm package.
import { Wallet, createSigner } from "./index.js";
import { AccountState } from "./page_account.js";
import { Payer } from "./page_payer.js";
import { IntentStore, loadKeys } from "./page_store.js";
import { describeIntent, formatAmount, formatError, formatIntentState, parseAmount, validateReference } from "./page_text.js";
const refreshIntervalMs = 2000;
const paymentValidityMs = 10 * 60_000;
const faucetAmount = "1000000";
function findElement(id) {
    return document.getElementById(id);
}
/** Leaves an unchanged element alone, so that a selection stays and screen readers do not repeat it. */
function showMessage(element, { text, state }) {
    if (element.textContent !== text) {
        element.textContent = text;
    }
    element.dataset["state"] = state ?? "";
}
function showText(id, text, state) {
    showMessage(findElement(id), { text, state });
}
function readInput(id) {
    return findElement(id).value;
}
/** Renders the account and the stored intents, and turns the form into an intent. */
class WalletPage {
    #wallet;
    #store;
    #payer;
    #account;
    /** What stands below the form until it is edited: the name of the intent that it stored, or a message. */
    #formResult = { text: "" };
    #isSubmitting = false;
    #endRefreshDelay = () => { };
    constructor(wallet, store) {
        this.#wallet = wallet;
        this.#store = store;
        this.#payer = new Payer(wallet, store, () => {
            this.#renderIntents();
            this.#endRefreshDelay();
        });
        this.#account = new AccountState(wallet, this.#payer);
    }
    /** Never resolves. faucetUrl is empty on a network without a faucet. */
    async run(faucetUrl) {
        const form = findElement("payment");
        form.oninput = () => this.#setFormResult({ text: "" });
        form.onsubmit = (event) => {
            event.preventDefault();
            void this.#submitForm(form);
        };
        findElement("fund").hidden = faucetUrl === "";
        findElement("fund").onclick = () => this.#requestFunds(new URL(faucetUrl).pathname);
        this.#store.watchChanges(() => this.#syncIntents());
        await this.#payer.syncIntents();
        for (;;) {
            const delay = new Promise((resolve) => {
                this.#endRefreshDelay = resolve;
                setTimeout(resolve, refreshIntervalMs);
            });
            await this.#account.refresh();
            this.#renderAccount();
            await delay;
        }
    }
    async #syncIntents() {
        try {
            await this.#payer.syncIntents();
        }
        catch (error) {
            const text = `The browser's storage failed: ${formatError(error)}. Reload the page to see the pending payments before you pay again.`;
            this.#setFormResult({ text, state: "failed" });
        }
    }
    async #submitForm(form) {
        if (this.#isSubmitting) {
            return;
        }
        this.#isSubmitting = true;
        try {
            const name = await this.#queueFormIntent();
            form.reset(); // The second tap of a double tap finds no payment to send.
            this.#setFormResult(name);
            void this.#syncIntents();
        }
        catch (error) {
            this.#setFormResult({ text: `Not sent, and nothing was charged. ${formatError(error)}`, state: "failed" });
        }
        this.#isSubmitting = false;
    }
    /** Returns the name of the intent. No step performs I/O, so the intent is queued before the tab can close. */
    async #queueFormIntent() {
        if (this.#account.verified === undefined) {
            throw new Error("The balance and the fee are not verified yet");
        }
        const { balance, tariff } = this.#account.verified;
        const [recipient, amount, reference] = [readInput("recipient").trim(), parseAmount(tariff, readInput("amount")), readInput("reference")];
        validateReference(reference);
        const reserved = this.#account.sumReservedAmounts();
        if (amount + tariff.fee + reserved > balance.amount) {
            const deduction = reserved === 0n ? "" : `, less ${formatAmount(tariff, reserved)} for payments that it may not include yet`;
            const fee = formatAmount(tariff, tariff.fee);
            throw new Error(`The amount plus the fee of ${fee} exceeds the balance of ${formatAmount(tariff, balance.amount)}${deduction}`);
        }
        await this.#wallet.validatePayment({ recipient, amount, reference });
        const key = await this.#wallet.generateKey();
        const validUntil = this.#account.estimateBlockTime() + paymentValidityMs;
        const description = `${formatAmount(tariff, amount)} to ${recipient}${reference === "" ? "" : `, reference “${reference}”`}`;
        this.#store.queueIntent({ key, recipient, amount: String(amount), reference, maxFee: String(tariff.fee), validUntil }, description);
        return key;
    }
    async #requestFunds(faucetPath) {
        const button = findElement("fund");
        button.disabled = true;
        try {
            const body = JSON.stringify({ address: this.#wallet.address, amount: faucetAmount });
            const response = await fetch(faucetPath, { method: "POST", body, headers: { "Content-Type": "application/json" } });
            if (!response.ok) {
                throw new Error(`status ${response.status}: ${await response.text()}`);
            }
            this.#endRefreshDelay();
        }
        catch (error) {
            this.#setFormResult({ text: `The faucet failed: ${formatError(error)}`, state: "failed" });
        }
        button.disabled = false;
    }
    #setFormResult(result) {
        this.#formResult = result;
        this.#renderCost();
        this.#renderIntents();
    }
    #renderAccount() {
        const { verified, error } = this.#account;
        if (verified === undefined) {
            return showText("proof", `Not verified: ${formatError(error)}`, "failed");
        }
        const { balance, tariff } = verified;
        const block = `epoch ${balance.epoch}, height ${balance.height}, ${balance.time.toLocaleTimeString()}`;
        if (error !== undefined) {
            showText("proof", `Not verified since ${block}: ${formatError(error)}`, "failed");
        }
        else if (balance.isStale) {
            const cause = balance.clockWarning === undefined ? "the shard has certified nothing since" : "by this device's clock, the newest block is old:";
            showText("proof", `Stale: ${cause} ${block}`, "failed");
        }
        else {
            showText("proof", `Verified ${balance.exists ? "" : "to have no account yet "}at ${block}`, "verified");
        }
        showText("clock", balance.clockWarning === undefined ? "" : `Warning: ${balance.clockWarning}.`, "failed");
        showText("balance", formatAmount(tariff, balance.amount));
        showText("unit", tariff.currency?.code ?? "minor units");
        findElement("controls").disabled = false;
        this.#renderCost();
        this.#renderIntents();
    }
    /** Shows what Send would cost. */
    #renderCost() {
        const tariff = this.#account.verified?.tariff;
        if (tariff === undefined) {
            return;
        }
        const fee = formatAmount(tariff, tariff.fee);
        try {
            const amount = parseAmount(tariff, readInput("amount"));
            showText("cost", `${formatAmount(tariff, amount)} plus a fee of ${fee}: ${formatAmount(tariff, amount + tariff.fee)}`);
        }
        catch {
            showText("cost", `Fee: ${fee}`); // Send reports an invalid amount.
        }
    }
    #formatState(intent) {
        return formatIntentState(intent, this.#payer.getProgress(intent), this.#account.verified?.tariff);
    }
    #renderIntents() {
        const { intents } = this.#payer;
        const formIntent = intents.find(({ name }) => name === this.#formResult);
        if (typeof this.#formResult !== "string") {
            showMessage(findElement("result"), this.#formResult);
        }
        else {
            showMessage(findElement("result"), formIntent ? this.#formatState(formIntent) : { text: "Sending…", state: "pending" });
        }
        const pending = intents.filter((intent) => intent.outcome === undefined && intent !== formIntent).map(describeIntent);
        showText("pending", pending.length === 0 ? "" : `Already being paid: ${pending.join("; ")}. Send makes another payment.`, "pending");
        const list = findElement("payments");
        findElement("activity").hidden = intents.length === 0;
        [...list.children].slice(intents.length).forEach((row) => row.remove());
        intents.forEach((intent, index) => {
            const row = list.children[index] ?? list.appendChild(findElement("payment-row").content.children[0].cloneNode(true));
            showMessage(row.children[0], this.#formatState(intent));
            showMessage(row.children[1], { text: intent.outcome?.id ? `Transaction ${intent.outcome.id}` : "" });
        });
    }
}
async function startPage() {
    const network = await (await fetch("network.json")).json();
    const parameters = new URLSearchParams(location.search);
    const shard = Number(parameters.get("shard") ?? 0);
    const mode = parameters.has("strict") ? "strict" : "hops";
    const wallet = await Wallet.open({ network, shard, mode, signer: await createSigner(await loadKeys()), storage: localStorage });
    showText("network", `${network.genesis.name}, shard ${shard} of ${network.genesis.shards.length}`);
    showText("address", wallet.address);
    await new WalletPage(wallet, await IntentStore.open(network.id, wallet.address)).run(network.faucet);
}
startPage().catch((error) => showText("proof", formatError(error), "failed"));
