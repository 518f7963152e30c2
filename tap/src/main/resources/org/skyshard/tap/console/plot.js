// @ts-check
// A scatter plot of two numeric columns, or a histogram of one.
/** @import {Field} from "./api.js" */
/** @typedef {{minimum: number, maximum: number, logarithmic: boolean, toPixel: (value: number) => number}} Axis */
import { getElement } from "./dom.js";

const BIN_COUNT = 60;
const MARGIN = { left: 76, right: 24, top: 12, bottom: 48 };
const COLORS = { data: "#5ec8f8", grid: "#273350", text: "#93a1bf" };

const canvas = getElement("plot-canvas", HTMLCanvasElement);
const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
const xColumn = getElement("plot-x", HTMLSelectElement);
const yColumn = getElement("plot-y", HTMLSelectElement);
/** @type {Field[]} */
let fields = [];
/** @type {(string | null)[][]} */
let rows = [];

/** Keeps the chosen axes if the new result has the same columns. @type {(newFields: Field[], newRows: (string | null)[][]) => void} */
export function setPlotData(newFields, newRows) {
  rows = newRows;
  if (newFields.length > 0 && JSON.stringify(newFields) !== JSON.stringify(fields)) {
    fields = newFields;
    const indexes = fields.flatMap((field, index) => (field.numeric ? [index] : []));
    const createOptions = () => indexes.map(index => new Option(fields[index].name, String(index)));
    xColumn.replaceChildren(...createOptions());
    yColumn.replaceChildren(...createOptions(), new Option("(histogram)", ""));
    const measurements = indexes.filter(index => !/(^|_)id$/i.test(fields[index].name));
    xColumn.value = String(measurements[0] ?? indexes[0]);
    yColumn.value = String(measurements[1] ?? "");
  }
  drawPlot();
}

/** @type {(id: string) => boolean} */
const isChecked = id => getElement(id, HTMLInputElement).checked;

/** Returns NaN for NULL. @type {(column: HTMLSelectElement) => number[]} */
const readValues = column => rows.map(row => parseFloat(row[Number(column.value)] ?? ""));

/** @type {(values: number[], name: string) => number[]} */
const applyScale = (values, name) => (isChecked(`log-${name}`) ? values.map(value => Math.log10(value)) : values);

/** @type {(column: HTMLSelectElement) => string} */
function getLabel(column) {
  const field = fields[Number(column.value)];
  return column.value === "" ? "rows" : field.unit ? `${field.name} [${field.unit}]` : field.name;
}

/** @type {(values: number[], name: string, startPixel: number, endPixel: number) => Axis} */
function createAxis(values, name, startPixel, endPixel) {
  const finiteValues = values.filter(Number.isFinite);
  const [low, high] = finiteValues.length ? [Math.min(...finiteValues), Math.max(...finiteValues)] : [0, 1];
  const padding = (high - low || Math.abs(high) || 1) * 0.03;
  const [minimum, maximum] = [low - padding, high + padding];
  const [start, end] = isChecked(`flip-${name}`) ? [endPixel, startPixel] : [startPixel, endPixel];
  const toPixel = (/** @type {number} */ value) => start + ((value - minimum) / (maximum - minimum)) * (end - start);
  return { minimum, maximum, logarithmic: isChecked(`log-${name}`), toPixel };
}

/** Returns positions at 1, 2 or 5 times a power of ten. @type {(axis: Axis) => {pixel: number, label: string}[]} */
function createTicks({ minimum, maximum, logarithmic, toPixel }) {
  const roughStep = (maximum - minimum) / 7;
  const magnitude = 10 ** Math.floor(Math.log10(roughStep));
  const linearStep = magnitude * ([1, 2, 5].find(factor => factor * magnitude >= roughStep) ?? 10);
  const step = logarithmic && maximum - minimum > 2 ? Math.ceil(linearStep) : linearStep;
  return Array.from({ length: 8 }, (_, index) => (Math.ceil(minimum / step) + index) * step)
    .filter(value => value <= maximum)
    .map(value => {
      const rounded = Number(logarithmic ? (10 ** value).toPrecision(4) : value.toPrecision(12));
      const isExtreme = rounded !== 0 && (Math.abs(rounded) >= 1e7 || Math.abs(rounded) < 1e-4);
      return { pixel: toPixel(value), label: isExtreme ? rounded.toExponential() : String(rounded) };
    });
}

