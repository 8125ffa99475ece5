// Small parts that the views of both pages share.

import { getErrorText } from "./api.js";
import { createNode } from "./dom.js";
import { formatCoordinates, formatPosition, isPosition } from "./format.js";
import { navigate } from "./navigation.js";
import { scheduleRender } from "./state.js";

const CONFIRMATION_MS = 2000;

/** @type {Map<string, {isRunning?: boolean, error?: string}>} the actions that are running or have failed, by key */
const actions = new Map();
let copiedText = "";

/**
 * Runs perform, unless the action with key is already running.
 * @param {string} key
 * @param {() => Promise<unknown>} perform
 */
export async function runAction(key, perform) {
  if (actions.get(key)?.isRunning) return;
  actions.set(key, { isRunning: true });
  scheduleRender();
  await perform().then(() => actions.delete(key), (error) => actions.set(key, { error: getErrorText(error) }));
  scheduleRender();
}

/** @param {string} key */
export const getActionState = (key) => actions.get(key) ?? {};

/**
 * Returns a button that is disabled while perform runs, and shows its failure.
 * @param {string} label
 * @param {() => Promise<unknown>} perform
 */
export function createActionButton(label, perform, { key = label, style = "" } = {}) {
  const { isRunning = false, error } = getActionState(key);
  return [
    createNode(`button.${style}`, { key, type: "button", disabled: isRunning, click: () => runAction(key, perform) }, label),
    error && createNode("p.state.problem", { role: "alert" }, `Failed: ${error}`),
  ];
}

/** @param {Label} label */
export const createLabel = ({ style, text }, tag = "p") => createNode(`${tag}.state.${style}`, {}, text);
/** @param {number} count */
export const createCount = (count) => count && createNode("span.count", {}, String(count));
/** @param {string[] | undefined} warnings */
export const createWarnings = (warnings) => [warnings ?? []].flat().map((warning) => createNode("p.notice", {}, warning));

/** Returns a marker's fields, and those of each patient. @param {Incident} incident */
export function createMarkerFields({ marker: { fields = {}, patients = [] } = {} }) {
  const formatFields = (/** @type {Record<string, string>} */ values) => Object.entries(values).map(([name, value]) => `${name.replaceAll("_", " ")}: ${value}`).join(" · ");
  return [formatFields(fields), ...patients.map((patient, index) => `Patient ${index + 1}: ${formatFields(patient)}`)].map((line) => line && createNode("p.text", {}, line));
}

/** @param {string} text @param {Element} source selected instead where the browser denies the clipboard */
async function copyText(text, source) {
  try {
    await navigator.clipboard.writeText(text);
  } catch {
    getSelection()?.selectAllChildren(source);
    return;
  }
  copiedText = text;
  scheduleRender();
  setTimeout(() => {
    copiedText = "";
    scheduleRender();
  }, CONFIRMATION_MS);
}

/** Returns coordinates to read aloud, with a button that copies them. @param {Position | undefined} position */
export function createCoordinates(position) {
  const text = isPosition(position) ? formatCoordinates(position) : "";
  return createNode("p.row.coordinates", {},
    createNode("span", {}, formatPosition(position)),
    text && createNode("button.small", { click: ({ currentTarget }) => copyText(text, currentTarget.previousSibling) }, copiedText === text ? "Copied" : "Copy"));
}

/** Returns a button that opens the rescuer's map at a position. @param {{id?: string, position?: Position, sender_position?: Position}} located */
export function createMapButton({ id, position, sender_position: target = position }) {
  return isPosition(target) && createNode("button.small", { click: () => navigate({ tab: "map-view", focus: `${target.latitude},${target.longitude}`, subject: id }) }, "Show on the map");
}

/**
 * Returns the buttons that page through a listing, newest first.
 * @param {{before: string, nextBefore: string}} page
 * @param {(before: string) => void} showPage
 */
export function createPager({ before, nextBefore }, showPage) {
  return (before || nextBefore) && createNode("div.row.pager", { key: "pager" },
    before && createNode("button", { click: () => showPage("") }, "Newest"),
    nextBefore && createNode("button", { click: () => showPage(nextBefore) }, "Earlier"));
}

/**
 * Returns the buttons that page through a ranked listing.
 * @param {{offset: number, match_count: number}} page
 * @param {number} pageLength
 * @param {(offset: number) => void} showPage
 */
export function createOffsetPager({ offset, match_count: matchCount }, pageLength, showPage) {
  return (offset || matchCount > pageLength) && createNode("div.row.pager", {},
    createNode("button", { disabled: offset === 0, click: () => showPage(Math.max(0, offset - pageLength)) }, "Previous"),
    createNode("span.muted", {}, `${Math.min(offset + 1, matchCount)}–${Math.min(offset + pageLength, matchCount)} of ${matchCount.toLocaleString("en")}`),
    createNode("button", { disabled: offset + pageLength >= matchCount, click: () => showPage(offset + pageLength) }, "Next"));
}
