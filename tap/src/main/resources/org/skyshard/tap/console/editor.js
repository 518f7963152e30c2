// @ts-check
// The query editor: a transparent textarea over a highlighted copy of its text.
import { createSpan, getElement } from "./dom.js";

const KEYWORDS = `select distinct top from where and or not as join inner left right full outer cross on using group by
  having order asc desc limit offset union all except intersect with case when then else end in is null between like
  ilike exists over partition true false explain analyze`.split(/\s+/);
const TOKEN = /(--.*)|('(?:[^']|'')*'|\b\d+\.?\d*(?:e[-+]?\d+)?\b)|"[^"]*"|\b([a-z_]\w*)(\s*\()?/gi;
const MAX_HIGHLIGHTED_LENGTH = 20_000;
const STORAGE_KEY = "skyshard.query";
const DRAFTS_KEY = "skyshard.drafts";
const MAX_DRAFT_COUNT = 20;

const input = getElement("sql", HTMLTextAreaElement);
const highlight = getElement("highlight", HTMLPreElement);
const restoreButton = getElement("restore-draft", HTMLButtonElement);

/** The last example or job query that was loaded. Until it is edited, it is no draft. */
let loadedText = "";

/** @type {() => string} */
export const getQuery = () => input.value;

/** @type {() => string[]} */
const readDrafts = () => JSON.parse(sessionStorage.getItem(DRAFTS_KEY) ?? "[]");

/** @param {string[]} drafts @returns {void} */
function storeDrafts(drafts) {
  sessionStorage.setItem(DRAFTS_KEY, JSON.stringify(drafts.slice(0, MAX_DRAFT_COUNT)));
  restoreButton.hidden = drafts.length === 0;
}

/** @type {() => string[]} */
const listUnsavedDraft = () => (input.value.trim() && input.value !== loadedText ? [input.value] : []);

/** Replaces the editor's text, which stays recoverable if the user wrote it. @param {string} text @returns {void} */
export function loadQuery(text) {
  if (text !== input.value) storeDrafts([...listUnsavedDraft(), ...readDrafts()]);
  loadedText = text;
  setQuery(text);
}

/** @param {string} text @returns {void} */
function setQuery(text) {
  input.value = text;
  highlightQuery();
}

/** Replaces the selection. @param {string} text @returns {void} */
export function insertText(text) {
  input.setRangeText(text, input.selectionStart, input.selectionEnd, "end");
  input.focus();
  highlightQuery();
}

/** @returns {void} */
function highlightQuery() {
  const text = input.value;
  /** @type {(Node | string)[]} */
  const parts = [];
  let position = 0;
  for (const match of text.slice(0, MAX_HIGHLIGHTED_LENGTH).matchAll(TOKEN)) {
    const [token, comment, literal, word, parenthesis] = match;
    const isKeyword = KEYWORDS.includes(word?.toLowerCase());
    const className = comment ? "muted" : literal ? "literal" : isKeyword ? "keyword" : parenthesis ? "function" : "";
    if (className) {
      parts.push(text.slice(position, match.index), createSpan(className, word ?? token));
      position = match.index + (word ?? token).length;
    }
  }
  highlight.replaceChildren(...parts, text.slice(position) + "\n");
  highlight.scrollTop = input.scrollTop;
  sessionStorage.setItem(STORAGE_KEY, text);
}

restoreButton.hidden = readDrafts().length === 0;
restoreButton.onclick = () => {
  const [draft, ...olderDrafts] = readDrafts();
  storeDrafts([...olderDrafts, ...listUnsavedDraft()]);
  setQuery(draft);
};
input.oninput = highlightQuery;
input.onscroll = () => (highlight.scrollTop = input.scrollTop);
setQuery(sessionStorage.getItem(STORAGE_KEY) ?? "");