/** @type {(xAxis: Axis, yAxis: Axis, right: number, bottom: number) => void} */
function drawAxes(xAxis, yAxis, right, bottom) {
  Object.assign(context, { font: "12px system-ui, sans-serif", fillStyle: COLORS.text, strokeStyle: COLORS.grid });
  Object.assign(context, { textAlign: "right", textBaseline: "middle" });
  context.strokeRect(MARGIN.left, MARGIN.top, right - MARGIN.left, bottom - MARGIN.top);
  for (const { pixel, label } of createTicks(yAxis)) {
    context.strokeRect(MARGIN.left, pixel, right - MARGIN.left, 0);
    context.fillText(label, MARGIN.left - 6, pixel);
  }
  context.textAlign = "center";
  for (const { pixel, label } of createTicks(xAxis)) {
    context.strokeRect(pixel, MARGIN.top, 0, bottom - MARGIN.top);
    context.fillText(label, pixel, bottom + 13);
  }
  context.fillText(getLabel(xColumn), (MARGIN.left + right) / 2, bottom + 34);
  context.save();
  context.rotate(-Math.PI / 2);
  context.fillText(getLabel(yColumn), -(MARGIN.top + bottom) / 2, 16);
  context.restore();
}

/** @type {(values: number[], axis: Axis) => number[]} */
function countBins(values, { minimum, maximum }) {
  const counts = new Array(BIN_COUNT).fill(0);
  values.filter(Number.isFinite).forEach(value => counts[Math.floor(((value - minimum) / (maximum - minimum)) * BIN_COUNT)]++);
  return counts;
}

/** @returns {void} */
function drawPlot() {
  canvas.width = canvas.clientWidth * devicePixelRatio;
  canvas.height = canvas.clientHeight * devicePixelRatio;
  if (rows.length === 0 || xColumn.value === "") return;
  context.scale(devicePixelRatio, devicePixelRatio);
  const [right, bottom] = [canvas.clientWidth - MARGIN.right, canvas.clientHeight - MARGIN.bottom];
  const isHistogram = yColumn.value === "";
  const xValues = applyScale(readValues(xColumn), "x");
  const xAxis = createAxis(xValues, "x", MARGIN.left, right);
  const yValues = applyScale(isHistogram ? countBins(xValues, xAxis) : readValues(yColumn), "y");
  const baseline = isChecked("log-y") ? -0.3 : 0;
  const yAxis = createAxis(isHistogram ? [baseline, ...yValues] : yValues, "y", bottom, MARGIN.top);
  drawAxes(xAxis, yAxis, right, bottom);
  Object.assign(context, { fillStyle: COLORS.data, globalAlpha: isHistogram || rows.length < 3000 ? 0.8 : 0.45 });
  const size = rows.length < 300 ? 5 : 2;
  const binWidth = (xAxis.maximum - xAxis.minimum) / BIN_COUNT;
  // The canvas ignores rectangles with NaN or infinite coordinates, which omits NULLs.
  yValues.forEach((value, index) => {
    const y = yAxis.toPixel(value);
    if (isHistogram) {
      const x = xAxis.toPixel(xAxis.minimum + index * binWidth);
      context.fillRect(x, y, xAxis.toPixel(xAxis.minimum + (index + 0.9) * binWidth) - x, yAxis.toPixel(baseline) - y);
    } else {
      context.fillRect(xAxis.toPixel(xValues[index]) - size / 2, y - size / 2, size, size);
    }
  });
}

getElement("plot", HTMLDivElement).onchange = drawPlot;
new ResizeObserver(drawPlot).observe(getElement("plot-area", HTMLDivElement));
