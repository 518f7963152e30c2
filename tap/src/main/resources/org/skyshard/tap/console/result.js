// @ts-check
// The result panel: status, errors, the table and the plot.
/** @import {Progress, Result, SampleLoader} from "./api.js" */
import { createElement, createSpan, createTabs, formatCount, getElement } from "./dom.js";
import { setPlotData } from "./plot.js";

/** The rows that the console fetches for its table and plot. */
export const MAX_PREVIEW_ROWS = 20_000;
const MAX_TABLE_ROWS = 500;
/** A browser lays out this many cells in a fraction of a second. Further rows are added when the last one is in view. */
const MAX_BLOCK_CELL_COUNT = 25_000;

const status = getElement("result-status", HTMLElement);
const errorBox = getElement("error", HTMLPreElement);
const progressBox = getElement("run-progress", HTMLElement);
const tableBox = getElement("table", HTMLDivElement);

let claimCount = 0;
/** @type {?IntersectionObserver} */
let lastRowObserver = null;

createTabs("result-tabs", value => {
  tableBox.hidden = value !== "table";
  getElement("plot", HTMLDivElement).hidden = value !== "plot";
});

/** Removes the previous result, so that it cannot be mistaken for the next one's. @param {string} message @returns {void} */
export function clearResult(message) {
  status.replaceChildren(message);
  errorBox.hidden = progressBox.hidden = true;
  tableBox.replaceChildren();
  lastRowObserver?.disconnect();
  setPlotData(null, null);
}

/** Clears the panel for a request. The returned function is true until a later request does so. @type {(message: string) => () => boolean} */
export function claimResultPanel(message) {
  const claimNumber = ++claimCount;
  clearResult(message);
  return () => claimNumber === claimCount;
}

/** @type {(text: string, progress: Progress | undefined) => void} */
export function showProgress(text, progress) {
  progressBox.hidden = false;
  getElement("run-estimate", HTMLElement).textContent = text;
  const plannedCount = progress?.planned_unit_count;
  Object.assign(getElement("run-bar", HTMLProgressElement), { hidden: !plannedCount, max: plannedCount || 1, value: progress?.completed_unit_count ?? 0 });
}

/** @param {unknown} error @returns {void} */
export function showError(error) {
  errorBox.textContent = error instanceof Error ? error.message : String(error);
  errorBox.hidden = false;
}

/** Hides the error if its message starts with `prefix`. @param {string} prefix @returns {void} */
export function clearError(prefix) {
  if (errorBox.textContent?.startsWith(prefix)) errorBox.hidden = true;
}

/**
 * @param {Result} result
 * @param {string} origin how the result was obtained
 * @param {string} overflowWarning shown if MAXREC removed rows
 * @param {?SampleLoader} loadSample null unless `result` is only the start of the rows to plot
 * @returns {void}
 */
export function showResult(result, origin, overflowWarning, loadSample) {
  const { fields, rowCount, readCells, release, overflow, completedFraction } = result;
  const shown = rowCount > MAX_TABLE_ROWS ? ` · the table shows ${MAX_TABLE_ROWS}` : "";
  clearResult(`${formatCount(rowCount, "row")}${release ? ` · release ${release}` : ""} · ${origin}${shown}`);
  if (completedFraction < 1) status.append(createSpan("warning", ` · partial: over ${Math.floor(1000 * completedFraction) / 10}% of the rows`));
  if (overflow) status.append(createSpan("warning", ` · ${overflowWarning}`));
  const classNames = fields.map(field => (field.numeric ? "number" : ""));
  const header = fields.map((field, index) =>
    createElement("th", { className: classNames[index] }, field.name, createSpan("muted", field.unit)));
  const body = createElement("tbody", {});
  const appendRows = () => {
    const remainingCount = Math.min(rowCount, MAX_TABLE_ROWS) - body.rows.length;
    const length = Math.min(remainingCount, Math.ceil(MAX_BLOCK_CELL_COUNT / fields.length));
    const rows = Array.from({ length }, (_, index) => readCells(body.rows.length + index, 0, fields.length));
    body.append(...rows.map(row => createElement("tr", {}, ...row.map((value, index) =>
      createElement("td", { className: classNames[index] }, value ?? createSpan("null", "NULL"))))));
    lastRowObserver?.disconnect();
    if (length < remainingCount) lastRowObserver?.observe(body.rows[body.rows.length - 1]);
  };
  lastRowObserver = new IntersectionObserver(entries => entries.some(entry => entry.isIntersecting) && appendRows());
  appendRows();
  tableBox.append(createElement("table", {}, createElement("thead", {}, createElement("tr", {}, ...header)), body));
  setPlotData(result, loadSample);
}
