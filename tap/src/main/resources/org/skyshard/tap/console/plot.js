// @ts-check
// A scatter plot of two numeric columns, or a histogram of one.
/** @import {Field, Result, SampleLoader} from "./api.js" */
/** @typedef {{minimum: number, maximum: number, logarithmic: boolean, toPixel: (value: number) => number}} Axis */
import { createSpan, formatCount, getElement } from "./dom.js";
import { assignColors, assignGradient, findLightCurveColumns, foldTimes } from "./light-curve.js";

const SECOND_RUN = "the query, which ran again: TOP or RAND may have selected other rows";
const BIN_COUNT = 60;
const GRID_STEP_QUANTILE = 0.1;
const MARGIN = { label: 34, right: 24, top: 12, bottom: 48 };
const FONT = "12px system-ui, sans-serif";
const COLORS = { data: "#5ec8f8", grid: "#273350", text: "#93a1bf" };

const plotBox = getElement("plot", HTMLDivElement);
const canvas = getElement("plot-canvas", HTMLCanvasElement);
const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
const xColumn = getElement("plot-x", HTMLSelectElement);
const yColumn = getElement("plot-y", HTMLSelectElement);
const colorColumn = getElement("plot-color", HTMLSelectElement);
const periodInput = getElement("plot-period", HTMLInputElement);
const legend = getElement("plot-legend", HTMLElement);
const note = getElement("plot-note", HTMLElement);
/** @type {Field[]} */
let fields = [];
/** @type {?Result} */
let result = null;
/** @type {?SampleLoader} */
let loadSample = null;
/** The sample of the plotted columns. Without `rows`, `message` gives the reason. @type {?{columns: number[], request: AbortController, rows: ?Result, message: string}} */
let sample = null;

/** Keeps the chosen axes and their scales if the new result has the same columns. A period belongs to one result. @type {(newResult: ?Result, newLoader: ?SampleLoader) => void} */
export function setPlotData(newResult, newLoader) {
  discardSample();
  loadSample = newLoader;
  result = newResult;
  if (result && JSON.stringify(result.fields) !== JSON.stringify(fields)) {
    fields = result.fields;
    const indexes = fields.flatMap((field, index) => (field.numeric ? [index] : []));
    const createOptions = () => indexes.map(index => new Option(fields[index].name, String(index)));
    xColumn.replaceChildren(...createOptions());
    yColumn.replaceChildren(...createOptions(), new Option("(histogram)", ""));
    const measurements = indexes.filter(index => !/(^|_)id$/i.test(fields[index].name));
    const lightCurve = findLightCurveColumns(fields);
    xColumn.value = String(lightCurve?.time ?? measurements[0] ?? indexes[0]);
    yColumn.value = String(lightCurve?.brightness ?? measurements[1] ?? "");
    colorColumn.replaceChildren(new Option("(none)", ""), ...fields.map((field, index) => new Option(field.name, String(index), false, index === lightCurve?.band)));
    for (const id of ["log-x", "flip-x", "log-y", "flip-y"]) getElement(id, HTMLInputElement).checked = false;
  }
  periodInput.value = "";
  drawPlot();
}

/** @returns {void} */
function discardSample() {
  sample?.request.abort();
  sample = null;
}

/** Returns the sample of `columns`, and requests it if there is none. @type {(loader: SampleLoader, columns: number[]) => NonNullable<typeof sample>} */
function getSample(loader, columns) {
  const previous = sample;
  if (previous && columns.every(column => previous.columns.includes(column))) return previous;
  discardSample();
  const next = (sample = { columns, request: new AbortController(), rows: null, message: "Sampling the whole result… Select Table to cancel." });
  void loader(columns, next.request.signal)
    .then(rows => ({ rows, message: `A uniform sample of ${formatCount(rows.rowCount, "row")} of ${rows.isSecondRun ? SECOND_RUN : "the whole result"}` }),
      error => ({ message: `The sample failed: ${error.message}` }))
    .then(outcome => Object.assign(next, outcome) === sample && drawPlot());
  return next;
}

/** @type {(id: string) => boolean} */
const isChecked = id => getElement(id, HTMLInputElement).checked;

