// @ts-check
// Signs in, loads the catalog, runs queries and keeps the job list and the map current.
/** @import {Catalog} from "./api.js" */
import { RequestError, fetchJson, hasCredentials, parseXml, readResult, sendRequest, storeCredentials } from "./api.js";
import { formatDuration, getElement } from "./dom.js";
import { getQuery, setQuery } from "./editor.js";
import { refreshJobs, rememberJob } from "./jobs.js";
import { MAX_PREVIEW_ROWS, clearResult, showError, showResult } from "./result.js";
import { showSchemas } from "./schema.js";
import { refreshHealth, showReleases } from "./sky-map.js";

const ACTIVE_POLL_MILLIS = 700;
const IDLE_POLL_MILLIS = 5000;

const runButton = getElement("run", HTMLButtonElement);
const uploadButton = getElement("upload", HTMLButtonElement);
const uploadInput = getElement("upload-file", HTMLInputElement);
const dialog = getElement("sign-in", HTMLDialogElement);

/** @type {?AbortController} */
let runningQuery = null;
let pollTimer = 0;

/** @param {Record<string, string>} parameters @returns {URLSearchParams | FormData} */
function createForm(parameters) {
  const fields = new URLSearchParams({ LANG: "ADQL", QUERY: getQuery(), ...parameters });
  const file = uploadInput.files?.[0];
  if (!file) return fields;
  const form = new FormData();
  fields.forEach((value, name) => form.append(name, value));
  form.append("UPLOAD", "upload,param:file");
  form.append("file", file);
  return form;
}

/** Runs the query, or cancels the one that is running. @returns {Promise<void>} */
async function toggleQuery() {
  if (runningQuery) return runningQuery.abort();
  const { signal } = (runningQuery = new AbortController());
  const startMillis = performance.now();
  runButton.textContent = "Cancel";
  clearResult("Running…");
  try {
    const body = createForm({ RESPONSEFORMAT: "votable/td", MAXREC: String(MAX_PREVIEW_ROWS) });
    const response = await sendRequest("tap/sync", { method: "POST", body, signal });
    const duration = formatDuration(performance.now() - startMillis);
    showResult(await readResult(response), duration);
  } catch (error) {
    clearResult(signal.aborted ? "Cancelled." : "The query failed.");
    if (!signal.aborted) showError(error);
  } finally {
    runningQuery = null;
    runButton.textContent = "Run";
  }
}

/** @returns {Promise<void>} */
async function submitJob() {
  const response = await sendRequest("tap/async", { method: "POST", body: createForm({ PHASE: "RUN" }) });
  rememberJob(parseXml(await response.text()).getElementsByTagName("uws:jobId")[0].textContent ?? "");
  await pollState();
}

/** @returns {Promise<void>} */
async function pollState() {
  let hasActiveJob = false;
  try {
    if (!document.hidden) [hasActiveJob] = await Promise.all([refreshJobs(), refreshHealth()]);
  } catch (error) {
    getElement("cluster-summary", HTMLElement).textContent = `The status is out of date: ${error}`;
  }
  clearTimeout(pollTimer);
  pollTimer = window.setTimeout(pollState, hasActiveJob ? ACTIVE_POLL_MILLIS : IDLE_POLL_MILLIS);
}

/** @param {Catalog} catalog @returns {void} */
function showExamples({ examples }) {
  const menu = getElement("examples", HTMLSelectElement);
  menu.replaceChildren(new Option("Examples", ""), ...examples.map(example => new Option(example.name, example.query)));
  menu.onchange = () => {
    setQuery(menu.value);
    menu.value = "";
  };
  if (!getQuery()) setQuery(examples[0].query);
}

/** @param {Catalog} catalog @returns {void} */
function showAccount({ user }) {
  const button = getElement("account", HTMLButtonElement);
  button.hidden = user.anonymous && user.operator;
  button.textContent = user.anonymous ? "Sign in" : `Sign out ${user.name}`;
  button.onclick = () => {
    if (user.anonymous) return dialog.showModal();
    sessionStorage.clear();
    location.reload();
  };
}

/** @returns {Promise<void>} */
async function loadCatalog() {
  try {
    const catalog = /** @type {Catalog} */ (await fetchJson("api/catalog"));
    showAccount(catalog);
    showSchemas(catalog.schemas);
    showExamples(catalog);
    await showReleases(catalog.releases, catalog.current_release);
    await pollState();
  } catch (error) {
    if (!(error instanceof RequestError && error.status === 401)) return showError(error);
    getElement("sign-in-error", HTMLElement).textContent = hasCredentials() ? error.message : "";
    dialog.showModal();
  }
}

dialog.onclose = () => {
  const secret = getElement("secret", HTMLInputElement);
  if (secret.value) storeCredentials(getElement("user-name", HTMLInputElement).value.trim(), secret.value);
  secret.value = "";
  void loadCatalog();
};
runButton.onclick = toggleQuery;
getElement("submit", HTMLButtonElement).onclick = () => submitJob().catch(showError);
getElement("sql", HTMLTextAreaElement).onkeydown = event => {
  if (event.key === "Enter" && (event.ctrlKey || event.metaKey) && !runningQuery) void toggleQuery();
};
uploadButton.onclick = () => {
  if (!uploadInput.value) return uploadInput.click();
  uploadInput.value = "";
  uploadButton.textContent = "Attach table";
};
uploadInput.onchange = () => (uploadButton.textContent = uploadInput.value ? "Detach TAP_UPLOAD.upload" : "Attach table");
getElement("tap-url", HTMLElement).textContent = new URL("tap", location.href).href;
void loadCatalog();
