// Shows the address and a payment link, as text and as a QR code.

import { encode } from "uqr";
import type { Wallet } from "../src/index.js";
import type { AccountState } from "./account.js";
import { copyText, findElement, findInput, showMessage, showText } from "./dom.js";
import { formatLink, parseAmount, parseReference } from "./input.js";
import type { PageNetwork } from "./network.js";
import { RequestTracker, type StoredRequest } from "./request.js";
import { type AmountFormatter, type Message, formatError, formatTime, shortenAddress } from "./text.js";

const faucetAmount = "1000000";

function drawQrCode(text: string): void {
  const { data, size } = encode(text, { ecc: "M", border: 4 });
  const squares = data.flatMap((row, y) => row.map((isDark, x) => (isDark ? `M${x} ${y}h1v1h-1z` : "")));
  findElement("qr").setAttribute("viewBox", `0 0 ${size} ${size}`);
  findElement("qr-path").setAttribute("d", squares.join(""));
}

function describeRequestState({ amount, reference, credits }: StoredRequest, formatAmount: AmountFormatter): Message {
  const newest = credits.at(-1);
  if (newest === undefined) {
    return { text: `Waiting for a payment with the reference “${reference}”.` };
  }
  const receivedAmount = credits.reduce((sum, credit) => sum + BigInt(credit.amount), 0n);
  const excess = receivedAmount - BigInt(amount ?? receivedAmount);
  const source = `${credits.length > 1 ? `in ${credits.length} payments, the last ` : ""}from ${shortenAddress(newest.payer)} on ${formatTime(new Date(newest.time))}`;
  if (excess < 0n) {
    return { text: `Not paid in full: ${formatAmount(-excess)} is missing. Only ${formatAmount(receivedAmount)} arrived for “${reference}” ${source}.`, state: "failed" };
  }
  const remark = excess > 0n ? ` That is ${formatAmount(excess)} more than you asked for.` : "";
  return { text: `Paid. Received ${formatAmount(receivedAmount)} ${source}, for “${reference}”.${remark}`, state: "verified" };
}

