// @ts-check
// The selected release, with its schema, examples and map. The selection follows the current release until the user chooses another.
/** @import {Catalog, Status, User} from "./api.js" */
import { showAccount } from "./account.js";
import { fetchJson, fetchStatus } from "./api.js";
import { getElement } from "./dom.js";
import { getQuery, loadQuery } from "./editor.js";
import { showSchemas } from "./schema.js";
import { showRelease } from "./sky-map.js";

const STORAGE_KEY = "skyshard.release";
const TABLE_CHECK_INTERVAL_MILLIS = 3000;

const releaseMenu = getElement("release", HTMLSelectElement);
const exampleMenu = getElement("examples", HTMLSelectElement);

/** Empty for the current release. */
let chosenRelease = sessionStorage.getItem(STORAGE_KEY) ?? "";
let loadedState = "";
let tableChangeCount = 0;
let personalTablesHash = "";
let nextTableCheckMillis = 0;
/** @type {() => void} */
let notifyChange = () => {};

/** Returns the value of the TAP parameter RELEASE. @type {() => string} */
export const getChosenRelease = () => chosenRelease;

/** @param {() => unknown} listener called when the catalog needs a refresh @returns {void} */
export function setCatalogListener(listener) {
  notifyChange = listener;
  releaseMenu.onchange = () => {
    chosenRelease = releaseMenu.selectedOptions[0].defaultSelected ? "" : releaseMenu.value;
    sessionStorage.setItem(STORAGE_KEY, chosenRelease);
    listener();
  };
}

/** Makes the next refresh load the catalog if `query` created or dropped a table. @param {string} query @returns {void} */
export function invalidateCatalog(query) {
  if (/\b(CREATE|DROP|INSERT|GRANT|REVOKE)\b/i.test(query)) tableChangeCount++;
}

/** Detects the changes of other tabs and clients. It may wait for a table's holders, so no poll awaits it. @type {(user: User) => Promise<void>} */
async function checkPersonalTables(user) {
  if ((user.anonymous && !user.operator) || performance.now() < nextTableCheckMillis) return;
  nextTableCheckMillis = performance.now() + TABLE_CHECK_INTERVAL_MILLIS;
  if ((await fetchStatus("api/personal-tables/hash").catch(() => personalTablesHash)) === personalTablesHash) return;
  tableChangeCount++;
  notifyChange();
}

/** Loads the catalog if the user, the published or personal tables or the choice changed. @type {(status: Status) => Promise<void>} */
export async function refreshCatalog({ user, releases, current_release, manifest_hashes }) {
  showAccount(user);
  const requestedRelease = chosenRelease;
  const state = JSON.stringify([user, manifest_hashes, current_release, requestedRelease, tableChangeCount]);
  if (state === loadedState) return void checkPersonalTables(user);
  const selected = requestedRelease || current_release;
  releaseMenu.replaceChildren(...releases.map(name =>
    new Option(name === current_release ? `${name} (current)` : name, name, name === current_release, name === selected)));
  // A choice outlasts its release, so that no query is answered from another one without notice.
  if (selected && !releases.includes(selected)) releaseMenu.append(new Option(`${selected} (not published)`, selected));
  releaseMenu.value = selected ?? "";
  const catalog = /** @type {Catalog} */ (await fetchJson(`api/catalog?RELEASE=${requestedRelease}`));
  personalTablesHash = catalog.personal_tables_hash;
  showSchemas(catalog.schemas);
  showExamples(catalog);
  await showRelease(selected && releases.includes(selected) ? selected : current_release);
  loadedState = state;
}

/** Examples name their release, so an unedited one is replaced. @param {Catalog} catalog @returns {void} */
function showExamples({ examples }) {
  const shown = [...exampleMenu.options].find(option => option.value === getQuery());
  exampleMenu.replaceChildren(...examples.map(({ name, query }) => new Option(name, query, false, name === shown?.text)));
  if (shown || !getQuery()) loadQuery(exampleMenu.value);
}

getElement("load-example", HTMLButtonElement).onclick = () => loadQuery(exampleMenu.value);
