// @ts-check
// The schema browser.
/** @import {Column, Schema, Table} from "./api.js" */
import { createElement, createSpan, formatCompact, getElement } from "./dom.js";
import { insertText } from "./editor.js";

const container = getElement("schema", HTMLDivElement);
const filter = getElement("schema-filter", HTMLInputElement);

/** @param {Schema[]} schemas @returns {void} */
export function showSchemas(schemas) {
  const renderSchemas = () => {
    const searchText = filter.value.trim().toLowerCase();
    container.replaceChildren(...schemas.map((schema, schemaIndex) => createElement(
      "details",
      { open: schemaIndex === 0 || searchText !== "" },
      createElement("summary", { title: schema.description }, schema.name),
      ...schema.tables.flatMap((table, index) => renderTable(table, searchText, schemaIndex + index === 0)),
    )));
  };
  filter.oninput = renderSchemas;
  // A refresh keeps the sections that the user has opened or closed.
  const openStates = new Map([...container.querySelectorAll("details")].map(section => [getSectionPath(section), section.open]));
  const hasSameRelease = container.querySelector("summary")?.textContent === schemas[0]?.name;
  renderSchemas();
  if (!hasSameRelease) return;
  container.querySelectorAll("details").forEach(section => (section.open = openStates.get(getSectionPath(section)) ?? section.open));
}

/** @type {(section: Element) => string} */
const getSectionPath = section =>
  `${section.parentElement instanceof HTMLDetailsElement ? getSectionPath(section.parentElement) : ""}/${section.firstChild?.firstChild?.textContent}`;

/** @type {(table: Table, searchText: string, expanded: boolean) => HTMLElement[]} */
function renderTable(table, searchText, expanded) {
  const columns = table.columns.filter(column =>
    `${table.name} ${column.name} ${column.source.ucd} ${column.source.description}`.toLowerCase().includes(searchText));
  const size = createSpan("muted", table.row_count === null ? "" : `${formatCompact(table.row_count)} rows`);
  const summary = createElement("summary", { title: table.description }, table.name, size);
  return columns.length === 0
    ? []
    : [createElement("details", { open: expanded || searchText !== "" }, summary, ...columns.map(renderColumn))];
}

/** @type {(column: Column) => HTMLElement} */
function renderColumn(column) {
  const { type, unit, ucd, description } = column.source;
  const title = [description, ucd, column.indexed ? "Indexed" : ""].filter(Boolean).join("\n");
  return createElement(
    "button",
    { className: "column", title, onclick: () => insertText(column.name) },
    createSpan(column.indexed ? "indexed" : "", column.name),
    createSpan("muted", unit ? `${unit} · ${type.toLowerCase()}` : type.toLowerCase()),
  );
}
