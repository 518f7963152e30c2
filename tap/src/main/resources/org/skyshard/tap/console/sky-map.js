// @ts-check
// The sky map: each chunk's density, replica health or scan state, on the raster that the server projects.
/** @import {Job} from "./api.js" */
/**
 * @typedef {{coordinator_count: number, worker_count: number,
 *   replicas: {replica_count: number, unavailable_workers: string[],
 *   degraded_chunks: {chunk_id: number, live_replica_count: number}[]}}} Health
 * @typedef {{getColor: (chunkId: number) => number[], legend: (Node | string)[], detail: string}} Layer
 */
import { fetchJson, fetchStatus } from "./api.js";
import { createElement, createTabs, formatCompact, formatCount, getElement } from "./dom.js";

const MAX_LISTED_COUNT = 12;
const DENSITY_COLORS = [[24, 30, 84], [88, 48, 140], [182, 64, 128], [246, 130, 88], [253, 232, 150]];
const COLORS = { healthy: [56, 150, 116], degraded: [255, 209, 102], unavailable: [255, 90, 104], pending: [40, 50, 76] };

const canvas = getElement("sky", HTMLCanvasElement);
const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
const detail = getElement("map-detail", HTMLDivElement);

let releaseName = "";
let mode = "density";
let chunkIds = new Int32Array(0);
/** @type {number[]} */
let densities = [];
/** @type {?Health} */
let health = null;
/** @type {?Job} */
let scannedJob = null;

createTabs("map-tabs", value => {
  mode = value;
  drawMap();
});

/** Sets the job whose scan the map shows. @param {?Job} job @returns {void} */
export function showScan(job) {
  scannedJob = job;
  if (mode === "scan") drawMap();
}

/** Returns a warning for each kind of missing replica. @returns {Promise<string[]>} */
export async function refreshHealth() {
  const requestedName = releaseName;
  if (!requestedName) return [];
  const latest = /** @type {Health} */ (await fetchStatus(`api/releases/${requestedName}/health`));
  if (requestedName !== releaseName) return refreshHealth();
  health = latest;
  const degradedCount = latest.replicas.degraded_chunks.length;
  getElement("cluster-summary", HTMLElement).textContent = [
    formatCount(latest.coordinator_count, "coordinator"),
    formatCount(latest.worker_count, "worker"),
    formatCount(densities.length, "chunk") + (degradedCount ? `, ${degradedCount} with missing replicas` : ""),
  ].join(" · ");
  if (mode === "replicas") drawMap();
  const { unavailable_workers, degraded_chunks } = latest.replicas;
  /** @type {(isAvailable: boolean) => number[]} */
  const listChunks = isAvailable =>
    degraded_chunks.filter(chunk => chunk.live_replica_count > 0 === isAvailable).map(chunk => chunk.chunk_id);
  return [
    ...describeList("Unavailable workers", unavailable_workers),
    ...describeList("Chunks without a replica", listChunks(false)),
    ...describeList("Chunks with missing replicas", listChunks(true)),
  ];
}

/** @type {(label: string, items: (string | number)[]) => string[]} */
function describeList(label, items) {
  const remainder = items.length > MAX_LISTED_COUNT ? ` and ${items.length - MAX_LISTED_COUNT} more` : "";
  return items.length ? [`${label}: ${items.slice(0, MAX_LISTED_COUNT).join(", ")}${remainder}`] : [];
}

/** @param {?string} name @returns {Promise<void>} */
export async function showRelease(name) {
  if (!name) {
    releaseName = "";
    chunkIds = new Int32Array(0);
    context.clearRect(0, 0, canvas.width, canvas.height);
    detail.textContent = "No release is published.";
    return;
  }
  const raster = await fetchJson(`api/releases/${name}/sky-map`);
  releaseName = name;
  Object.assign(canvas, { width: raster.width, height: raster.height });
  densities = raster.densities;
  chunkIds = new Int32Array(raster.width * raster.height);
  for (let index = 0, pixel = 0; index < raster.runs.length; index += 2) {
    chunkIds.fill(raster.runs[index], pixel, (pixel += raster.runs[index + 1]));
  }
  health = null;
  drawMap();
}

