// @ts-check
// Uniform samples of results that exceed the preview. The workers draw them, so that only the sample reaches the browser.
/** @import {SampleLoader} from "./api.js" */
import { postQuery } from "./api.js";
import { MAX_PREVIEW_ROWS } from "./result.js";
import { checkUpload } from "./upload.js";
import { readResult } from "./votable.js";

/** A literal, a quoted name, a comment, or a semicolon outside of them. */
const SEMICOLON_CONTEXT = /'[^']*'|"[^"]*"|--.*|\/\*[^]*?\*\/|;/g;

/**
 * @param {URLSearchParams | FormData} body the request for the whole result, which the loader takes over
 * @param {number} columnCount the result's columns, whose names may be repeated or generated
 * @returns {SampleLoader}
 */
export function createSampleLoader(body, columnCount) {
  const query = String(body.get("QUERY")).replace(SEMICOLON_CONTEXT, token => (token === ";" ? "" : token));
  const aliases = Array.from({ length: columnCount }, (_, column) => `c${column}`);
  body.delete("MAXREC");
  body.set("RESPONSEFORMAT", "votable/b2");
  return async (columns, signal) => {
    await checkUpload(body);
    body.set("QUERY",
      `SELECT TOP ${MAX_PREVIEW_ROWS} ${columns.map(column => aliases[column])} FROM (\n${query}\n) AS plotted (${aliases}) ORDER BY RAND()`);
    return readResult(await postQuery("tap/sync", body, signal));
  };
}
