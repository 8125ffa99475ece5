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
/** Returns the dismissed endings above the dismissed cursor. @param {Incident["kind"]} kind @returns {{id: string, cursor: number}[]} */
const loadDismissedEndings = (kind) => loadValue(`dismissed-endings.${kind}`, []);
/** An incident that is reopened can end again. @param {{id: string, cursor: number}} ending */
export const getEndingKey = ({ id, cursor }) => `${id} ${cursor}`;

/**
 * Loads every ending above the dismissed cursor, which covers all earlier ones.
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
  const dismissedKeys = new Set(loadDismissedEndings(kind).map(getEndingKey));
  return (ended[kind] ?? []).filter(({ id, cursor, address, status }) => cursor > dismissedCursor && !dismissedKeys.has(getEndingKey({ id, cursor })) && address !== state.status.address && status !== "closed");
}

/** Dismisses these endings and no other. @param {Incident[]} incidents results of listEndings */
export function dismissEndings(incidents) {
  for (const kind of new Set(incidents.map((incident) => incident.kind))) {
    const dismissed = [...loadDismissedEndings(kind), ...incidents.filter((incident) => incident.kind === kind).map(({ id, cursor }) => ({ id, cursor }))];
    saveValue(`dismissed-endings.${kind}`, dismissed);
    const lastCursor = Math.min(Math.max(...dismissed.map(({ cursor }) => cursor)), ...listEndings(kind).map(({ cursor }) => cursor - 1));
    saveValue(`ended-cursor.${kind}`, Math.max(lastCursor, loadValue(`ended-cursor.${kind}`, 0)));
    saveValue(`dismissed-endings.${kind}`, dismissed.filter(({ cursor }) => cursor > lastCursor));
  }
}

/** Saves the inbox cursor of this browser's first visit. */
export const saveFirstCursor = () => saveValue("first-cursor", Math.min(loadValue("first-cursor", Infinity), state.status.inbox_cursor));
