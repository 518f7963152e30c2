// @ts-check
// The job list, with progress and downloads.
/** @import {Job} from "./api.js" */
import { downloadFile, fetchJson, readResult, sendRequest } from "./api.js";
import { createElement, createSpan, formatCount, formatDuration, getElement } from "./dom.js";
import { setQuery } from "./editor.js";
import { MAX_PREVIEW_ROWS, clearResult, showError, showResult } from "./result.js";
import { showScan } from "./sky-map.js";

const MAX_JOB_COUNT = 20;
const FORMATS = { VOTable: "votable", CSV: "csv", TSV: "tsv", FITS: "fits", Parquet: "parquet" };
const STORAGE_KEY = "skyshard.jobs";

const container = getElement("jobs", HTMLDivElement);
/** Unchanged jobs keep their elements, so that a refresh does not close a menu. @type {Map<string, HTMLElement>} */
let elementsByState = new Map();

/** @type {() => string[]} */
const readSubmittedIds = () => JSON.parse(sessionStorage.getItem(STORAGE_KEY) ?? "[]");

/** Remembers a job of this tab: a shared server lists no jobs for anonymous users. @param {string} id @returns {void} */
export function rememberJob(id) {
  sessionStorage.setItem(STORAGE_KEY, JSON.stringify([id, ...readSubmittedIds()].slice(0, MAX_JOB_COUNT)));
}

/** @returns {Promise<Job[]>} */
async function fetchJobs() {
  const listed = await fetchJson(`api/jobs?LAST=${MAX_JOB_COUNT}`);
  if (listed.length > 0) return listed;
  const outcomes = await Promise.allSettled(readSubmittedIds().map(id => fetchJson(`api/jobs/${id}`)));
  return outcomes.flatMap(outcome => (outcome.status === "fulfilled" ? [outcome.value] : []));
}

/** Returns whether a job is still queued or executing. @returns {Promise<boolean>} */
export async function refreshJobs() {
  const jobs = await fetchJobs();
  elementsByState = new Map(jobs.map(job => {
    const state = JSON.stringify(job);
    return [state, elementsByState.get(state) ?? renderJob(job)];
  }));
  const elements = jobs.length ? [...elementsByState.values()] : [createElement("p", { className: "muted" }, "No jobs yet.")];
  [...container.children].filter(child => !elements.some(element => element === child)).forEach(child => child.remove());
  elements.forEach((element, index) => {
    if (container.children[index] !== element) container.insertBefore(element, container.children[index] ?? null);
  });
  const executing = jobs.find(job => job.phase === "EXECUTING");
  showScan(executing ? await fetchJson(`api/jobs/${executing.id}`) : null);
  return jobs.some(isActive);
}

/** @type {(job: Job) => boolean} */
const isActive = job => job.phase === "QUEUED" || job.phase === "EXECUTING";

/** @type {(job: Job) => string} */
function describeJob({ phase, progress, row_count, creation_time, end_time }) {
  if (phase === "COMPLETED" && end_time) {
    return `${formatCount(row_count, "row")} in ${formatDuration(Date.parse(end_time) - Date.parse(creation_time))}`;
  }
  if (progress?.queue_position) return `position ${progress.queue_position}`;
  if (!progress?.planned_unit_count) return "";
  const percent = Math.floor((100 * progress.completed_unit_count) / progress.planned_unit_count);
  const estimate = progress.estimated_completion;
  return `${percent}%` + (estimate ? `, about ${formatDuration(Date.parse(estimate) - Date.now())} left` : "");
}

/** @type {(label: string, action: () => Promise<unknown>) => HTMLElement} */
const createButton = (label, action) =>
  createElement("button", { onclick: () => action().then(refreshJobs).catch(showError) }, label);

/** @type {(job: Job) => HTMLElement[]} */
function createResultControls(job) {
  const path = `tap/async/${job.id}/results/result?RESPONSEFORMAT=`;
  const options = Object.entries(FORMATS).map(([label, format]) => new Option(label, format));
  const menu = createElement("select", { ariaLabel: "Download" }, new Option("Download", ""), ...options);
  menu.onchange = () => {
    downloadFile(path + menu.value, `${job.id}.${menu.value.replace("votable", "vot")}`).catch(showError);
    menu.value = "";
  };
  const view = createButton("View", async () => {
    clearResult("Loading…");
    showResult(await readResult(await sendRequest(`${path}votable/td`)), `job ${job.id}`);
  });
  return job.row_count <= MAX_PREVIEW_ROWS ? [view, menu] : [menu];
}

/** @type {(job: Job) => HTMLElement} */
function renderJob(job) {
  const path = `tap/async/${job.id}`;
  const removal = isActive(job)
    ? createButton("Abort", () => sendRequest(`${path}/phase?PHASE=ABORT`, { method: "POST", redirect: "manual" }))
    : createButton("Delete", () => sendRequest(path, { method: "DELETE", redirect: "manual" }));
  const element = createElement(
    "div",
    { className: "job" },
    createElement(
      "div", { className: "toolbar" },
      createSpan(`phase ${job.phase}`, job.phase), createSpan("spacer", describeJob(job)),
      createSpan("muted", new Date(job.creation_time).toLocaleTimeString())),
    createElement("button", { className: "query", title: "Copy to the editor", onclick: () => setQuery(job.query) }, job.query),
  );
  if (job.progress?.planned_unit_count) {
    element.append(createElement("progress", { max: job.progress.planned_unit_count, value: job.progress.completed_unit_count }));
  }
  if (job.error) element.append(createElement("div", { className: "failure" }, job.error));
  element.append(createElement(
    "div", { className: "toolbar" }, ...(job.phase === "COMPLETED" ? createResultControls(job) : []), removal));
  return element;
}
