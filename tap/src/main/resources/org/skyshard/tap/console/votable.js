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
const UTF_16 = new TextDecoder("utf-16be", { ignoreBOM: true });
const UTF_8 = new TextDecoder();

/** Returns the shortest text that identifies a 32-bit value. @type {(value: number) => string} */
function formatFloat(value) {
  let digitCount = 6;
  while (digitCount < 9 && Math.fround(Number(value.toPrecision(digitCount))) !== value) digitCount++;
  return String(Number(value.toPrecision(digitCount)));
}

/** @type {(bytes: Uint8Array, types: string[], arraySizes: (string | null)[]) => (string | null)[][]} */
function decodeRows(bytes, types, arraySizes) {
  const data = new DataView(bytes.buffer);
  const rows = [];
  let offset = 0;
  /** @type {(type: string) => string} */
  const readValue = type => {
    const start = offset;
    if (type in FIXED_TYPES) {
      const [byteCount, formatValue] = FIXED_TYPES[type];
      offset += byteCount;
      return formatValue(data, start);
    }
    offset += 4 + data.getInt32(start) * (type === "char" ? 1 : 2);
    return (type === "char" ? UTF_8 : UTF_16).decode(bytes.subarray(start + 4, offset));
  };
  /** A numeric array, which is a geometry, becomes its elements separated by spaces. @type {(type: string, index: number) => string} */
  const readCell = (type, index) => {
    if (!arraySizes[index] || !(type in FIXED_TYPES)) return readValue(type);
    const length = Number(arraySizes[index] === "*" ? readValue("int") : arraySizes[index]);
    return Array.from({ length }, () => readValue(type)).join(" ");
  };
  while (offset < bytes.length) {
    const nullFlags = bytes.subarray(offset, (offset += Math.ceil(types.length / 8)));
    rows.push(types.map(readCell).map((value, index) => (nullFlags[index >> 3] & (0x80 >> (index & 7)) ? null : value)));
  }
  return rows;
}

/** Values become text, so 64-bit IDs keep all their digits. @type {(response: Response) => Promise<Result>} */
export async function readResult(response) {
  const table = parseXml(await response.text());
  const fields = [...table.querySelectorAll("FIELD")];
  const types = fields.map(field => field.getAttribute("datatype") ?? "");
  const arraySizes = fields.map(field => field.getAttribute("arraysize"));
  const stream = atob(table.querySelector("STREAM")?.textContent ?? "");
  return {
    release: response.headers.get("Skyshard-Release") ?? "",
    overflow: response.headers.has("Skyshard-Overflow"),
    fields: fields.map((field, index) => ({
      name: field.getAttribute("name") ?? "",
      unit: field.getAttribute("unit") ?? "",
      numeric: types[index] in FIXED_TYPES && types[index] !== "boolean" && !arraySizes[index],
    })),
    rows: decodeRows(new Uint8Array(stream.length).map((_, index) => stream.charCodeAt(index)), types, arraySizes),
  };
}
