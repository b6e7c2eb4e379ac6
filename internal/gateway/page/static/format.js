// Formats values and builds elements. Gateways are not trusted, so their values reach the document only as text.

/** @import { Figure } from "./health.js" */

/**
 * Keeps a decimal of a low rate, so that the shards add up to the total.
 * @param {number | bigint} value
 */
export function formatNumber(value) {
  return value.toLocaleString("en-US", { maximumFractionDigits: value < 10 ? 1 : 0 });
}

/** @param {number} seconds */
export function formatDuration(seconds) {
  if (seconds < 100) return `${seconds.toFixed(1)} s`;
  return seconds < 6000 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

/** @param {number} milliseconds */
export function formatLatency(milliseconds) {
  if (milliseconds === 0) return "no receipts";
  return milliseconds < 1000 ? `${formatNumber(milliseconds)} ms` : formatDuration(milliseconds / 1000);
}

/** @type {(figure: Figure, formatValue?: (value: number) => string) => string} */
export function formatFigure({ value, maxValue = value, isLowerBound }, formatValue = formatNumber) {
  if (!isLowerBound) return maxValue > value ? `${formatValue(value)} to ${formatValue(maxValue)}` : formatValue(value);
  return value > 0 ? `≥ ${formatValue(value)}` : "unknown";
}

/** @type {(selector: string, root?: ParentNode) => Element} */
export function getElement(selector, root = document) {
  const element = root.querySelector(selector);
  if (!element) throw new Error(`no element matches the selector ${selector}`);
  return element;
}

/** @type {(tag: string, className: string, ...children: (Node | string)[]) => HTMLElement} */
export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/**
 * Keeps unchanged children, so that the viewer's text selection and focus survive a refresh.
 * @type {(element: Element, ...children: (Node | string)[]) => void}
 */
export function updateChildren(element, ...children) {
  const updated = /** @type {Element} */ (element.cloneNode());
  updated.append(...children);
  if (!updated.isEqualNode(element)) element.replaceChildren(...updated.childNodes);
}

/**
 * Returns the element with id. If it is missing, it is appended to the container as a copy of the container's template.
 * @type {(containerSelector: string, id: string) => Element}
 */
export function getOrCreateCard(containerSelector, id) {
  const template = /** @type {HTMLTemplateElement} */ (getElement(`${containerSelector} template`));
  return (
    document.getElementById(id) ??
    getElement(containerSelector).appendChild(Object.assign(document.importNode(getElement("article", template.content), true), { id }))
  );
}
