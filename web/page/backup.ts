// Shows the recovery phrase, and checks that its owner has written it down.

import { deselectEvent, findElement, findInput, handleSubmit, selectElement, showText } from "./dom.js";
import { type KeyRecord, recordBackup } from "./keys.js";
import { decryptPhrase } from "./phrase.js";
import { formatError } from "./text.js";

/** Returns one random index into each third of a phrase. */
function chooseWordIndexes(wordCount: number): number[] {
  return [0, 1, 2].map((third) => Math.floor(((third + Math.random()) * wordCount) / 3));
}

/** isPersistent says whether the browser has promised not to evict the key. */
export function startBackupPanel(record: KeyRecord, address: string, isPersistent: Promise<boolean>): void {
  /** Empty unless they are shown or checked. */
  let words: string[] = [];
  const hideWords = () => {
    words = [];
    findElement("backup-reminder").hidden = record.isBackedUp === true;
    showText("backup-status", record.isBackedUp ? "You have a backup of this wallet." : "", "verified");
    findElement("words").replaceChildren();
    findElement<HTMLFormElement>("backup-check").reset();
    selectElement(record.encryptedPhrase !== undefined ? "backup-start" : record.isBackedUp ? "backup-erased" : "backup-impossible");
  };
  hideWords();
  document.addEventListener("visibilitychange", () => document.hidden && hideWords());
  findElement("backup").addEventListener(deselectEvent, hideWords);
  void isPersistent.then((isGranted) => (findElement("eviction-warning").hidden = isGranted));
  findElement("backup-open").onclick = () => selectElement("backup");
  let indexes: number[] = [];
  showText("backup-address", address);
  findElement("reveal").onclick = findElement("check-back").onclick = async () => {
    const phrase = record.encryptedPhrase && (await decryptPhrase(record.encryptedPhrase));
    if (phrase === undefined || document.hidden || findElement("backup").hidden) {
      return;
    }
    words = phrase.split(" ");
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
    await recordBackup(record).then(hideWords, (error) => showText("backup-status", `The browser could not store that: ${formatError(error)}`, "failed"));
  });
}
