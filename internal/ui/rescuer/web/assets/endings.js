// The incidents that their senders have ended and that this browser has not yet dismissed. None leaves a screen unannounced.

import { formatQuery } from "./api.js";
import { createIncidentPoller } from "./incidents.js";
import { state } from "./state.js";
import { loadValue, saveValue } from "./storage.js";

const MAX_LISTED_COUNT = 200;

/** @type {Record<string, Incident[]>} by kind, most recently changed first */
const ended = {};

/** @param {Incident["kind"]} kind */
export function createEndingPoller(kind) {
  return createIncidentPoller(
    () => state.status.address && `${state.basePath}/incidents?${formatQuery({ kind, status: "ended", limit: MAX_LISTED_COUNT })}`, ({ incidents }) => (ended[kind] = incidents));
}

/** Returns those of other people that have ended since this browser's first visit or its last dismissal. @param {Incident["kind"]} kind */
export function listEndings(kind) {
  const dismissedCursor = loadValue(`ended-cursor.${kind}`, loadValue("first-cursor", Infinity));
  return (ended[kind] ?? []).filter(({ cursor, address, status }) => cursor > dismissedCursor && address !== state.status.address && status !== "closed");
}

/** @param {Incident[]} incidents results of listEndings */
export function dismissEndings(incidents) {
  for (const { kind, cursor } of incidents) saveValue(`ended-cursor.${kind}`, Math.max(cursor, loadValue(`ended-cursor.${kind}`, 0)));
}

/** Saves the inbox cursor of this browser's first visit. */
export const saveFirstCursor = () => saveValue("first-cursor", Math.min(loadValue("first-cursor", Infinity), state.status.inbox_cursor));
