// @ts-check
// The operator's list of all running queries.
/**
 * @typedef {{id: string, kind: string, user: string, phase: string, age_millis: number, query: string,
 *   cost: {processor_nanos: number, bytes_read: number}}} RunningQuery
 */
import { fetchStatus, sendRequest } from "./api.js";
import { createClickHandler, createElement, formatDuration, getElement, updateChildren } from "./dom.js";

const POLL_MILLIS = 1000;

const dialog = getElement("running", HTMLDialogElement);
const message = getElement("running-message", HTMLElement);
const errorText = getElement("running-error", HTMLElement);

/** @type {Map<string, HTMLTableRowElement>} */
let rowsById = new Map();
let pollTimer = 0;

/** @type {(query: RunningQuery) => string[]} */
const formatCells = ({ id, kind, user, phase, age_millis, cost, query }) => [
  id, kind, user, phase, formatDuration(age_millis), formatDuration(cost.processor_nanos / 1e6),
  `${(cost.bytes_read / 1e6).toLocaleString("en", { maximumFractionDigits: 1 })} MB`, query,
];

/** @type {(query: RunningQuery) => HTMLTableRowElement} */
function createRow(query) {
  const onclick = createClickHandler(async () => {
    if (!confirm(`Cancel query ${query.id} of ${query.user}?`)) return;
    errorText.textContent = "";
    await sendRequest(`admin/queries/${query.id}/cancel`, { method: "POST" }).catch(error => (errorText.textContent = error.message));
  });
  const cells = formatCells(query).map(() => createElement("td", {}));
  return createElement("tr", {}, ...cells, createElement("td", {}, createElement("button", { onclick }, "Cancel")));
}

/** @returns {Promise<void>} */
async function pollQueries() {
  try {
    const listing = /** @type {{queries: RunningQuery[], unreachable_coordinators: string[]}} */ (await fetchStatus("admin/queries"));
    rowsById = new Map(listing.queries.map(query => {
      const row = rowsById.get(query.id) ?? createRow(query);
      formatCells(query).forEach((text, index) => {
        if (row.cells[index].textContent !== text) row.cells[index].textContent = text;
      });
      return [query.id, row];
    }));
    updateChildren(getElement("running-rows", HTMLElement), [...rowsById.values()]);
    const unreachable = listing.unreachable_coordinators.join(", ");
    message.textContent = unreachable ? `No answer from ${unreachable}.` : rowsById.size ? "" : "No query is running.";
  } catch (error) {
    message.textContent = `The list is out of date: ${error}`;
  }
  clearTimeout(pollTimer);
  if (dialog.open) pollTimer = window.setTimeout(pollQueries, POLL_MILLIS);
}

getElement("show-running", HTMLButtonElement).onclick = () => {
  errorText.textContent = "";
  dialog.showModal();
  void pollQueries();
};
getElement("close-running", HTMLButtonElement).onclick = () => dialog.close();
