// Small values of one rescuer that outlast a page load, and that the tabs of one browser share.

import { scheduleRender, state } from "./state.js";

/** @type {Map<string, unknown>} */
const cache = new Map();
/** @param {string} name */
export const getStorageKey = (name) => `swarmnet.${state.status.address}.${name}`;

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
