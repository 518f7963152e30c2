// @ts-check
// The parts of the plot that light curves need: default columns, folding, and a color for each band.
/** @import {Field} from "./api.js" */

const TIME_NAME = /^[hb]?m?jd(_|$)|_[hb]?m?jd$|mjdtai$|^(obs_?)?time$/i;
const BRIGHTNESS_NAME = /^(?!e_|.*(err|sigma)).*(flux|(?<!i)mag)/i;
const BAND_NAME = /band$|^filter(_?(code|id|name))?$|^fid$/i;
const BAND_COLORS = new Map([["u", "#b79cff"], ["g", "#5fd3a0"], ["r", "#ff7b86"], ["i", "#ffd166"], ["z", "#5ec8f8"], ["y", "#dfe6f5"]]);
const PALETTE = [...BAND_COLORS.values(), "#ff9f43", "#f58ae0", "#b5e048", "#4c7dff", "#b08968", "#1aa6a6"];
const OTHER_COLOR = "#68738c";
const GRADIENT_LABEL_COUNT = 5;

/** Returns the indexes of a light curve's columns, or null for another result. `band` may be -1. @type {(fields: Field[]) => ?{time: number, brightness: number, band: number}} */
export function findLightCurveColumns(fields) {
  const [time, brightness] = [TIME_NAME, BRIGHTNESS_NAME].map(pattern => fields.findIndex(field => field.numeric && pattern.test(field.name)));
  return time < 0 || brightness < 0 ? null : { time, brightness, band: fields.findIndex(field => BAND_NAME.test(field.name)) };
}

/** Returns phases from 0 to 1; the time 0 has the phase 0. @type {(times: number[], period: number) => number[]} */
export const foldTimes = (times, period) => times.map(time => time / period - Math.floor(time / period));

/**
 * Returns a color for each of `values`, and the legend's labels and colors. The bands ugrizy always have the same colors.
 * Values beyond the palette share one.
 * @type {(values: string[]) => {colors: string[], legend: [string, string][]}}
 */
export function assignColors(values) {
  const distinctValues = new Set(values);
  const legend = [...BAND_COLORS].filter(([band]) => distinctValues.has(band));
  const freeColors = PALETTE.filter(color => !legend.some(entry => entry[1] === color));
  const otherValues = [...distinctValues].filter(value => !BAND_COLORS.has(value)).sort(new Intl.Collator("en", { numeric: true }).compare);
  otherValues.slice(0, freeColors.length).forEach((value, index) => legend.push([value, freeColors[index]]));
  const colorsByValue = new Map(legend);
  if (otherValues.length > freeColors.length) legend.push([`${otherValues.length - freeColors.length} more`, OTHER_COLOR]);
  return { colors: values.map(value => colorsByValue.get(value) ?? OTHER_COLOR), legend };
}

/** Returns a color from violet at 0 to yellow at 1, with increasing lightness. @type {(fraction: number) => string} */
const getGradientColor = fraction => `hsl(${Math.round(270 - 215 * fraction)} 80% ${Math.round(50 + 15 * fraction)}%)`;

/**
 * Like assignColors, with a linear scale for numbers. Returns null if the palette has a color for each value.
 * @type {(values: string[]) => ?{colors: string[], legend: [string, string][]}}
 */
export function assignGradient(values) {
  const numbers = values.map(parseFloat);
  const finiteNumbers = numbers.filter(Number.isFinite);
  const [minimum, maximum] = [Math.min(...finiteNumbers), Math.max(...finiteNumbers)];
  if (new Set(values).size <= PALETTE.length || !(minimum < maximum)) return null;
  const range = maximum - minimum;
  const digitCount = Math.min(17, 3 + Math.ceil(Math.log10(Math.max(-minimum, maximum) / range)));
  /** @type {[string, string][]} */
  const legend = Array.from({ length: GRADIENT_LABEL_COUNT }, (_, index) => {
    const fraction = index / (GRADIENT_LABEL_COUNT - 1);
    return [String(Number((minimum + fraction * range).toPrecision(digitCount))), getGradientColor(fraction)];
  });
  if (finiteNumbers.length < numbers.length) legend.push(["no value", OTHER_COLOR]);
  return { colors: numbers.map(number => (Number.isFinite(number) ? getGradientColor((number - minimum) / range) : OTHER_COLOR)), legend };
}
