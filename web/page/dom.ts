// Reads and writes the elements of index.html. Text is never parsed as markup.

import type { Message } from "./text.js";

export function findElement<T extends HTMLElement = HTMLElement>(id: string): T {
  return document.getElementById(id) as T;
}

export function findInput(id: string): HTMLInputElement {
  return findElement(id);
}

/** Leaves an unchanged element alone, so that a selection stays and screen readers do not repeat it. */
export function showMessage(element: HTMLElement, { text, state }: Message): void {
  if (element.textContent !== text) {
    element.textContent = text;
  }
  element.dataset["state"] = state ?? "";
}

export function showText(id: string, text: string, state?: Message["state"]): void {
  showMessage(findElement(id), { text, state });
}

/** selectElement dispatches it to the element that it hides. */
export const deselectEvent = "deselect";

/** Shows the element with id, and hides the others that have the same data-group. */
export function selectElement(id: string): void {
  for (const element of document.querySelectorAll<HTMLElement>(`[data-group="${findElement(id).dataset["group"]}"]`)) {
    if (!element.hidden && element.id !== id) {
      element.dispatchEvent(new Event(deselectEvent));
    }
    element.hidden = element.id !== id;
    document.querySelector(`[aria-controls="${element.id}"]`)?.setAttribute("aria-selected", String(element.id === id));
  }
}

/** Calls handler for each submission of a form, unless its previous call is still running. */
export function handleSubmit(id: string, handler: () => Promise<void>): void {
  let isRunning = false;
  findElement(id).onsubmit = (event) => {
    event.preventDefault();
    if (!isRunning) {
      isRunning = true;
      void handler().finally(() => (isRunning = false));
    }
  };
}

/** Copies text, and reports the result in the element status. */
export async function copyText(text: string, status: HTMLElement, confirmation: string): Promise<void> {
  try {
    await navigator.clipboard.writeText(text);
    showMessage(status, { text: confirmation, state: "verified" });
  } catch {
    showMessage(status, { text: "The browser did not allow copying. Select the text and copy it yourself.", state: "failed" });
  }
}
