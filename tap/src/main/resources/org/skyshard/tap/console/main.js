// @ts-check
// Runs queries, and polls the cluster's state for the other modules.
/** @import {Status} from "./api.js" */
import { requestSignIn, setSignInListener } from "./account.js";
import { RequestError, createIdempotencyKey, fetchStatus, hasCredentials, parseXml, postQuery } from "./api.js";
import { getChosenRelease, invalidateCatalog, refreshCatalog, setReleaseListener } from "./catalog.js";
import { createClickHandler, formatDuration, getElement } from "./dom.js";
import { getQuery } from "./editor.js";
import { hasActiveJob, refreshJobs, rememberJob, setJobListener } from "./jobs.js";
import { MAX_PREVIEW_ROWS, claimResultPanel, clearResult, showError, showResult } from "./result.js";
import "./running.js";
import { refreshHealth } from "./sky-map.js";
import { readResult } from "./votable.js";

const ACTIVE_POLL_MILLIS = 700;
const IDLE_POLL_MILLIS = 5000;
const COMMENT = /--.*|\/\*[^]*?\*\//g;
const TABLE_CHANGE = /^\s*(CREATE|DROP)\b/i;

const runButton = getElement("run", HTMLButtonElement);
const uploadButton = getElement("upload", HTMLButtonElement);
const uploadInput = getElement("upload-file", HTMLInputElement);
const warningBox = getElement("cluster-warning", HTMLElement);

/** @type {?AbortController} */
let runningQuery = null;
let pollTimer = 0;
let lastPoll = Promise.resolve();

/** @param {Record<string, string>} parameters @returns {URLSearchParams | FormData} */
function createForm(parameters) {
  const fields = new URLSearchParams({ LANG: "ADQL", QUERY: getQuery(), ...parameters });
  if (getChosenRelease()) fields.set("RELEASE", getChosenRelease());
  const file = uploadInput.files?.[0];
  if (!file) return fields;
  const form = new FormData();
  fields.forEach((value, name) => form.append(name, value));
  form.append("UPLOAD", "upload,param:file");
  form.append("file", file);
  return form;
}

/** Only a status below 500 shows that a request had no effect. @type {(error: unknown) => boolean} */
const isRefusal = error => error instanceof RequestError && error.status < 500;

/** Runs the query, or cancels the one that is running. @returns {Promise<void>} */
async function toggleQuery() {
  if (runningQuery) return runningQuery.abort();
  const { signal } = (runningQuery = new AbortController());
  const startMillis = performance.now();
  runButton.textContent = "Cancel";
  const query = getQuery();
  const ownsPanel = claimResultPanel("Running…");
  try {
    const body = createForm({ RESPONSEFORMAT: "votable/b2", MAXREC: String(MAX_PREVIEW_ROWS) });
    const response = await postQuery("tap/sync", body, createIdempotencyKey(), signal);
    const duration = formatDuration(performance.now() - startMillis);
    const result = await readResult(response);
    if (ownsPanel()) showResult(result, duration, "truncated: submit a job for all rows");
  } catch (error) {
    const changesTable = TABLE_CHANGE.test(query.replace(COMMENT, " "));
    if (changesTable && !isRefusal(error)) {
      clearResult("The outcome is unknown: the statement may have taken effect. Check mydb in the schema before you repeat it.");
    } else if (ownsPanel()) {
      clearResult(signal.aborted ? "Cancelled." : "The query failed.");
    }
    if (!signal.aborted && (changesTable || ownsPanel())) showError(error);
  } finally {
    invalidateCatalog(query);
    runningQuery = null;
    runButton.textContent = "Run";
  }
}

/** @returns {Promise<void>} */
async function submitJob() {
  const ownsPanel = runningQuery ? () => false : claimResultPanel("Submitting…");
  try {
    const response = await postQuery("tap/async", createForm({ PHASE: "RUN" }));
    const id = parseXml(await response.text()).getElementsByTagName("uws:jobId")[0].textContent ?? "";
    rememberJob(id);
    if (ownsPanel()) clearResult(`Submitted job ${id}.`);
  } catch (error) {
    if (ownsPanel()) clearResult(isRefusal(error) ? "The job was refused." : "The outcome is unknown: the job may have been created.");
    showError(error);
  }
  requestPoll();
}

/** Polls run one at a time, so that an older response never replaces a newer one. @returns {void} */
function requestPoll() {
  lastPoll = lastPoll.then(pollState);
}

/** @type {(error: unknown) => string} */
const describeFailure = error => (error instanceof RequestError ? error.message : "the coordinator does not answer");

/** Returns the warnings about the cluster. @returns {Promise<string[]>} */
async function refreshState() {
  const status = /** @type {Status} */ (await fetchStatus("api/status"));
  const outcomes = await Promise.allSettled([refreshCatalog(status).then(refreshHealth), refreshJobs(status.user)]);
  return status.problems.concat(outcomes.flatMap(outcome => {
    if (outcome.status === "fulfilled") return outcome.value ?? [];
    return status.problems.length ? [] : [`This page is out of date: ${describeFailure(outcome.reason)}`];
  }));
}

/** @param {string[]} warnings @returns {void} */
function showWarnings(warnings) {
  const text = [...new Set(warnings)].join(" · ");
  // A screen reader announces every change of an alert.
  if (warningBox.textContent !== text) warningBox.textContent = text;
  warningBox.hidden = !text;
}

/** @returns {Promise<void>} */
async function pollState() {
  clearTimeout(pollTimer);
  try {
    if (!document.hidden || pollTimer === 0) showWarnings(await refreshState());
  } catch (error) {
    if (error instanceof RequestError && error.status === 401) {
      const hadCredentials = hasCredentials();
      requestSignIn(hadCredentials ? error.message : "");
      if (!hadCredentials) return;
    } else {
      showWarnings([`This page is out of date: ${describeFailure(error)}`]);
    }
  }
  pollTimer = window.setTimeout(requestPoll, hasActiveJob() ? ACTIVE_POLL_MILLIS : IDLE_POLL_MILLIS);
}

setSignInListener(requestPoll);
setReleaseListener(requestPoll);
setJobListener(requestPoll);
runButton.addEventListener("click", event => event.detail > 1 || toggleQuery());
getElement("submit", HTMLButtonElement).onclick = createClickHandler(submitJob);
getElement("sql", HTMLTextAreaElement).onkeydown = event => {
  if (event.key === "Enter" && (event.ctrlKey || event.metaKey) && !event.repeat && !runningQuery) void toggleQuery();
};
// A held Enter key would click the focused button again and again.
document.onkeydown = event => {
  if (event.key === "Enter" && event.repeat && event.target instanceof HTMLButtonElement) event.preventDefault();
};
uploadButton.onclick = () => {
  if (!uploadInput.value) return uploadInput.click();
  uploadInput.value = "";
  uploadButton.textContent = "Attach table";
};
uploadInput.onchange = () => (uploadButton.textContent = uploadInput.value ? "Detach TAP_UPLOAD.upload" : "Attach table");
getElement("tap-url", HTMLElement).textContent = new URL("tap", location.href).href;
requestPoll();
