// Loads and draws the raster tiles of the offline maps.

import { requestBlob } from "./api.js";
import { atlas, getLongitudeScale } from "./atlas.js";
import { createLayer } from "./canvas.js";
import { METRES_PER_DEGREE } from "./format.js";
import { scheduleRender } from "./state.js";

// A browser has six connections to the handheld, and in Safari a mayday needs one of them.
const MAX_REQUEST_COUNT = 2;
const REQUEST_TIMEOUT_MS = 10_000;
const RETRY_DELAY_MS = 5000;
// 64 MiB of decoded tiles, beyond those on the screen.
const MAX_CACHED_PIXELS = 256 * 256 * 256;
const MAX_LATITUDE = 85.05;

/** @typedef {import("./viewport.js").Viewport} Viewport */
/** @typedef {{map: TileMap, zoom: number, x: number, y: number}} Tile x continues beyond the antimeridian */
/** @typedef {{image?: ImageBitmap, isLoading?: boolean, failedAt?: number}} Entry without any field, the map has no such tile */

/** @param {Tile} tile */
const getPath = ({ map, zoom, x, y }) => `/v1/maps/${map.id}/${zoom}/${((x % 2 ** zoom) + 2 ** zoom) % 2 ** zoom}/${y}`;
/** @param {Tile} tile @returns {Tile | undefined} */
const getParent = ({ map, zoom, x, y }) => (zoom > map.min_zoom ? { map, zoom: zoom - 1, x: Math.floor(x / 2), y: Math.floor(y / 2) } : undefined);
/** Returns the share of the Web Mercator square that is north of latitude. @param {number} latitude */
const getMercatorY = (latitude) => (1 - Math.asinh(Math.tan((Math.max(-MAX_LATITUDE, Math.min(MAX_LATITUDE, latitude)) * Math.PI) / 180)) / Math.PI) / 2;

/** Returns the tiles of map on the screen, at the zoom level whose pixels are nearest to the screen's. @param {TileMap} map @param {Position} origin @param {Viewport} viewport */
function listVisibleTiles(map, origin, viewport) {
  const longitudeScale = getLongitudeScale(origin);
  const zoom = Math.max(map.min_zoom, Math.min(map.max_zoom, Math.round(Math.log2((360 * longitudeScale * viewport.scale) / map.tile_pixels))));
  const [count, { bounds }] = [2 ** zoom, map];
  const [topLeft, bottomRight] = [viewport.toWorld([0, 0]), viewport.toWorld([viewport.width, viewport.height])];
  const [west, east] = [topLeft, bottomRight].map(({ x }) => origin.longitude + Math.max(-180, Math.min(180, x / longitudeScale)));
  const [north, south] = [topLeft, bottomRight].map(({ y }) => origin.latitude + y / METRES_PER_DEGREE);
  const [top, bottom] = [Math.min(north, bounds.north), Math.max(south, bounds.south)].map((latitude) => getMercatorY(latitude) * count);
  /** @type {Tile[]} */
  const tiles = [];
  for (const turn of [-360, 0, 360]) {
    const [left, right] = [Math.max(west, bounds.west + turn), Math.min(east, bounds.east + turn)].map((longitude) => ((longitude + 180) / 360) * count);
    // The tolerance keeps a rounded edge of the bounds from adding a row or a column.
    for (let x = Math.floor(left + 1e-6); left < right && x < right - 1e-6; x++) {
      for (let y = Math.floor(top + 1e-6); top < bottom && y < bottom - 1e-6; y++) tiles.push({ map, zoom, x, y });
    }
  }
  return tiles;
}

/** Returns left, top, right and bottom in whole device pixels, so that neighbors leave no seam. @param {Tile} tile @param {Position} origin @param {Viewport} viewport */
function getScreenRectangle({ zoom, x, y }, origin, viewport) {
  const toScreenX = (/** @type {number} */ column) => viewport.toScreenX(((column / 2 ** zoom) * 360 - 180 - origin.longitude) * getLongitudeScale(origin));
  const toScreenY = (/** @type {number} */ row) => viewport.toScreenY(((Math.atan(Math.sinh(Math.PI * (1 - (2 * row) / 2 ** zoom))) * 180) / Math.PI - origin.latitude) * METRES_PER_DEGREE);
  return [toScreenX(x), toScreenY(y), toScreenX(x + 1), toScreenY(y + 1)].map((pixels) => Math.round(pixels * devicePixelRatio) / devicePixelRatio);
}

