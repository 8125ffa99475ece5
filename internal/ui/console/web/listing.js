// The filtered page of incidents and the selected incident.

import { formatQuery } from "/assets/api.js";
import { outboxPoller } from "/assets/handheld.js";
import { createIncidentPoller } from "/assets/incidents.js";
import { loadSessionValue, saveSessionValue } from "./session.js";
import { viewPoller } from "./swarm.js";

export const PAGE_LENGTH = 50;
// The list stands still for this long after the pointer has moved over it, so that a flood of reports can be read.
const HOLD_MS = 3000;

export const listing = {
  /** @type {Incident[] | null} */
  incidents: null,
  match_count: 0,
  offset: 0,
  filter: loadSessionValue("filter", { kind: "", status: "", order: "probability", min_probability: "", q: "", batch: "", bounds: "" }),
};
export const selection = {
  id: loadSessionValue("selection", ""),
  /** @type {Incident | null} null until it has loaded */
  incident: null,
};

let heldUntil = 0;

export const holdListing = () => (heldUntil = performance.now() + HOLD_MS);

export const listingPoller = createIncidentPoller(() => {
  const { filter, offset } = listing;
  const group = filter.batch || filter.bounds ? "" : "batch";
  return performance.now() >= heldUntil && `/v1/console/incidents?${formatQuery({ ...filter, group, offset, limit: PAGE_LENGTH })}`;
}, (page) => Object.assign(listing, page));

export const selectionPoller = createIncidentPoller(
  () => selection.id && `/v1/console/incident?${formatQuery({ id: selection.id })}`, (incident) => (selection.incident = incident));

/** @param {Partial<typeof listing.filter>} changes */
export function selectIncidents(changes, offset = 0) {
  Object.assign(listing, { filter: { ...listing.filter, ...changes }, offset });
  saveSessionValue("filter", listing.filter);
  heldUntil = 0;
  listingPoller.refresh();
}

/** @param {string} id empty for none @param {Incident | null} incident */
export function selectIncident(id, incident = null) {
  Object.assign(selection, { id, incident: incident ?? (id === selection.id ? selection.incident : null) });
  saveSessionValue("selection", id);
  selectionPoller.refresh();
}

/** Shows the effect of the operator's own action at once. */
export function refreshIncidents() {
  heldUntil = 0;
  viewPoller.wake();
  outboxPoller.wake();
}
