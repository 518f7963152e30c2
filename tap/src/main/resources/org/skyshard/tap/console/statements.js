// @ts-check
// Runs the editor's statement, or submits it as a job.
/** @import {Progress} from "./api.js" */
import { RequestError, createRandomId, fetchStatus, parseXml, postQuery } from "./api.js";
import { getChosenRelease, invalidateCatalog } from "./catalog.js";
import { createClickHandler, formatDuration, getElement } from "./dom.js";
import { getQuery } from "./editor.js";
import { describeProgress } from "./job-card.js";
import { rememberJob } from "./jobs.js";
import { MAX_PREVIEW_ROWS, claimResultPanel, clearResult, showError, showProgress, showResult } from "./result.js";
import { createSampleLoader, fetchTablesHash } from "./sample.js";
import { addUpload, checkUpload } from "./upload.js";
import { readResult } from "./votable.js";

const PROGRESS_POLL_MILLIS = 1000;
const DOUBLE_PRESS_MILLIS = 600;
const COMMENT = /--.*|\/\*[^]*?\*\//g;
const TABLE_CHANGE = /^\s*(CREATE|DROP|INSERT|GRANT|REVOKE)\b/i;
/** Holds the status that the next page shows, if this one was left while a statement ran. */
const INTERRUPTION_KEY = "skyshard.interruption";

const runButton = getElement("run", HTMLButtonElement);
const submitButton = getElement("submit", HTMLButtonElement);

/** @type {?AbortController} */
let runningQuery = null;
let lastPress = { query: "", timeMillis: -Infinity };
/** @type {() => void} */
let notifyChange = () => {};

/** @param {() => void} listener called when the jobs or the tables may have changed @returns {void} */
export function setStatementListener(listener) {
  notifyChange = listener;
}

/** @param {Record<string, string>} parameters @returns {URLSearchParams | FormData} */
function createForm(parameters) {
  const fields = new URLSearchParams({ LANG: "ADQL", QUERY: getQuery(), ...parameters });
  if (getChosenRelease()) fields.set("RELEASE", getChosenRelease());
  return addUpload(fields);
}

/** Only a status below 500 shows that a request had no effect. @type {(error: unknown) => boolean} */
const isRefusal = error => error instanceof RequestError && error.status < 500;

/** @type {(runId: string, startMillis: number, isShown: () => boolean) => Promise<void>} */
async function pollProgress(runId, startMillis, isShown) {
  while (true) {
    await new Promise(resolve => setTimeout(resolve, PROGRESS_POLL_MILLIS));
    if (!isShown()) return;
    const [progress] = /** @type {Progress[]} */ (await fetchStatus(`api/progress?RUNID=${runId}`).catch(() => []));
    const text = [`${formatDuration(performance.now() - startMillis)} elapsed`, describeProgress(progress)].filter(Boolean).join(" · ");
    if (isShown()) showProgress(text, progress);
  }
}

