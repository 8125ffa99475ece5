// Small values of one rescuer that outlast a page load, and that the tabs of one browser share.

import { TOKEN_KEY } from "./api.js";
import { deleteAllFiles } from "./files.js";
import { scheduleRender, state } from "./state.js";

const MISSION_KEY = "swarmnet.mission";

/** @type {Map<string, unknown>} */
const cache = new Map();
/** @param {string} name */
export const getStorageKey = (name) => `swarmnet.${state.status.address}.${name}`;

/**
 * Deletes the values and files of another mission, in which the same addresses were other persons. It must precede their first use.
 * @param {string | undefined} mission
 */
export function selectMission(mission) {
  const previous = localStorage.getItem(MISSION_KEY);
  if (!mission || mission === previous) return;
  if (previous) {
    Object.keys(localStorage).filter((key) => key.startsWith("swarmnet.") && key !== TOKEN_KEY && key !== MISSION_KEY).forEach((key) => localStorage.removeItem(key));
    deleteAllFiles();
  }
  try {
    localStorage.setItem(MISSION_KEY, mission);
  } catch (error) {
    console.warn("the mission was not saved", error);
  }
}

addEventListener("storage", ({ key }) => {
  cache.delete(key ?? "");
  scheduleRender();
});

/**
 * @template T
 * @param {string} name
 * @param {T} fallback
 * @returns {T} a value that must not be modified
 */
export function loadValue(name, fallback) {
  const key = getStorageKey(name);
  if (!cache.has(key)) cache.set(key, JSON.parse(localStorage.getItem(key) ?? "null"));
  return /** @type {T} */ (cache.get(key)) ?? fallback;
}

/** When the browser's storage is full, the value lasts until the page is closed. @param {string} name @param {unknown} value */
export function saveValue(name, value) {
  cache.set(getStorageKey(name), value);
  try {
    localStorage.setItem(getStorageKey(name), JSON.stringify(value));
  } catch (error) {
    console.warn(`${name} was not saved`, error);
  }
  scheduleRender();
}
