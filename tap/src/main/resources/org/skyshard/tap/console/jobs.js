// @ts-check
// The job list: all active jobs, and the newest others.
/** @import {Job, User} from "./api.js" */
import { RequestError, fetchStatus, hasCredentials } from "./api.js";
import { createElement, getElement, updateChildren } from "./dom.js";
import { createJobCard, isActive } from "./job-card.js";
import { showScan } from "./sky-map.js";

const PAGE_SIZE = 20;
const MAX_PINNED_ENDED_COUNT = 3;
const MAX_STORED_ID_COUNT = 500;
/** Includes the path, because one proxy may serve several clusters. */
const STORAGE_KEY = `skyshard.jobs:${location.pathname}`;

const container = getElement("jobs", HTMLDivElement);
const olderButton = getElement("older-jobs", HTMLButtonElement);
const placeholder = createElement("p", { className: "muted" }, "No jobs yet.");

/** @type {Map<string, ReturnType<typeof createJobCard>>} */
let cardsById = new Map();
/** The individually fetched jobs that no longer change. @type {Map<string, Job>} */
const finishedJobs = new Map();
let shownCount = PAGE_SIZE;
let activeCount = 0;
/** The jobs that this page has seen active, and that still are or that ended beyond the page of newest jobs. @type {Set<string>} */
let watchedIds = new Set();
/** @type {() => void} */
let notifyChange = () => {};

/** @param {() => void} listener called when the list needs a refresh @returns {void} */
export function setJobListener(listener) {
  notifyChange = listener;
}

/** @type {() => boolean} */
export const hasActiveJob = () => activeCount > 0;

/** @type {() => string[]} */
const readStoredIds = () => JSON.parse(localStorage.getItem(STORAGE_KEY) ?? "[]");

/** @type {(ids: string[]) => void} */
const storeIds = ids =>
  localStorage.setItem(STORAGE_KEY, JSON.stringify(ids.filter((id, index) => index < MAX_STORED_ID_COUNT || watchedIds.has(id))));

/** A shared server lists no jobs for anonymous users, so the browser keeps their IDs. @param {string} id @returns {void} */
export function rememberJob(id) {
  if (!hasCredentials()) storeIds([id, ...readStoredIds()]);
}

/** Returns the job, or nothing if it has expired or was deleted. @type {(id: string) => Promise<Job[]>} */
async function fetchStoredJob(id) {
  try {
    const job = finishedJobs.get(id) ?? (await fetchStatus(`api/jobs/${id}`));
    if (!isActive(job)) finishedJobs.set(id, job);
    return [job];
  } catch (error) {
    if (!(error instanceof RequestError && error.status === 404)) throw error;
    storeIds(readStoredIds().filter(other => other !== id));
    return [];
  }
}

/** Returns all active and watched jobs and, if there are so many, more than `shownCount` jobs, newest first. @type {(user: User) => Promise<Job[]>} */
async function fetchJobs(user) {
  if (user.anonymous && !user.operator) return (await Promise.all(readStoredIds().map(fetchStoredJob))).flat();
  const newest = /** @type {Job[]} */ (await fetchStatus(`api/jobs?LAST=${shownCount + 1}`));
  if (newest.length <= shownCount) return newest;
  const active = /** @type {Job[]} */ (await fetchStatus("api/jobs?PHASE=QUEUED&PHASE=EXECUTING"));
  const jobsById = new Map([...newest, ...active].map(job => [job.id, job]));
  const ended = await Promise.all([...watchedIds].filter(id => !jobsById.has(id)).map(fetchStoredJob));
  return [...jobsById.values(), ...ended.flat()].sort((first, second) => Date.parse(second.creation_time) - Date.parse(first.creation_time));
}

/** @param {User} user @returns {Promise<void>} */
export async function refreshJobs(user) {
  const allJobs = await fetchJobs(user);
  // Older jobs that are active come first, where they are in view, followed by those of them that ended last.
  const olderJobs = allJobs.slice(shownCount);
  // A job that ended before all jobs of the page were created is not pinned, whenever the last refresh saw it active.
  const endedJobs = olderJobs
    .filter(job => job.end_time && watchedIds.has(job.id) && Date.parse(job.end_time) > Date.parse(allJobs[shownCount - 1].creation_time))
    .sort((first, second) => Date.parse(second.end_time ?? "") - Date.parse(first.end_time ?? ""));
  const pinnedJobs = [...olderJobs.filter(isActive), ...endedJobs.slice(0, MAX_PINNED_ENDED_COUNT)];
  const jobs = [...pinnedJobs, ...allJobs.slice(0, shownCount)];
  watchedIds = new Set([...pinnedJobs, ...jobs.filter(isActive)].map(job => job.id));
  olderButton.hidden = allJobs.length <= shownCount;
  activeCount = jobs.filter(isActive).length;
  cardsById = new Map(jobs.map(job => {
    const card = cardsById.get(job.id) ?? createJobCard(job, () => {
      finishedJobs.delete(job.id);
      notifyChange();
    });
    card.updateCard(job);
    return [job.id, card];
  }));
  updateChildren(container, jobs.length ? [...cardsById.values()].map(card => card.element) : [placeholder]);
  const executing = allJobs.find(job => job.phase === "EXECUTING");
  showScan(executing ? await fetchStatus(`api/jobs/${executing.id}`) : null);
}

olderButton.onclick = () => {
  shownCount += PAGE_SIZE;
  notifyChange();
};
