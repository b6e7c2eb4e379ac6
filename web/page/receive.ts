// Shows the address and a payment link, as text and as a QR code.

import { encode } from "uqr";
import type { AccountState } from "./account.js";
import { copyText, findElement, findInput, showText } from "./dom.js";
import { formatLink, parseAmount, parseReference } from "./input.js";
import type { PageNetwork } from "./network.js";
import { formatError, formatTime, shortenAddress } from "./text.js";

/** The block time that follows from a balance of this age is still accurate. */
const maxBalanceAgeMs = 5000;
const faucetAmount = "1000000";

function drawQrCode(text: string): void {
  const { data, size } = encode(text, { ecc: "M", border: 4 });
  const squares = data.flatMap((row, y) => row.map((isDark, x) => (isDark ? `M${x} ${y}h1v1h-1z` : "")));
  findElement("qr").setAttribute("viewBox", `0 0 ${size} ${size}`);
  findElement("qr-path").setAttribute("d", squares.join(""));
}

/** Returns the function that renders the newest verified credit since the panel was opened or its request was changed. */
export function startReceivePanel(network: PageNetwork, address: string, account: AccountState): () => void {
  let link = "";
  /** The balance that was verified when the request changed. It may lack earlier credits, for example while the page is offline. */
  let outdated = account.verified;
  /** The block time up to which credits precede the request. */
  let requestedAt: number | undefined;
  /** A lower bound of requestedAt. The next balance can be from a gateway that lags. */
  let earliestRequestedAt = -Infinity;
  let [rendered, renderedAt] = [account.verified, 0];
  const renderCredit = () => {
    if (account.verified !== rendered) {
      [rendered, renderedAt] = [account.verified, Date.now()]; // Unlike performance.now(), it advances while the device sleeps.
    }
    if (account.verified !== outdated && account.verified?.isStalled === false) {
      requestedAt ??= Math.max(earliestRequestedAt, account.verified.balance.time.getTime());
    }
    const earlierEntryCount = outdated?.balance.entryCount ?? 0;
    const credit = account.entries.find(({ kind, sequence, time }) => kind === "credit" && sequence > earlierEntryCount && time.getTime() > (requestedAt ?? Infinity));
    const text = credit && `Received ${account.formatAmount(credit.amount)} from ${shortenAddress(credit.counterparty)} on ${formatTime(credit.time)}.`;
    showText("received", text ?? "", "verified");
  };
  const updateLink = () => {
    outdated = account.verified; // An earlier credit must not appear as the payment of a new request.
    const isCurrent = outdated?.balance.isStale === false && navigator.onLine && Math.abs(Date.now() - renderedAt) < maxBalanceAgeMs;
    earliestRequestedAt = account.estimateBlockTime();
    requestedAt = isCurrent ? earliestRequestedAt : undefined;
    renderCredit();
    showText("receive-status", "");
    try {
      const text = findInput("request-amount").value.trim();
      if (text !== "" && account.snapshot === undefined) {
        throw new Error("An amount needs the network's currency, which is not verified yet.");
      }
      const amount = text === "" ? undefined : parseAmount(text, account.snapshot?.currency, navigator.language);
      const reference = parseReference(findInput("request-reference").value);
      link = formatLink(location.origin + location.pathname, network.id, { recipient: address, amount, reference });
      drawQrCode(link);
      showText("qr-caption", amount === undefined ? "Scan to pay this wallet" : `Scan to pay ${account.formatAmount(amount)}`);
    } catch (error) {
      link = "";
      findElement("qr-path").setAttribute("d", ""); // The code of an earlier amount must not be paid.
      showText("qr-caption", formatError(error), "failed");
    }
    findElement<HTMLButtonElement>("share").disabled = findElement<HTMLButtonElement>("copy-link").disabled = link === "";
  };
  showText("address", address);
  updateLink();
  findElement("receive").oninput = updateLink;
  findElement("receive-tab").addEventListener("click", updateLink);
  findElement("copy-address").onclick = () => copyText(address, "receive-status", "The address is copied.");
  findElement("copy-link").onclick = () => copyText(link, "receive-status", "The payment link is copied.");
  findElement("share").hidden = !("share" in navigator);
  findElement("share").onclick = () => navigator.share({ title: "Pay me", url: link }).catch(() => {}); // It rejects if the sheet is dismissed.
  return renderCredit;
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
