// @ts-check
// Polls the cluster's state for the other modules.
/** @import {Status} from "./api.js" */
import { requestSignIn, setSignInListener } from "./account.js";
import { RequestError, fetchStatus, getAuthorization } from "./api.js";
import { refreshCatalog, setCatalogListener } from "./catalog.js";
import { getElement } from "./dom.js";
import { hasActiveJob, refreshJobs, setJobListener } from "./jobs.js";
import "./running.js";
import { refreshHealth } from "./sky-map.js";
import { setStatementListener } from "./statements.js";

const ACTIVE_POLL_MILLIS = 700;
const IDLE_POLL_MILLIS = 5000;

const warningBox = getElement("cluster-warning", HTMLElement);

let pollTimer = 0;
let lastPoll = Promise.resolve();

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
  const authorization = getAuthorization();
  try {
    if (!document.hidden || pollTimer === 0) showWarnings(await refreshState());
  } catch (error) {
    if (error instanceof RequestError && error.status === 401) {
      // The user has signed in meanwhile, which has requested another poll.
      if (authorization !== getAuthorization()) return;
      requestSignIn(authorization ? error.message : "");
      if (!authorization) return;
    } else {
      showWarnings([`This page is out of date: ${describeFailure(error)}`]);
    }
  }
  pollTimer = window.setTimeout(requestPoll, hasActiveJob() ? ACTIVE_POLL_MILLIS : IDLE_POLL_MILLIS);
}

setSignInListener(requestPoll);
setCatalogListener(requestPoll);
setJobListener(requestPoll);
setStatementListener(requestPoll);
// A held Enter key would click the focused button again and again.
document.onkeydown = event => {
  if (event.key === "Enter" && event.repeat && event.target instanceof HTMLButtonElement) event.preventDefault();
};
getElement("tap-url", HTMLElement).textContent = new URL("tap", location.href).href;
requestPoll();
