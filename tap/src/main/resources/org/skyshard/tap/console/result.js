// @ts-check
// The result panel: status, errors, the table and the plot.
/** @import {Result} from "./api.js" */
import { createElement, createSpan, createTabs, formatCount, getElement } from "./dom.js";
import { setPlotData } from "./plot.js";

/** The rows that the console fetches for its table and plot. */
export const MAX_PREVIEW_ROWS = 20_000;
const MAX_TABLE_ROWS = 500;

const status = getElement("result-status", HTMLElement);
const errorBox = getElement("error", HTMLPreElement);
const tableBox = getElement("table", HTMLDivElement);

createTabs("result-tabs", value => {
  tableBox.hidden = value !== "table";
  getElement("plot", HTMLDivElement).hidden = value !== "plot";
});

/** Removes the previous result, so that it cannot be mistaken for the next one's. @param {string} message @returns {void} */
export function clearResult(message) {
  status.replaceChildren(message);
  errorBox.hidden = true;
  tableBox.replaceChildren();
  setPlotData([], []);
}

/** @param {unknown} error @returns {void} */
export function showError(error) {
  errorBox.textContent = error instanceof Error ? error.message : String(error);
  errorBox.hidden = false;
}

/** @param {Result} result @param {string} origin how the result was obtained @returns {void} */
export function showResult({ fields, rows, release, overflow }, origin) {
  const shown = rows.length > MAX_TABLE_ROWS ? ` · the table shows ${MAX_TABLE_ROWS}` : "";
  clearResult(`${formatCount(rows.length, "row")} · release ${release} · ${origin}${shown}`);
  if (overflow) status.append(createSpan("warning", " · truncated: submit a job for all rows"));
  const classNames = fields.map(field => (field.numeric ? "number" : ""));
  const header = fields.map((field, index) =>
    createElement("th", { className: classNames[index] }, field.name, createSpan("muted", field.unit)));
  const body = rows.slice(0, MAX_TABLE_ROWS).map(row => createElement("tr", {}, ...row.map((value, index) =>
    createElement("td", { className: classNames[index] }, value ?? createSpan("null", "NULL")))));
  tableBox.append(createElement(
    "table", {}, createElement("thead", {}, createElement("tr", {}, ...header)), createElement("tbody", {}, ...body)));
  setPlotData(fields, rows);
}