/** @type {(...colors: number[][]) => HTMLElement} */
function createSwatch(...colors) {
  const swatch = createElement("span", { className: colors.length > 1 ? "swatch gradient" : "swatch" });
  const stops = colors.map(color => `rgb(${color})`);
  swatch.style.background = colors.length > 1 ? `linear-gradient(90deg, ${stops})` : stops[0];
  return swatch;
}

/** @returns {Layer} */
function createDensityLayer() {
  const positive = densities.filter(density => density > 0);
  const maximum = positive.reduce((left, right) => Math.max(left, right), 0);
  const minimum = positive.reduce((left, right) => Math.min(left, right), maximum);
  /** @param {number} chunkId */
  const getColor = chunkId => {
    const fraction = Math.max(0, Math.log(densities[chunkId] / minimum) / Math.log(maximum / minimum) || 0);
    const position = Math.min(fraction, 0.999) * (DENSITY_COLORS.length - 1);
    const [low, high] = DENSITY_COLORS.slice(Math.floor(position));
    return low.map((channel, index) => channel + (high[index] - channel) * (position % 1));
  };
  const legend = [formatCompact(minimum), createSwatch(...DENSITY_COLORS), `${formatCompact(maximum)} rows per deg²`];
  return { getColor, legend, detail: "Equatorial; ra 180° in the center, increasing to the left" };
}

/** @returns {Layer} */
function createReplicaLayer() {
  const degraded = health?.replicas.degraded_chunks ?? [];
  const liveCounts = new Map(degraded.map(chunk => [chunk.chunk_id, chunk.live_replica_count]));
  const unavailableCount = degraded.filter(chunk => chunk.live_replica_count === 0).length;
  return {
    getColor: id => (liveCounts.get(id) === 0 ? COLORS.unavailable : liveCounts.has(id) ? COLORS.degraded : COLORS.healthy),
    legend: [
      createSwatch(COLORS.healthy), `${densities.length - degraded.length} healthy`,
      createSwatch(COLORS.degraded), `${degraded.length - unavailableCount} degraded`,
      createSwatch(COLORS.unavailable), `${unavailableCount} unavailable`,
    ],
    detail: `A healthy chunk has ${formatCount(health?.replicas.replica_count ?? 0, "live replica")}`,
  };
}

/** @returns {Layer} */
function createScanLayer() {
  const progress = scannedJob?.release === releaseName ? scannedJob.progress : null;
  const completed = new Set(progress?.completed_chunks);
  const density = createDensityLayer();
  return {
    getColor: chunkId => (completed.has(chunkId) ? density.getColor(chunkId).map(channel => channel + 24) : COLORS.pending),
    legend: [createSwatch(...DENSITY_COLORS), `${completed.size} scanned`, createSwatch(COLORS.pending), "pending or pruned"],
    detail: progress ? "The current stage of your newest executing job" : "None of your jobs is scanning this release",
  };
}

/** @returns {void} */
function drawMap() {
  if (chunkIds.length === 0) return;
  const layer = mode === "density" ? createDensityLayer() : mode === "replicas" ? createReplicaLayer() : createScanLayer();
  const colors = densities.map((_, chunkId) => layer.getColor(chunkId));
  const image = context.createImageData(canvas.width, canvas.height);
  // Chunks of only a few pixels would consist of nothing but borders.
  const borderShade = densities.length < 10_000 ? 0.7 : 1;
  chunkIds.forEach((chunkId, pixel) => {
    if (chunkId < 0) return;
    const isBorder = chunkId !== chunkIds[pixel + 1] || chunkId !== chunkIds[pixel + canvas.width];
    for (let channel = 0; channel < 3; channel++) {
      image.data[4 * pixel + channel] = colors[chunkId][channel] * (isBorder ? borderShade : 1);
    }
    image.data[4 * pixel + 3] = 255;
  });
  context.putImageData(image, 0, 0);
  getElement("legend", HTMLDivElement).replaceChildren(...layer.legend);
  detail.textContent = layer.detail;
}

canvas.onmouseleave = drawMap;
canvas.onmousemove = (/** @type {MouseEvent} */ event) => {
  const scale = canvas.width / canvas.clientWidth;
  const chunkId = chunkIds[Math.floor(event.offsetY * scale) * canvas.width + Math.floor(event.offsetX * scale)];
  if (chunkId >= 0) detail.textContent = `Chunk ${chunkId}: ${formatCompact(densities[chunkId])} rows per deg²`;
};
