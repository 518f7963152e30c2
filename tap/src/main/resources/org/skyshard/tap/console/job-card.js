// @ts-check
// One job's card. A refresh changes only text and progress, so that its controls keep the focus.
/** @import {Job, Progress} from "./api.js" */
import { downloadFile, getServerMillis, sendRequest } from "./api.js";
import { invalidateCatalog } from "./catalog.js";
import { createClickHandler, createElement, createSpan, formatCount, formatDuration } from "./dom.js";
import { loadQuery } from "./editor.js";
import { MAX_PREVIEW_ROWS, claimResultPanel, clearError, clearResult, showError, showResult } from "./result.js";
import { createSampleLoader } from "./sample.js";
import { readResult } from "./votable.js";

const FORMATS = { VOTable: "votable", CSV: "csv", TSV: "tsv", FITS: "fits", Parquet: "parquet", Arrow: "arrow" };
const MAX_PART_COUNT = 99_999;

/** @type {(job: Job) => boolean} */
export const isActive = job => job.phase === "QUEUED" || job.phase === "EXECUTING";

/** @type {(job: Job) => string} */
function describeJob({ phase, progress, row_count, creation_time, end_time }) {
  if (phase === "COMPLETED" && end_time) {
    return `${formatCount(row_count, "row")} in ${formatDuration(Date.parse(end_time) - Date.parse(creation_time))}`;
  }
  return describeProgress(progress);
}

/** @type {(progress: Progress | null | undefined) => string} */
export function describeProgress(progress) {
  if (progress?.wait_reason) return `waiting: ${progress.wait_reason}`;
  if (!progress?.queue_position && !progress?.planned_unit_count) return "";
  const { queue_position, completed_unit_count, planned_unit_count, estimated_completion } = progress;
  const state = queue_position ? `position ${queue_position}` : `${Math.floor((100 * completed_unit_count) / planned_unit_count)}%`;
  if (!estimated_completion) return state;
  const remainingSeconds = Math.max(1, Math.round((Date.parse(estimated_completion) - getServerMillis()) / 1000));
  return `${state}, about ${formatDuration(1000 * remainingSeconds)} left`;
}

/** Shows the first of as many parts as make each fit the preview. @type {(job: Job) => Promise<void>} */
async function previewResult(job) {
  const partCount = Math.max(1, Math.ceil(job.row_count / MAX_PREVIEW_ROWS));
  const name = partCount === 1 ? "result" : `parts/part-00001-of-${String(partCount).padStart(5, "0")}.vot`;
  const origin = `job ${job.id}` + (partCount > 1 ? `, the start of ${formatCount(job.row_count, "row")}` : "");
  const ownsPanel = claimResultPanel("Loading…");
  try {
    const result = await readResult(await sendRequest(`tap/async/${job.id}/results/${name}?RESPONSEFORMAT=votable/b2`));
    const body = new URLSearchParams({ QUERY: `SELECT * FROM myjobs."${job.id}"` });
    const loadSample = partCount > 1 ? createSampleLoader(body, result.fields.length, null, false) : null;
    if (ownsPanel()) showResult(result, origin, "truncated by the job's MAXREC", loadSample);
  } catch (error) {
    if (!ownsPanel()) return;
    clearResult(`The result of job ${job.id} could not be read.`);
    showError(error);
  }
}

/** Shows the answer over the chunks that an unfinished job has completed. @type {(job: Job) => Promise<void>} */
async function showPreview(job) {
  const ownsPanel = claimResultPanel("Computing the preview…");
  try {
    const response = await sendRequest(`tap/async/${job.id}/preview?RESPONSEFORMAT=votable/b2&MAXREC=${MAX_PREVIEW_ROWS}`);
    const result = await readResult(response);
    if (ownsPanel()) showResult(result, `preview of job ${job.id}`, "only the first rows", null);
  } catch (error) {
    if (!ownsPanel()) return;
    clearResult(`Job ${job.id} has no preview now.`);
    showError(error);
  }
}

