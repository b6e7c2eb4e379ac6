// Renders a figure of the whole network with a chart of its history.

import { formatFigure, getElement, getOrCreateCard, updateChildren } from "./format.js";

/** @import { Figure } from "./health.js" */

/** These are the width and the height of the chart's viewBox. */
const CHART_SECONDS = 120;
const CHART_HEIGHT = 30;
/** Samples further apart, such as those of a suspended tab, are not connected. */
const MAX_GAP_SECONDS = 3;

/** @type {Map<string, (Figure & { seconds: number })[]>} */
const samplesById = new Map();

/**
 * Returns the lowest of 1, 2, 5, 10, 20 and so on that is at least maxValue.
 * @param {number} maxValue
 */
function computeAxisLimit(maxValue) {
  const power = 10 ** Math.floor(Math.log10(Math.max(1, maxValue)));
  return power * ([1, 2, 5].find((factor) => factor * power >= maxValue) ?? 10);
}

/** @type {(id: string, title: string, figure: Figure, formatValue: (value: number) => string, options?: { omitsZero?: boolean }) => void} */
export function renderChart(id, title, figure, formatValue, { omitsZero = false } = {}) {
  const nowSeconds = Date.now() / 1000;
  const retained = (samplesById.get(id) ?? []).filter(({ seconds }) => seconds >= nowSeconds - CHART_SECONDS && seconds <= nowSeconds);
  const samples = [...retained, { ...figure, seconds: nowSeconds }];
  samplesById.set(id, samples);
  const axisLimit = computeAxisLimit(Math.max(...samples.map(({ value }) => value)));
  const paths = { exact: "", "lower-bound": "" };
  let previous;
  for (const { value, isLowerBound, seconds } of samples) {
    const point = `${seconds - nowSeconds + CHART_SECONDS},${CHART_HEIGHT * (1 - value / axisLimit)}`;
    const isKnown = value > 0 || !(isLowerBound || omitsZero);
    const isConnected = previous?.isLowerBound === isLowerBound && seconds - previous.seconds <= MAX_GAP_SECONDS;
    if (isKnown) paths[isLowerBound ? "lower-bound" : "exact"] += `${isConnected ? "" : `M${point}`}L${point}`;
    previous = isKnown ? { isLowerBound, seconds } : undefined;
  }
  const card = getOrCreateCard("#charts", id);
  updateChildren(getElement("h2", card), title);
  updateChildren(getElement(".figure", card), formatFigure(figure, formatValue));
  updateChildren(getElement(".axis-limit", card), formatValue(axisLimit));
  for (const [className, path] of Object.entries(paths)) getElement(`.${className}`, card).setAttribute("d", path);
}