/** @type {(source: Result, column: number) => string[]} */
const readTexts = ({ rowCount, readCells }, column) =>
  Array.from({ length: rowCount }, (_, rowIndex) => readCells(rowIndex, column, column + 1)[0] ?? "NULL");

/** Returns the period by which x is folded, or null if it is absent or invalid. @type {() => ?number} */
function findPeriod() {
  const period = Number(periodInput.value);
  return period > 0 && Number.isFinite(period) ? period : null;
}

/** @type {(values: number[], name: string) => number[]} */
const applyScale = (values, name) => (isChecked(`log-${name}`) ? values.map(value => Math.log10(value)) : values);

/** @type {(column: HTMLSelectElement) => string} */
function getLabel(column) {
  const field = fields[Number(column.value)];
  if (column === xColumn && findPeriod()) return `phase of ${field.name}, period ${findPeriod()} ${field.unit}`;
  if (column.value === "") return loadSample ? "rows of the sample" : "rows";
  return field.unit ? `${field.name} [${field.unit}]` : field.name;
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

/** @type {(label: string) => number} */
const measureLabel = label => context.measureText(label).width;

/** @type {(xAxis: Axis, yAxis: Axis, left: number, right: number, bottom: number) => void} */
function drawAxes(xAxis, yAxis, left, right, bottom) {
  Object.assign(context, { fillStyle: COLORS.text, strokeStyle: COLORS.grid, textAlign: "right", textBaseline: "middle" });
  context.strokeRect(left, MARGIN.top, right - left, bottom - MARGIN.top);
  for (const { pixel, label } of createTicks(yAxis)) {
    context.strokeRect(left, pixel, right - left, 0);
    context.fillText(label, left - 6, pixel);
  }
  context.textAlign = "center";
  let freePixel = 0;
  for (const { pixel, label } of createTicks(xAxis).sort((first, second) => first.pixel - second.pixel)) {
    context.strokeRect(pixel, MARGIN.top, 0, bottom - MARGIN.top);
    const halfWidth = measureLabel(label) / 2;
    // A label that would overlap its neighbour or be cut is omitted.
    if (pixel - halfWidth < freePixel || pixel + halfWidth > canvas.clientWidth) continue;
    context.fillText(label, pixel, bottom + 13);
    freePixel = pixel + halfWidth + 8;
  }
  context.fillText(getLabel(xColumn), (left + right) / 2, bottom + 34);
  context.save();
  context.rotate(-Math.PI / 2);
  context.fillText(getLabel(yColumn), -(MARGIN.top + bottom) / 2, 16);
  context.restore();
}

/**
 * Returns the step of the grid on which most values lie, and one value of it. The step is a low quantile of the gaps between distinct
 * values. A gap's weight is the row count of its rarer end, so that a few off-grid values do not determine the step.
 * @type {(values: number[]) => {step: number, origin: number} | undefined}
 */
function findGrid(values) {
  /** @type {Map<number, number>} */
  const rowCounts = new Map();
  values.forEach(value => rowCounts.set(value, (rowCounts.get(value) ?? 0) + 1));
  const entries = [...rowCounts].sort(([first], [second]) => first - second);
  const gaps = entries.slice(1)
    .map(([value, rowCount], index) => ({ step: value - entries[index][0], origin: value, weight: Math.min(rowCount, entries[index][1]) }))
    .sort((first, second) => first.step - second.step);
  let remainingWeight = GRID_STEP_QUANTILE * gaps.reduce((sum, gap) => sum + gap.weight, 0);
  return gaps.find(gap => (remainingWeight -= gap.weight) < 0);
}

/**
 * A bin spans a whole number of grid steps, and its edges lie between grid values. Otherwise some bins would hold one more integer than others.
 * @type {(values: number[]) => {start: number, width: number, counts: number[]}}
 */
function countBins(values) {
  const finiteValues = values.filter(Number.isFinite);
  const low = finiteValues.length ? Math.min(...finiteValues) : 0;
  const range = Math.max(low, ...finiteValues) - low;
  const grid = findGrid(finiteValues) ?? { step: Math.max(1, Math.abs(low) * 1e-9), origin: low };
  const step = Math.max(grid.step, range * 1e-9);
  const margin = (Math.round((grid.origin - low) / step) + 0.5) * step - (grid.origin - low);
  const width = step * Math.ceil((Math.floor((range + margin) / step) + 1) / BIN_COUNT);
  /** @type {(offset: number) => number} */
  const findBin = offset => Math.max(0, Math.floor((offset + margin) / width));
  const counts = new Array(findBin(range) + 1).fill(0);
  finiteValues.forEach(value => counts[findBin(value - low)]++);
  return { start: low - margin, width, counts };
}

/** @returns {void} */
function drawPlot() {
  // The note's height changes the canvas's, after which the ResizeObserver draws again.
  const { clientWidth, clientHeight } = canvas;
  canvas.width = clientWidth * devicePixelRatio;
  canvas.height = clientHeight * devicePixelRatio;
  note.textContent = "";
  legend.replaceChildren();
  // A sample costs a scan, so it runs only while the plot is shown.
  if (plotBox.hidden && !sample?.rows) discardSample();
  if (plotBox.hidden || !result?.rowCount || xColumn.value === "") return;
  const selections = [xColumn.value, yColumn.value, yColumn.value && colorColumn.value];
  colorColumn.disabled = yColumn.value === "";
  const columns = selections.filter(Boolean).map(Number);
  const source = loadSample && getSample(loadSample, [...new Set(columns)]);
  const rows = source ? source.rows : result;
  note.textContent = source?.message ?? "";
  if (!rows) return;
  const [xTexts, yTexts, colorTexts] = selections.map(column =>
    column === "" ? [] : readTexts(rows, source ? source.columns.indexOf(Number(column)) : Number(column)));
  const [xData, yData] = [xTexts, yTexts].map(texts => texts.map(parseFloat));
  const colorField = fields[Number(colorColumn.value)];
  const series = (colorField.numeric && assignGradient(colorTexts)) || assignColors(colorTexts);
  for (const [label, color] of series.legend) legend.appendChild(createSpan("", label)).style.color = color;
  const period = findPeriod();
  context.scale(devicePixelRatio, devicePixelRatio);
  context.font = FONT;
  const [right, bottom] = [clientWidth - MARGIN.right, clientHeight - MARGIN.bottom];
  const xValues = applyScale(period ? foldTimes(xData, period) : xData, "x");
  const bins = yColumn.value === "" ? countBins(xValues) : null;
  const yValues = applyScale(bins?.counts ?? yData, "y");
  const omittedCount = xValues.filter((value, index) => !Number.isFinite(value) || !(bins || Number.isFinite(yValues[index]))).length;
  if (omittedCount) note.append(source ? " · " : "", `${formatCount(omittedCount, "row")} not plotted${source ? " in the sample" : ""}: NULL, not finite, or not above 0 on a log axis`);
  if (!period && periodInput.value.trim()) note.prepend("The period must be a positive number, such as 0.57", note.textContent ? " · " : "");
  const baseline = isChecked("log-y") ? -0.3 : 0;
  const yAxis = createAxis(bins ? [baseline, ...yValues] : yValues, "y", bottom, MARGIN.top);
  const left = MARGIN.label + Math.max(0, ...createTicks(yAxis).map(tick => measureLabel(tick.label)));
  const xAxis = createAxis(bins ? [bins.start, bins.start + bins.width * bins.counts.length] : xValues, "x", left, right);
  drawAxes(xAxis, yAxis, left, right, bottom);
  Object.assign(context, { fillStyle: COLORS.data, globalAlpha: bins || rows.rowCount < 3000 ? 0.8 : 0.45 });
  const size = rows.rowCount < 300 ? 5 : rows.rowCount < 3000 ? 3 : 2;
  // The canvas ignores rectangles with NaN or infinite coordinates, which omits NULLs.
  yValues.forEach((value, index) => {
    const y = yAxis.toPixel(value);
    if (bins) {
      const x = xAxis.toPixel(bins.start + index * bins.width);
      context.fillRect(x, y, xAxis.toPixel(bins.start + (index + 0.9) * bins.width) - x, yAxis.toPixel(baseline) - y);
    } else {
      if (series.colors.length) context.fillStyle = series.colors[index];
      context.fillRect(xAxis.toPixel(xValues[index]) - size / 2, y - size / 2, size, size);
    }
  });
}

plotBox.onchange = drawPlot;
new ResizeObserver(drawPlot).observe(getElement("plot-area", HTMLDivElement));