export class TileLayer {
  /** What the latest drawing showed. */
  status = { hasTiles: false, hasFailed: false, isLoading: false };
  /** @type {Map<string, Entry>} by path, the most recently used last */
  #entries = new Map();
  /** @type {string[]} the paths that the latest drawing lacked, the most central first */
  #queue = [];
  #usedCount = 0;
  #requestCount = 0;
  #layer = createLayer();
  #onChange;

  /** @param {() => void} onChange */
  constructor(onChange) {
    this.#onChange = onChange;
  }

  /** @param {CanvasRenderingContext2D} context @param {Viewport} viewport @param {number} opacity */
  draw(context, viewport, opacity) {
    const { origin, maps } = atlas;
    const previousStatus = JSON.stringify(this.status);
    this.status = { hasTiles: false, hasFailed: false, isLoading: false };
    [this.#queue, this.#usedCount] = [[], 0];
    if (origin && maps.length) {
      const layer = this.#layer.begin(context);
      for (const map of maps) {
        const getDistance = (/** @type {number[]} */ [left, top, right, bottom]) => Math.hypot(left + right - viewport.width, top + bottom - viewport.height);
        const placed = listVisibleTiles(map, origin, viewport).map((tile) => ({ tile, rectangle: getScreenRectangle(tile, origin, viewport) }));
        for (const { tile, rectangle } of placed.sort((a, b) => getDistance(a.rectangle) - getDistance(b.rectangle))) this.#drawTile(layer, tile, rectangle);
      }
      this.#layer.end(context, opacity);
    }
    this.#evictTiles();
    this.#startRequests();
    if (JSON.stringify(this.status) !== previousStatus) scheduleRender();
  }

  /**
   * Draws tile, or else its part of the nearest ancestor that has loaded. It requests an ancestor only for a tile that the map lacks.
   * @param {CanvasRenderingContext2D} layer @param {Tile} tile @param {number[]} rectangle
   */
  #drawTile(layer, tile, [left, top, right, bottom]) {
    let isNeeded = true;
    for (let source = /** @type {Tile | undefined} */ (tile); source; source = getParent(source)) {
      const path = getPath(source);
      const entry = this.#entries.get(path);
      if (entry && this.#entries.delete(path)) this.#entries.set(path, entry);
      this.#usedCount += entry ? 1 : 0;
      if (entry?.image) {
        const count = 2 ** (tile.zoom - source.zoom);
        const side = entry.image.width / count;
        layer.drawImage(entry.image, (tile.x - source.x * count) * side, (tile.y - source.y * count) * side, side, side, left, top, right - left, bottom - top);
        this.status.hasTiles = true;
        return;
      }
      if (!isNeeded) continue;
      if (!entry || performance.now() - (entry.failedAt ?? Infinity) >= RETRY_DELAY_MS) this.#queue.push(path);
      this.status.hasFailed ||= entry?.failedAt !== undefined;
      this.status.isLoading ||= !entry || Boolean(entry.isLoading);
      isNeeded = Boolean(entry && !entry.isLoading);
    }
  }

  #evictTiles() {
    const limit = this.#usedCount + MAX_CACHED_PIXELS / Math.max(256, ...atlas.maps.map((map) => map.tile_pixels)) ** 2;
    for (const [path, { image }] of this.#entries) {
      if (this.#entries.size <= limit) break;
      image?.close();
      this.#entries.delete(path);
    }
  }

  #startRequests() {
    while (this.#requestCount < MAX_REQUEST_COUNT && this.#queue.length) {
      const [path] = this.#queue;
      this.#queue = this.#queue.filter((queued) => queued !== path);
      this.#loadTile(path);
    }
  }

  /** @param {string} path */
  async #loadTile(path) {
    this.#requestCount++;
    this.#entries.set(path, this.#entries.has(path) ? { failedAt: Infinity } : { isLoading: true }); // a failed tile stays failed during its retry
    try {
      const blob = await requestBlob(path, { timeoutMS: REQUEST_TIMEOUT_MS });
      this.#entries.set(path, blob.size ? { image: await createImageBitmap(blob) } : {});
    } catch {
      this.#entries.set(path, { failedAt: performance.now() });
      setTimeout(this.#onChange, RETRY_DELAY_MS + 1);
    }
    this.#requestCount--;
    this.#startRequests();
    this.#onChange();
  }
}
