// The further recipients of a capture.

import type { Capture, Wallet } from "../src/index.js";
import { findElement } from "./dom.js";
import { InputError, normalizeAddress } from "./input.js";
import { shortenAddress } from "./text.js";

/** The wallet's own leg is the eighth. */
const maxRowCount = 7;

const recipientWarnings = { missing: "has never received money", stalled: "would be paid late", unchecked: "could not be checked" };

export class SplitRows {
  readonly #wallet: Wallet;
  readonly #list = findElement("split-rows");
  /** The warning that the last submission of these rows has shown. */
  #shownWarning = "";

  constructor(wallet: Wallet) {
    this.#wallet = wallet;
    this.#list.oninput = () => (this.#shownWarning = "");
    findElement("split-add").onclick = () => {
      const row = findElement<HTMLTemplateElement>("split-row").content.children[0].cloneNode(true) as HTMLElement;
      (row.querySelector("button") as HTMLElement).onclick = () => this.#setRows([...this.#list.children].filter((other) => other !== row));
      this.#setRows([...this.#list.children, row]);
      row.querySelector("input")?.focus();
    };
  }

  #setRows(rows: Element[]): void {
    this.#list.replaceChildren(...rows);
    findElement("split-add").hidden = rows.length >= maxRowCount;
    this.#shownWarning = "";
  }

  clearRows(): void {
    this.#setRows([]);
  }

  /** Rejects once with a warning if a recipient is not ready. Repeating the call with unchanged rows is the consent. */
  async readLegs(parseAmount: (text: string) => bigint, reference: string): Promise<Capture["legs"]> {
    const legs = [...this.#list.children].map((row) => {
      const [recipient, amount] = row.querySelectorAll("input");
      return { recipient: normalizeAddress(recipient.value), amount: parseAmount(amount.value), reference };
    });
    const warnings = await Promise.all(legs.map(async ({ recipient }) => {
      const status = await this.#wallet.checkRecipient(recipient);
      return status === "ready" ? "" : `${shortenAddress(recipient)} ${recipientWarnings[status]}. `;
    }));
    const warning = warnings.join("");
    if (warning !== "" && warning !== this.#shownWarning) {
      this.#shownWarning = warning;
      throw new InputError(`${warning}A payment cannot be taken back. To pay it anyway, press Collect again.`);
    }
    return legs;
  }
}
