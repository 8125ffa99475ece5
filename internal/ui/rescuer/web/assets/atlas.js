// The handheld's offline maps, and the mission's frame: metres east and north of its origin.

import { requestJSON } from "./api.js";
import { METRES_PER_DEGREE } from "./format.js";
import { Poller } from "./state.js";

// A handheld gets other maps only with a restart.
const RELOAD_INTERVAL_MS = 30_000;

export const atlas = {
  /** @type {Position | null} null until the handheld has answered */
  origin: null,
  /** @type {TileMap[]} the most detailed last */
  maps: [],
  /** @type {string[]} */
  faults: [],
};
let loadedAt = -Infinity;

export const atlasPoller = new Poller(async () => performance.now() - loadedAt > RELOAD_INTERVAL_MS && requestJSON("/v1/maps"), (loaded) => {
  if (!loaded) return;
  Object.assign(atlas, loaded);
  loadedAt = performance.now();
});

/** @param {Position} origin */
export const getLongitudeScale = (origin) => METRES_PER_DEGREE * Math.cos((origin.latitude * Math.PI) / 180);
/** @param {number} degrees */
const wrapLongitude = (degrees) => ((degrees + 540) % 360) - 180;
/** @param {Position} origin @param {Position} position @returns {Point} */
export const projectPosition = (origin, { latitude, longitude }) => (
  { x: wrapLongitude(longitude - origin.longitude) * getLongitudeScale(origin), y: (latitude - origin.latitude) * METRES_PER_DEGREE });
/** @param {Position} origin @param {Point} point @returns {Position} */
export const unprojectPoint = (origin, { x, y }) => (
  { latitude: origin.latitude + y / METRES_PER_DEGREE, longitude: wrapLongitude(origin.longitude + x / getLongitudeScale(origin)) });
