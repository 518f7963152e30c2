// @ts-check
// Uniform samples of results that exceed the preview. The workers draw them, so that only the sample reaches the browser.
/** @import {SampleLoader} from "./api.js" */
import { postQuery, sendRequest } from "./api.js";
import { MAX_PREVIEW_ROWS } from "./result.js";
import { checkUpload } from "./upload.js";
import { readResult } from "./votable.js";

/** A literal, a quoted name, a comment, or a semicolon outside of them. */
const SEMICOLON_CONTEXT = /'[^']*'|"[^"]*"|--.*|\/\*[^]*?\*\/|;/g;

/** @type {(text: string) => string[]} */
const listWords = text => text.toLowerCase().match(/\w+/g) ?? [];

/**
 * Returns a hash that changes when a personal table does whose name is in `query`. TAP_SCHEMA describes all of them.
 * @type {(query: string, signal: AbortSignal) => Promise<string>}
 */
export async function fetchTablesHash(query, signal) {
  /** @type {{name: string, hash: string}[]} */
  const tables = await (await sendRequest("api/personal-tables/hashes", { signal })).json();
  const words = new Set(listWords(query));
  return tables.filter(table => words.has("tap_schema") || listWords(table.name).every(word => words.has(word)))
    .map(table => table.hash).join();
}

/**
 * @param {URLSearchParams | FormData} body the request for the whole result, which the loader takes over
 * @param {number} columnCount the result's columns, whose names may be repeated or generated
 * @param {?string} tablesHash of fetchTablesHash before the query ran, or null if it reads no personal table
 * @param {boolean} isSecondRun false if `body` reads a stored result
 * @returns {SampleLoader}
 */
export function createSampleLoader(body, columnCount, tablesHash, isSecondRun) {
  const query = String(body.get("QUERY")).replace(SEMICOLON_CONTEXT, token => (token === ";" ? "" : token));
  const aliases = Array.from({ length: columnCount }, (_, column) => `c${column}`);
  body.delete("MAXREC");
  body.set("RESPONSEFORMAT", "votable/b2");
  return async (columns, signal) => {
    await checkUpload(body);
    body.set("QUERY",
      `SELECT TOP ${MAX_PREVIEW_ROWS} ${columns.map(column => aliases[column])} FROM (\n${query}\n) AS plotted (${aliases}) ORDER BY RAND()`);
    const rows = await readResult(await postQuery("tap/sync", body, signal));
    if (tablesHash !== null && tablesHash !== await fetchTablesHash(query, signal)) {
      throw new Error("a personal table of the query has changed since it ran; run it again");
    }
    return { ...rows, isSecondRun };
  };
}
