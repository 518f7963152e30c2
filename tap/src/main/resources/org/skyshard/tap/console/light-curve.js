// @ts-check
// The parts of the plot that light curves need: default columns, folding, and a color for each band.
/** @import {Field} from "./api.js" */

const TIME_NAME = /^[hb]?m?jd(_|$)|_[hb]?m?jd$|mjdtai$|^(obs_?)?time$/i;
const BRIGHTNESS_NAME = /^(?!e_|.*(err|sigma)).*(flux|(?<!i)mag)/i;
const BAND_NAME = /band$|^filter(_?(code|id|name))?$|^fid$/i;
const BAND_COLORS = new Map([["u", "#b79cff"], ["g", "#5fd3a0"], ["r", "#ff7b86"], ["i", "#ffd166"], ["z", "#5ec8f8"], ["y", "#dfe6f5"]]);
const PALETTE = [...BAND_COLORS.values(), "#ff9f43", "#f58ae0", "#b5e048", "#4c7dff", "#b08968", "#1aa6a6"];
const OTHER_COLOR = "#68738c";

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
