// @ts-check
// Reads the server's BINARY2 VOTables. Unlike TABLEDATA, they distinguish NULL from an empty string.
/** @import {Result} from "./api.js" */
import { parseXml } from "./api.js";

/** The byte count and the formatter of each fixed-width type. @type {Record<string, [number, (data: DataView, offset: number) => string]>} */
const FIXED_TYPES = {
  boolean: [1, (data, offset) => String("Tt1".includes(String.fromCharCode(data.getUint8(offset))))],
  short: [2, (data, offset) => String(data.getInt16(offset))],
  int: [4, (data, offset) => String(data.getInt32(offset))],
  long: [8, (data, offset) => String(data.getBigInt64(offset))],
  float: [4, (data, offset) => formatFloat(data.getFloat32(offset))],
  double: [8, (data, offset) => String(data.getFloat64(offset))],
};
const MAX_SHOWN_ELEMENT_COUNT = 20;
const NULL_BOOLEAN = "?".charCodeAt(0);
const BASE64_SLICE_LENGTH = 8 << 20;
const UTF_16 = new TextDecoder("utf-16be", { ignoreBOM: true });
const UTF_8 = new TextDecoder();

/** Returns the shortest text that identifies a 32-bit value. @type {(value: number) => string} */
function formatFloat(value) {
  let digitCount = 6;
  while (digitCount < 9 && Math.fround(Number(value.toPrecision(digitCount))) !== value) digitCount++;
  return String(Number(value.toPrecision(digitCount)));
}

/**
 * Finds the rows, but decodes a value only when it is requested: a wide result has millions.
 * @type {(bytes: Uint8Array, types: string[], arraySizes: (string | null)[], fields: Element[]) => Pick<Result, "rowCount" | "readCells">}
 */
function indexRows(bytes, types, arraySizes, fields) {
  const data = new DataView(bytes.buffer);
  const flagByteCount = Math.ceil(types.length / 8);
  const elementSizes = types.map(type => (type in FIXED_TYPES ? FIXED_TYPES[type][0] : type === "char" ? 1 : 2));
  /** 0 for a cell that starts with its length. */
  const lengths = types.map((type, index) => (type in FIXED_TYPES && arraySizes[index] !== "*" ? Number(arraySizes[index] ?? 1) : 0));
  /** @type {(offset: number, firstColumn: number, endColumn: number) => number} */
  const skipCells = (offset, firstColumn, endColumn) => {
    for (let column = firstColumn; column < endColumn; column++) {
      offset += lengths[column] ? lengths[column] * elementSizes[column] : 4 + data.getInt32(offset) * elementSizes[column];
    }
    return offset;
  };
  /** A geometry becomes its numbers separated by spaces, and another array its text as in CSV. @type {(column: number, start: number, end: number) => string} */
  const formatCell = (column, start, end) => {
    const type = types[column];
    if (!(type in FIXED_TYPES)) return (type === "char" ? UTF_8 : UTF_16).decode(bytes.subarray(start, end));
    const [byteCount, formatValue] = FIXED_TYPES[type];
    const count = (end - start) / byteCount;
    const isArray = arraySizes[column] && !fields[column].hasAttribute("xtype");
    const length = isArray ? Math.min(count, MAX_SHOWN_ELEMENT_COUNT) : count;
    const values = Array.from({ length }, (_, index) => formatValue(data, start + index * byteCount));
    if (!isArray) return values.join(" ");
    const nullText = fields[column].querySelector("VALUES")?.getAttribute("null") ?? "NaN";
    const elements = values.map((value, index) => (value === nullText || (type === "boolean" && bytes[start + index] === NULL_BOOLEAN) ? "null" : value));
    return `[${elements.join(", ")}${length < count ? `, … ${count - length} more` : ""}]`;
  };
  /** @type {number[]} */
  const rowOffsets = [];
  for (let offset = 0; offset < bytes.length; offset = skipCells(offset + flagByteCount, 0, types.length)) rowOffsets.push(offset);
  return {
    rowCount: rowOffsets.length,
    readCells: (rowIndex, firstColumn, endColumn) => {
      let offset = skipCells(rowOffsets[rowIndex] + flagByteCount, 0, firstColumn);
      return Array.from({ length: endColumn - firstColumn }, (_, index) => {
        const column = firstColumn + index;
        const start = offset + (lengths[column] ? 0 : 4);
        offset = skipCells(offset, column, column + 1);
        return bytes[rowOffsets[rowIndex] + (column >> 3)] & (0x80 >> (column & 7)) ? null : formatCell(column, start, offset);
      });
    },
  };
}

/** Decodes whole lines, and lets the page handle events between slices. @type {(text: string) => Promise<Uint8Array>} */
async function decodeBase64(text) {
  const bytes = new Uint8Array(Math.ceil(text.length * 0.75));
  let byteCount = 0;
  for (let start = 0; start < text.length; ) {
    if (start > 0) await new Promise(resolve => setTimeout(resolve));
    const end = text.indexOf("\n", start + BASE64_SLICE_LENGTH) + 1 || text.length;
    const characters = atob(text.slice(start, end));
    for (let index = 0; index < characters.length; index++) bytes[byteCount++] = characters.charCodeAt(index);
    start = end;
  }
  return bytes.subarray(0, byteCount);
}

/** Values become text, so 64-bit IDs keep all their digits. @type {(response: Response) => Promise<Result>} */
export async function readResult(response) {
  const text = await response.text();
  // The XML parser takes seconds for a long stream.
  const [streamStart, streamEnd] = [text.indexOf(">", text.indexOf("<STREAM")) + 1, text.lastIndexOf("</STREAM>")];
  if (streamEnd < 0) throw new Error("the response is not a BINARY2 VOTable");
  const table = parseXml(text.slice(0, streamStart) + text.slice(streamEnd));
  const fields = [...table.querySelectorAll("FIELD")];
  const types = fields.map(field => field.getAttribute("datatype") ?? "");
  const arraySizes = fields.map(field => field.getAttribute("arraysize"));
  return {
    release: response.headers.get("Skyshard-Release") ?? "",
    overflow: response.headers.has("Skyshard-Overflow"),
    completedFraction: Number(response.headers.get("Skyshard-Completed-Fraction") ?? 1),
    fields: fields.map((field, index) => ({
      name: field.getAttribute("name") ?? "",
      unit: field.getAttribute("unit") ?? "",
      numeric: types[index] in FIXED_TYPES && types[index] !== "boolean" && !arraySizes[index],
    })),
    ...indexRows(await decodeBase64(text.slice(streamStart, streamEnd)), types, arraySizes, fields),
  };
}