/** Returns the function that renders the request, and checks the entries that are new since its last call. */
export function startReceivePanel(network: PageNetwork, wallet: Wallet, account: AccountState): () => void {
  const [{ address }, tracker] = [wallet, new RequestTracker(wallet, account, network.id)];
  let link = "";
  /** Why the inputs are no request. */
  let inputError: unknown;
  /** The number of entries when the inputs last changed, or when the page first verified it. */
  let earlierEntryCount: number | undefined;
  const renderOtherCredit = () => {
    const { request } = tracker;
    earlierEntryCount ??= account.verified?.balance.entryCount;
    // The first verified count can already include credits that followed the request.
    const credit = account.entries.find(({ kind, sequence, time }) => kind === "credit" &&
      (sequence > (earlierEntryCount ?? Infinity) || time.getTime() > (request?.blockTime ?? Infinity)) &&
      (request === undefined || (sequence <= request.checkedSequence && request.credits.every((paying) => paying.sequence !== sequence))));
    const text = credit && `${account.formatAmount(credit.amount)} arrived from ${shortenAddress(credit.counterparty)} on ${formatTime(credit.time)}, ${
      credit.reference === "" ? "without a reference" : `with the reference “${credit.reference}”`}.`;
    showText("other-credit", text === undefined ? "" : `${request === undefined ? "" : "Not for this request: "}${text}`);
  };
  const renderLink = () => {
    const amount = tracker.request?.amount === undefined ? undefined : BigInt(tracker.request.amount);
    const [previousLink, signed] = [link, tracker.request?.signed];
    const hasExpired = signed !== undefined && account.verified !== undefined && account.estimateBlockTime() > signed.expiresAt;
    link = inputError || hasExpired ? "" : signed?.link ?? formatLink(location.origin + location.pathname, network.id, { recipient: address, amount, reference: tracker.request?.reference ?? "" });
    findElement<HTMLButtonElement>("share").disabled = findElement<HTMLButtonElement>("copy-link").disabled = link === "";
    if (link === "") {
      findElement("qr-path").setAttribute("d", ""); // The code of an earlier amount must not be paid.
      return showText("qr-caption", hasExpired ? "The link has expired. Make a new request." : formatError(inputError), "failed");
    }
    if (link !== previousLink) {
      drawQrCode(link);
    }
    showText("qr-caption", amount === undefined ? "Scan to pay this wallet" : `Scan to pay ${account.formatAmount(amount)}${
      signed === undefined ? "" : ` until ${formatTime(new Date(signed.expiresAt))}. A second scan pays nothing.`}`);
  };
  const renderRequest = () => {
    renderLink();
    showMessage(findElement("received"), tracker.request === undefined ? { text: "" } : describeRequestState(tracker.request, account.formatAmount));
    findElement("new-request").hidden = tracker.request === undefined;
    findElement("sign-request").hidden = tracker.request?.amount === undefined || tracker.request.signed !== undefined || tracker.request.credits.length > 0;
    renderOtherCredit();
    tracker.checkNewEntries().then((hasChanged) => hasChanged && renderRequest(), console.warn); // The next refresh tries again.
  };
  const applyInputs = () => {
    const inputs = { amount: findInput("request-amount").value.trim(), reference: findInput("request-reference").value };
    [inputError, earlierEntryCount] = [undefined, undefined];
    showText("receive-status", "");
    try {
      tracker.clearRequest();
      if (inputs.amount !== "" && account.snapshot === undefined) {
        throw new Error("An amount needs the network's currency, which is not verified yet.");
      }
      const amount = inputs.amount === "" ? undefined : parseAmount(inputs.amount, account.snapshot?.currency, navigator.language);
      const reference = parseReference(inputs.reference);
      if (amount !== undefined || reference !== "") {
        tracker.replaceRequest(inputs, amount, reference);
      }
    } catch (error) {
      inputError = error;
    }
    renderRequest();
  };
  const signRequest = async () => {
    const { request } = tracker;
    if (request?.amount !== undefined) {
      const { link, amount, expiresAt, paymentReference } = await wallet.createRequest({ amount: BigInt(request.amount), reference: parseReference(request.inputs.reference) });
      if (tracker.request === request) { // The inputs have not changed meanwhile.
        tracker.replaceRequest(request.inputs, amount, paymentReference, { link, expiresAt: expiresAt.getTime() });
        renderRequest();
      }
    }
  };
  const fillInputs = ({ amount, reference } = { amount: "", reference: "" }) => {
    findInput("request-amount").value = amount;
    findInput("request-reference").value = reference;
  };
  showText("address", address);
  fillInputs(tracker.request?.inputs);
  renderRequest();
  findElement("receive").oninput = applyInputs;
  findElement("receive-tab").addEventListener("click", () => inputError && applyInputs());
  findElement("sign-request").onclick = () => signRequest().catch((error) => showText("receive-status", formatError(error), "failed"));
  findElement("new-request").onclick = () => {
    fillInputs();
    applyInputs();
  };
  findElement("copy-address").onclick = () => copyText(address, findElement("receive-status"), "The address is copied.");
  findElement("copy-link").onclick = () => copyText(link, findElement("receive-status"), "The payment link is copied.");
  findElement("share").hidden = !("share" in navigator);
  findElement("share").onclick = () => navigator.share({ title: "Pay me", url: link }).catch(() => {}); // It rejects if the sheet is dismissed.
  return renderRequest;
}

/** Shows the button for test money, if the network has a faucet. */
export function startFaucet({ faucet }: PageNetwork, address: string, onFunded: () => void): void {
  const button = findElement<HTMLButtonElement>("fund");
  button.hidden = faucet === "";
  button.onclick = async () => {
    button.disabled = true;
    const request = { method: "POST", body: JSON.stringify({ address, amount: faucetAmount }), headers: { "Content-Type": "application/json" } };
    const response = await fetch(new URL(faucet).pathname, request).catch(() => undefined);
    showText("fund-status", response?.ok ? "" : "The faucet did not confirm its payment. Try again if no money arrives.", "failed");
    button.disabled = false;
    onFunded();
  };
}
