// The team's survivor findings in the alerts view, most probable first. A batch is one card until it is opened.

import { formatQuery } from "./api.js";
import { createNode } from "./dom.js";
import { formatAuthor, formatBatch, formatFinding, formatProbability, formatTime, isPosition, joinParts } from "./format.js";
import { createIncidentPoller, isOpen, log } from "./incidents.js";
import { withdrawBatch } from "./jobs.js";
import { getDirection } from "./location.js";
import { createLocation, createSightingPeople, listSightings } from "./people.js";
import { createResponses } from "./responses.js";
import { scheduleRender, state } from "./state.js";
import { loadValue, saveValue } from "./storage.js";
import { createActionButton, createMapButton, createOffsetPager, createWarnings } from "./widgets.js";

const PAGE_LENGTH = 20;

/** @type {Record<string, () => Record<string, string | number | undefined>>} the query of each filter, by its label */
const FILTERS = {
  Open: () => ({ status: "open", order: "probability" }),
  Likely: () => ({ status: "open", order: "probability", min_probability: log.alerts?.alarm_probability }),
  Latest: () => ({}),
};

const listing = { incidents: /** @type {Incident[]} */ ([]), match_count: 0, offset: 0, batch: "" };
/** @type {Set<string>} the incidents that show all their sightings */
const expandedIDs = new Set();
const getFilterName = () => loadValue("report-filter", "Open");

export const reportPoller = createIncidentPoller(() => {
  const { offset, batch } = listing;
  return `${state.basePath}/incidents?${formatQuery({ kind: "survivor", ...FILTERS[getFilterName()](), batch, group: batch ? "" : "batch", offset, limit: PAGE_LENGTH })}`;
}, (page) => Object.assign(listing, page));

/** @param {Partial<typeof listing>} changes */
export function selectReports(changes, filterName = getFilterName()) {
  saveValue("report-filter", filterName);
  Object.assign(listing, { offset: 0, ...changes });
  reportPoller.refresh();
  document.getElementById("reports")?.scrollIntoView({ block: "nearest" });
}

/** @param {Incident} incident */
export function createOrigin(incident) {
  const further = incident.maydays?.slice(1).at(-1);
  return createNode("p.muted", {}, createNode("bdi", {}, formatAuthor({ ...incident, operator: incident.marker?.operator })), ` · ${formatTime(incident.sent_at)}`, further && `, again at ${formatTime(further.sent_at)}`);
}

/** @param {Sighting} sighting */
function createSighting(sighting) {
  const omittedCount = sighting.detection_count - sighting.people.length;
  return [
    sighting.image_name && createNode("p", {}, sighting.image_name),
    createSightingPeople(sighting, { getDirection }),
    omittedCount > 0 && createNode("p.muted", {}, `${omittedCount} more are shown only on the sender's scan.`),
    !sighting.people.some(({ position }) => isPosition(position)) && createLocation(sighting.position, sighting.position_source ?? "handheld", getDirection(sighting.position)),
  ];
}

/** @param {Incident} incident */
function createReportCard(incident) {
  const isLikely = isOpen(incident) && (incident.verdict === "person" || (incident.probability ?? 0) >= (log.alerts?.alarm_probability ?? 0));
  const sightings = listSightings(incident);
  const largest = sightings.reduce((best, sighting) => (sighting.people.length > best.people.length ? sighting : best), sightings[0]);
  const shown = sightings.filter((sighting, index) => index === 0 || sighting === largest || expandedIDs.has(incident.id));
  const showAll = () => {
    expandedIDs.add(incident.id);
    scheduleRender();
  };
  return createNode(`article.card.report.${isLikely ? "found" : ""}`, { key: `report ${incident.id}` },
    createNode("h3", {}, (incident.state === "withdrawn" ? "Withdrawn: " : "") + formatFinding(incident)),
    createNode("p", {}, sightings.length ? formatProbability(incident) : incident.name),
    shown.map(createSighting),
    sightings.length > shown.length && createNode("button.small", { click: showAll }, `Show all ${sightings.length} sightings`),
    sightings.length && createWarnings(incident.warnings),
    isOpen(incident) && createMapButton(incident),
    createOrigin(incident),
    createResponses(incident));
}

/** @param {Incident} incident @param {Batch} batch */
function createBatchCard(incident, batch) {
  const [sighting] = listSightings(incident);
  return createNode(`article.card.batch.${batch.likely_count && isOpen(incident) ? "found" : ""}`, { key: batch.id },
    createNode("h3", {}, `Batch of ${batch.incident_count} findings`),
    createNode("p", {}, formatBatch(batch)),
    sighting && createSightingPeople(sighting, { isPreview: true }),
    createOrigin(incident),
    createNode("div.row.wrap", {},
      createNode("button.grow", { click: () => selectReports({ batch: batch.id }) }, "Open the batch"),
      incident.address === state.status.address && batch.open_count && sighting && createActionButton("Withdraw all", () => withdrawBatch(sighting.batch ?? ""), { key: `withdraw ${batch.id}` })));
}

export function createReports() {
  const filterName = getFilterName();
  return [
    createNode("div.row.wrap", { key: "reports", id: "reports", role: "group", "aria-label": "Findings" },
      listing.batch ? createNode("button.small.grow", { click: () => selectReports({ batch: "" }) }, "‹ All findings") : createNode("h3.grow", {}, joinParts("Findings", listing.match_count)),
      Object.keys(FILTERS).map((name) => createNode("button.small", { "aria-label": `${name} findings`, "aria-pressed": String(name === filterName), click: () => selectReports({}, name) }, name))),
    listing.incidents.map((incident) => (incident.batch ? createBatchCard(incident, incident.batch) : createReportCard(incident))),
    listing.match_count === 0 && createNode("p.muted", {}, log.alerts && !state.error ? "None." : "Not known: no data from the handheld."),
    createOffsetPager(listing, PAGE_LENGTH, (offset) => selectReports({ offset })),
  ];
}
