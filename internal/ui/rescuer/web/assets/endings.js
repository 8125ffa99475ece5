// The incidents that their senders have ended and that this browser has not yet dismissed. None leaves a screen unannounced.

import { formatQuery, requestJSON } from "./api.js";
import { createIncidentPoller } from "./incidents.js";
import { state } from "./state.js";
import { loadValue, saveValue } from "./storage.js";

const PAGE_LENGTH = 200;

/** @type {Record<string, Incident[]>} by kind, most recently changed first */
const ended = {};

/** @param {Incident["kind"]} kind */
const loadDismissedCursor = (kind) => loadValue(`ended-cursor.${kind}`, loadValue("first-cursor", Infinity));

/**
 * Loads every ending since the last dismissal, because a dismissal covers all earlier ones.
 * @param {Incident["kind"]} kind
 * @param {(incident: Incident) => unknown} isAnnounced
 */
export function createEndingPoller(kind, isAnnounced = () => true) {
  let checkedCursor = 0; // no ending up to it needs an announcement, so closed findings are not loaded again and again
  const requestPages = async (/** @type {string} */ path) => {
    /** @type {Map<string, Incident>} a change between two requests can repeat an incident */
    const incidents = new Map();
    for (let offset = 0; ; offset += PAGE_LENGTH) {
      /** @type {Incident[]} */
      const page = (await requestJSON(`${path}&offset=${offset}`)).incidents;
      for (const incident of page) incidents.set(incident.id, incident);
      if (page.length < PAGE_LENGTH || page[PAGE_LENGTH - 1].cursor <= Math.max(checkedCursor, loadDismissedCursor(kind))) return [...incidents.values()];
    }
  };
  const setEndings = (/** @type {Incident[]} */ incidents) => {
    ended[kind] = incidents.filter(isAnnounced);
    checkedCursor = Math.min(incidents[0]?.cursor ?? 0, ...listEndings(kind).map(({ cursor }) => cursor - 1));
  };
  return createIncidentPoller(() => state.status.address && `${state.basePath}/incidents?${formatQuery({ kind, status: "ended", limit: PAGE_LENGTH })}`, setEndings, requestPages);
}

/** Returns those of other people that have ended since this browser's first visit or its last dismissal. @param {Incident["kind"]} kind */
export function listEndings(kind) {
  const dismissedCursor = loadDismissedCursor(kind);
  return (ended[kind] ?? []).filter(({ cursor, address, status }) => cursor > dismissedCursor && address !== state.status.address && status !== "closed");
}

/** @param {Incident[]} incidents results of listEndings */
export function dismissEndings(incidents) {
  for (const { kind, cursor } of incidents) saveValue(`ended-cursor.${kind}`, Math.max(cursor, loadValue(`ended-cursor.${kind}`, 0)));
}

/** Saves the inbox cursor of this browser's first visit. */
export const saveFirstCursor = () => saveValue("first-cursor", Math.min(loadValue("first-cursor", Infinity), state.status.inbox_cursor));