/** @type {(job: Job, format: string) => Promise<void>} */
async function downloadResult(job, format) {
  const errorPrefix = "The download of job ";
  clearError(errorPrefix);
  await downloadFile(`tap/async/${job.id}/results/result?RESPONSEFORMAT=${format}`, `${job.id}.${format.replace("votable", "vot")}`)
    .catch(error => showError(`${errorPrefix}${job.id} failed: ${error.message}`));
}

/** @type {(label: string, action: () => Promise<unknown>) => HTMLElement} */
const createButton = (label, action) =>
  createElement("button", { className: label.toLowerCase(), onclick: createClickHandler(() => action().catch(showError)) }, label);

/** @type {(job: Job) => HTMLElement[]} */
function createResultControls(job) {
  const options = Object.entries(FORMATS).map(([label, format]) => new Option(label, format));
  const menu = createElement("select", { ariaLabel: "Download format" }, ...options);
  const download = createButton("Download", () => downloadResult(job, menu.value));
  const view = createButton("View", () => previewResult(job));
  view.hidden = job.row_count > MAX_PREVIEW_ROWS * MAX_PART_COUNT;
  return [view, menu, download];
}

/** @type {(job: Job, onChange: () => void) => HTMLElement[]} */
function createControls(job, onChange) {
  const path = `tap/async/${job.id}`;
  const preview = createButton("Preview", () => showPreview(job));
  if (isActive(job)) {
    return [createButton("Abort", () => sendRequest(`${path}/phase?PHASE=ABORT`, { method: "POST", redirect: "manual" }).then(onChange)), preview];
  }
  const deletion = createButton("Delete", async () => {
    if (confirm(`Delete job ${job.id} and its result?`)) await sendRequest(path, { method: "DELETE", redirect: "manual" }).then(onChange);
  });
  return [...(job.phase === "COMPLETED" ? createResultControls(job) : job.phase === "ABORTED" ? [preview] : []), deletion];
}

/**
 * @param {Job} initialJob
 * @param {() => void} onChange called after the job was aborted or deleted
 * @returns {{element: HTMLElement, updateCard: (job: Job) => void}}
 */
export function createJobCard({ id, query, abbreviated }, onChange) {
  const fetchQuery = async () => (abbreviated ? (await sendRequest(`tap/async/${id}/parameters/query`)).text() : query);
  const copyQuery = createClickHandler(() => fetchQuery().then(loadQuery, showError));
  const [phase, summary] = [createSpan("", ""), createSpan("spacer", "")];
  const [details, failure, controls] = ["details", "failure", "toolbar"].map(className => createElement("div", { className }));
  const progress = createElement("progress", {});
  const element = createElement(
    "div", { className: "job" },
    createElement("div", { className: "toolbar" }, phase, summary),
    createElement("button", { className: "query", title: "Copy to the editor", onclick: copyQuery }, query),
    details, progress, failure, controls);
  let controlState = "";
  /** @param {Job} job */
  const updateCard = job => {
    Object.assign(phase, { className: `phase ${job.phase}`, textContent: job.phase });
    summary.textContent = describeJob(job);
    const plannedCount = job.progress?.planned_unit_count;
    Object.assign(progress, { hidden: !plannedCount, max: plannedCount || 1, value: job.progress?.completed_unit_count ?? 0 });
    const detailText = [job.id, new Date(job.creation_time).toLocaleString(), job.release].filter(Boolean).join(" · ");
    // Replacing equal text would clear the user's selection.
    if (details.textContent !== detailText) details.textContent = detailText;
    const state = isActive(job) ? "active" : job.phase;
    if (state === controlState) return;
    controlState = state;
    if (state === "COMPLETED") invalidateCatalog(query);
    failure.textContent = job.error ?? "";
    controls.replaceChildren(...createControls(job, onChange));
  };
  return { element, updateCard };
}
