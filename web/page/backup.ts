// Shows the recovery phrase, and checks that its owner has written it down.

import { findElement, findInput, handleSubmit, selectElement, showText } from "./dom.js";
import { type KeyRecord, amendKeyRecord } from "./keys.js";

/** Returns one random index into each third of a phrase. */
function chooseWordIndexes(wordCount: number): number[] {
  return [0, 1, 2].map((third) => Math.floor(((third + Math.random()) * wordCount) / 3));
}

/** isPersistent says whether the browser has promised not to evict the key. */
export function startBackupPanel(record: KeyRecord, address: string, isPersistent: Promise<boolean>): void {
  const words = record.phrase?.split(" ");
  const renderState = () => {
    findElement("backup-reminder").hidden = record.isBackedUp === true;
    showText("backup-status", record.isBackedUp ? "You have a backup of this wallet." : "", "verified");
    findElement("words").replaceChildren();
    selectElement(words === undefined ? "backup-impossible" : "backup-start");
  };
  renderState();
  void isPersistent.then((isGranted) => (findElement("eviction-warning").hidden = isGranted));
  findElement("backup-open").onclick = () => selectElement("backup");
  if (words === undefined) {
    return;
  }
  let indexes: number[] = [];
  showText("backup-address", address);
  findElement("reveal").onclick = findElement("check-back").onclick = () => {
    findElement("words").replaceChildren(...words.map((word) => Object.assign(document.createElement("li"), { textContent: word })));
    showText("backup-status", "");
    selectElement("backup-words");
  };
  findElement("written").onclick = () => {
    indexes = chooseWordIndexes(words.length);
    indexes.forEach((wordIndex, index) => showText(`check-number-${index}`, String(wordIndex + 1)));
    findElement<HTMLFormElement>("backup-check").reset();
    selectElement("backup-check");
  };
  handleSubmit("backup-check", async () => {
    const wrongIndex = indexes.find((wordIndex, index) => findInput(`check-word-${index}`).value.trim().toLowerCase() !== words[wordIndex]);
    if (wrongIndex !== undefined) {
      return showText("backup-status", `Word ${wrongIndex + 1} is not the one in your phrase. Check what you wrote down.`, "failed");
    }
    await amendKeyRecord(record, { isBackedUp: true });
    renderState();
  });
}