/** Runs the query, or cancels the one that is running. @returns {Promise<void>} */
async function toggleQuery() {
  if (runningQuery) return runningQuery.abort();
  const { signal } = (runningQuery = new AbortController());
  const startMillis = performance.now();
  runButton.textContent = "Cancel";
  const query = getQuery();
  const changesTable = TABLE_CHANGE.test(query.replace(COMMENT, " "));
  const ownsPanel = claimResultPanel("Running…");
  const runId = createRandomId();
  let isExecuting = true;
  /** Closing the connection cancels the statement. @param {BeforeUnloadEvent} event */
  const confirmUnload = event => {
    sessionStorage.setItem(INTERRUPTION_KEY, changesTable
      ? "Leaving the page cancelled the statement, unless it had just taken effect: check mydb in the schema. A job would keep running."
      : "Leaving the page cancelled the query. A job would keep running.");
    if (changesTable) event.preventDefault();
  };
  window.addEventListener("beforeunload", confirmUnload);
  void pollProgress(runId, startMillis, () => isExecuting && ownsPanel());
  try {
    const body = createForm({ RESPONSEFORMAT: "votable/b2", MAXREC: String(MAX_PREVIEW_ROWS), RUNID: runId });
    await checkUpload(body);
    const tablesHash = /\b(mydb\b|user_)/i.test(query) && !changesTable ? await fetchTablesHash(query, signal) : null;
    const response = await postQuery("tap/sync", body, signal);
    const duration = formatDuration(performance.now() - startMillis);
    const result = await readResult(response);
    sessionStorage.removeItem(INTERRUPTION_KEY);
    if (result.release && !body.has("RELEASE")) body.set("RELEASE", result.release);
    const loadSample = result.overflow ? createSampleLoader(body, result.fields.length, tablesHash, true) : null;
    // A job's preview that took the panel meanwhile can be opened again, unlike this result.
    claimResultPanel("");
    showResult(result, duration, "truncated: submit a job for all rows", loadSample);
  } catch (error) {
    // Some browsers fail the request of a page that is being left, and then the record must stay.
    if (signal.aborted || error instanceof RequestError) sessionStorage.removeItem(INTERRUPTION_KEY);
    if (changesTable && !isRefusal(error)) {
      claimResultPanel("The outcome is unknown: the statement may have taken effect. Check mydb in the schema before you repeat it.");
    } else if (ownsPanel() || !signal.aborted) {
      claimResultPanel(signal.aborted ? "Cancelled." : "The query failed.");
    }
    if (!signal.aborted) showError(error);
  } finally {
    isExecuting = false;
    window.removeEventListener("beforeunload", confirmUnload);
    runningQuery = null;
    runButton.textContent = "Run";
    invalidateCatalog(query);
    if (changesTable) notifyChange();
  }
}

/** @returns {Promise<void>} */
async function submitJob() {
  const ownsPanel = runningQuery ? () => false : claimResultPanel("Submitting…");
  try {
    const body = createForm({ PHASE: "RUN" });
    await checkUpload(body);
    const response = await postQuery("tap/async", body);
    const id = parseXml(await response.text()).getElementsByTagName("uws:jobId")[0].textContent ?? "";
    rememberJob(id);
    if (ownsPanel()) clearResult(`Submitted job ${id}.`);
  } catch (error) {
    if (ownsPanel()) clearResult(isRefusal(error) ? "The job was refused." : "The outcome is unknown: the job may have been created.");
    showError(error);
  }
  notifyChange();
}

/** Records a key press, and returns whether it repeats the last one, like the second click of a double click. @type {(event: KeyboardEvent) => boolean} */
function isRepeatedPress({ repeat, timeStamp }) {
  const previous = lastPress;
  lastPress = { query: getQuery(), timeMillis: timeStamp };
  return repeat || (previous.query === lastPress.query && timeStamp - previous.timeMillis < DOUBLE_PRESS_MILLIS);
}

runButton.addEventListener("click", event => event.detail > 1 || toggleQuery());
submitButton.onclick = createClickHandler(submitJob);
runButton.onkeydown = submitButton.onkeydown = (/** @type {KeyboardEvent} */ event) => {
  if (event.key === "Enter" && isRepeatedPress(event)) event.preventDefault();
};
// The space bar clicks a button when it is released.
runButton.onkeyup = submitButton.onkeyup = (/** @type {KeyboardEvent} */ event) => {
  if (event.key === " " && isRepeatedPress(event)) event.preventDefault();
};
getElement("sql", HTMLTextAreaElement).onkeydown = event => {
  if (event.key === "Enter" && (event.ctrlKey || event.metaKey) && !isRepeatedPress(event) && !runningQuery) void toggleQuery();
};

const interruption = sessionStorage.getItem(INTERRUPTION_KEY);
sessionStorage.removeItem(INTERRUPTION_KEY);
if (interruption) clearResult(interruption);
