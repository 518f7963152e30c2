// @ts-check
// Requests to the coordinator. Paths are relative, so that the console works under a proxy's path prefix.

/**
 * @typedef {{name: string, indexed: boolean, source: {type: string, unit: string, ucd: string, description: string}}} Column
 * @typedef {{name: string, description: string, row_count: ?number, columns: Column[]}} Table
 * @typedef {{name: string, description: string, tables: Table[]}} Schema
 * @typedef {{name: string, query: string}} Example
 * @typedef {{name: string, operator: boolean, anonymous: boolean}} User
 * @typedef {{user: User, current_release: ?string, releases: string[], manifest_hashes: string[], problems: string[]}} Status
 * @typedef {{schemas: Schema[], examples: Example[], personal_tables_hash: string}} Catalog
 * @typedef {{queue_position: number, completed_unit_count: number, planned_unit_count: number,
 *   estimated_completion: ?string, wait_reason: string, completed_chunks: number[]}} Progress
 * @typedef {{id: string, phase: string, query: string, abbreviated: boolean, release: string, creation_time: string, end_time: ?string,
 *   row_count: number, error: ?string, progress: ?Progress}} Job
 * @typedef {{name: string, unit: string, numeric: boolean}} Field
 * @typedef {{release: string, overflow: boolean, completedFraction: number, fields: Field[], rowCount: number,
 *   readCells: (rowIndex: number, firstColumn: number, endColumn: number) => (string | null)[]}} Result
 * @typedef {(columns: number[], signal: AbortSignal) => Promise<Result & {isSecondRun: boolean}>} SampleLoader
 */

const AUTHORIZATION_KEY = "skyshard.authorization";
/** The last user who signed in, to whom the rows and queries of this tab belong. */
const OWNER_KEY = "skyshard.owner";
const STATUS_TIMEOUT_MILLIS = 5000;

export class RequestError extends Error {
  /** @param {number} status @param {string} message */
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

/** The coordinator's clock minus the browser's, to the second of the last response's Date header. */
let clockOffsetMillis = 0;

/** @type {() => number} */
export const getServerMillis = () => Date.now() + clockOffsetMillis;

/** @type {() => ?string} */
export const getAuthorization = () => sessionStorage.getItem(AUTHORIZATION_KEY);

/** @type {() => boolean} */
export const hasCredentials = () => getAuthorization() !== null;

/** @type {() => void} */
export const clearCredentials = () => sessionStorage.removeItem(AUTHORIZATION_KEY);

/**
 * Keeps credentials until the tab closes, if the server accepts them. An empty `user` makes `secret` a bearer token.
 * Starts with an empty page if another user has signed in before.
 * @type {(user: string, secret: string) => Promise<void>}
 */
export async function storeCredentials(user, secret) {
  const basic = btoa(String.fromCharCode(...new TextEncoder().encode(`${user}:${secret}`)));
  const authorization = user ? `Basic ${basic}` : `Bearer ${encodeURI(secret.trim())}`;
  const { name } = /** @type {Status} */ (await (await sendRequest("api/status", {}, authorization)).json()).user;
  const isOtherUser = (sessionStorage.getItem(OWNER_KEY) ?? name) !== name;
  if (isOtherUser) sessionStorage.clear();
  sessionStorage.setItem(OWNER_KEY, name);
  sessionStorage.setItem(AUTHORIZATION_KEY, authorization);
  if (isOtherUser) location.reload();
}

/** @type {(path: string, options?: RequestInit, authorization?: ?string) => Promise<Response>} */
export async function sendRequest(path, options = {}, authorization = getAuthorization()) {
  const headers = new Headers(options.headers);
  headers.set("X-Requested-With", "console");
  if (authorization) headers.set("Authorization", authorization);
  const response = await fetch(path, { ...options, headers });
  clockOffsetMillis = Date.parse(response.headers.get("Date") ?? "") - Date.now() || 0;
  if (response.status >= 400) {
    const text = await response.text();
    const isXml = response.headers.get("Content-Type")?.includes("xml");
    throw new RequestError(response.status, (isXml && parseXml(text).querySelector("INFO")?.textContent) || text);
  }
  return response;
}

/** `crypto.randomUUID` is absent on a page that is served without TLS. @type {() => string} */
export const createRandomId = () =>
  Array.from(crypto.getRandomValues(new Uint8Array(16)), byte => byte.toString(16).padStart(2, "0")).join("");

/**
 * Posts a statement or a job. The browser resends a request whose connection closes, and the key limits the copies to one effect.
 * @type {(path: string, body: BodyInit, signal?: AbortSignal) => Promise<Response>}
 */
export const postQuery = (path, body, signal) =>
  sendRequest(path, { method: "POST", body, signal, headers: { "Idempotency-Key": createRandomId() } });

/** @type {(path: string) => Promise<any>} */
export const fetchJson = async path => (await sendRequest(path)).json();

/** Like fetchJson, with a timeout, because a paused coordinator still accepts connections. @type {(path: string) => Promise<any>} */
export const fetchStatus = async path => (await sendRequest(path, { signal: AbortSignal.timeout(STATUS_TIMEOUT_MILLIS) })).json();

/** @type {(text: string) => Document} */
export const parseXml = text => new DOMParser().parseFromString(text, "text/xml");

/** @type {(path: string, fileName: string) => Promise<void>} */
export async function downloadFile(path, fileName) {
  // A plain link streams to disk and can resume, but cannot carry an Authorization header.
  // It also reports no error to the page, so a request that is cancelled after its headers precedes it.
  const response = await sendRequest(path);
  const href = hasCredentials() ? URL.createObjectURL(await response.blob()) : path;
  if (href === path) await response.body?.cancel();
  Object.assign(document.createElement("a"), { href, download: fileName }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}
