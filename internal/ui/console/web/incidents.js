// The filtered list of all incidents. A batch of findings is one entry until it is opened.

import { formatQuery, requestBlob, requestJSON } from "/assets/api.js";
import { askConfirmation } from "/assets/dialog.js";
import { createNode, getElement, getInput, render } from "/assets/dom.js";
import { saveBlob } from "/assets/file-card.js";
import { formatBatch, formatProbability } from "/assets/format.js";
import { isOpen } from "/assets/incidents.js";
import { INCIDENT_KINDS } from "/assets/map-style.js";
import { createSightingPeople, listSightings } from "/assets/people.js";
import { onChange, state } from "/assets/state.js";
import { createActionButton, createOffsetPager } from "/assets/widgets.js";
import { createIncidentLocation, openIncident } from "./details.js";
import { formatHandling, formatNumber, formatSender, formatText, formatTitle, isLikely } from "./format.js";
import { PAGE_LENGTH, holdListing, listing, refreshIncidents, selectIncidents } from "./listing.js";
import { sendResponse } from "./responses.js";
import { openReview } from "./review.js";
import { MUTED_COLOR } from "./style.js";
import { swarm } from "./swarm.js";
import { formatProgress, listCountedTasks } from "./task-list.js";

const EXPORT_FILES = { GeoJSON: "incidents.geojson", CSV: "incidents.csv", "People and footprints": "search.geojson" };

/** @param {Incident} incident */
function getEntryStyle(incident) {
  return { "--entry-color": isOpen(incident) ? INCIDENT_KINDS[incident.kind === "survivor" && !isLikely(incident) ? "unlikely" : incident.kind].color : MUTED_COLOR };
}

/** Puts the first crop of a finding beside lines. @param {Incident} incident @param {Children[]} lines */
function createBody(incident, ...lines) {
  const [sighting] = listSightings(incident);
  return createNode("div.body", {}, sighting && createSightingPeople(sighting, { isPreview: true }), createNode("div.grow", {}, lines));
}

/** @param {Incident} incident */
export function createIncidentCard(incident) {
  const needsAcknowledgement = isOpen(incident) && !incident.marker && incident.status === "new";
  return createNode(`article.entry.${isOpen(incident) ? incident.status : ""}`, { key: incident.id, style: getEntryStyle(incident) },
    createNode("div.row", {},
      createNode("button.link.grow", { click: () => openIncident(incident) }, formatTitle(incident)),
      needsAcknowledgement && createActionButton("Acknowledge", () => sendResponse(incident, { status: "acknowledged" }), { key: `acknowledge ${incident.message_ids?.at(-1)}`, style: "small.guarded" }),
      incident.marker && swarm.view?.pinned.some(({ id }) => id === incident.id) && createNode("button.small", { click: () => openIncident(incident) }, "Assign")),
    createBody(incident, formatText(incident) && createNode("p.text", {}, formatText(incident)), createIncidentLocation(incident), createNode("p.muted", {}, formatHandling(incident)),
      listCountedTasks(incident).filter((task) => task.marker || task.state !== "assigned").map((task) => createNode("p.muted", {}, formatProgress(task)))));
}

/** Findings that arrive while the question is open stay open. @param {Batch} batch */
async function closeBatch({ id, revision }) {
  const query = formatQuery({ batch: id, status: "open", before: revision + 1, group: "batch", limit: 1 });
  /** @type {{incidents: Incident[]}} the filter may hide some of the batch */
  const { incidents: [first] } = await requestJSON(`/v1/console/incidents?${query}`);
  if (!first || !await askConfirmation(`Close ${first.batch ? `all ${first.batch.incident_count} open findings of this batch? ${formatBatch(first.batch)}.` : `the last open finding of this batch? ${formatProbability(first)}.`}`)) return;
  await requestJSON("/v1/console/batch-closures", { method: "POST", body: JSON.stringify({ batch: id, revision, operator: state.operator }) });
  refreshIncidents();
}

/** @param {Incident} incident @param {Batch} batch */
function createBatchCard(incident, batch) {
  return createNode("article.entry.batch", { key: batch.id, style: getEntryStyle({ ...incident, probability: batch.likely_count && batch.probability }) },
    createNode("button.link", { click: () => selectIncidents({ batch: batch.id }) }, `Batch of ${formatNumber(batch.incident_count)} findings from ${formatSender(incident)}`),
    createBody(incident,
      createNode("p", {}, formatBatch(batch)),
      batch.open_count && createNode("div.row.wrap", {},
        createNode("button.small", { click: () => openReview({ batch: batch.id }) }, "Review"),
        createActionButton("Close all", () => closeBatch(batch), { key: `close ${batch.id}`, style: "small" }))));
}

/** @param {string} fileName */
async function downloadExport(fileName) {
  saveBlob(await requestBlob(`/v1/console/${fileName}?${formatQuery(listing.filter)}`), fileName);
}

async function requestCatchUp() {
  if (await askConfirmation("Ask every handheld to send its open incidents again? This takes airtime, and helps only if this command post has lost data.")) {
    await requestJSON("/v1/console/catch-up", { method: "POST" });
  }
}

function renderIncidents() {
  const list = getElement("incidents");
  const { batch, bounds } = listing.filter;
  const showPage = (/** @type {number} */ offset) => {
    selectIncidents({}, offset);
    getElement("incident-filters").scrollIntoView({ block: "nearest" });
  };
  list.dataset.empty = listing.incidents && !swarm.error ? `No incident ${Object.values({ ...listing.filter, order: "" }).some(Boolean) ? "matches" : "has arrived"}.` : "Not known: no data.";
  render(getElement("incident-scope"), (batch || bounds)
    && createNode("button.small", { "aria-pressed": "true", click: () => selectIncidents({ batch: "", bounds: "" }) }, `Only one ${batch ? "batch" : "area of the map"} ✕`));
  render(list,
    listing.incidents?.map((incident) => (incident.batch ? createBatchCard(incident, incident.batch) : createIncidentCard(incident))),
    createOffsetPager(listing, PAGE_LENGTH, showPage));
  render(getElement("exports"),
    Object.entries(EXPORT_FILES).map(([label, fileName]) => createActionButton(label, () => downloadExport(fileName), { style: "small" })),
    createActionButton("Ask all handhelds for open incidents", requestCatchUp, { style: "small" }));
}

for (const name of /** @type {const} */ (["kind", "status", "order", "min_probability", "q"])) {
  const input = getInput(`filter-${name}`);
  input.value = listing.filter[name];
  input.addEventListener("input", () => selectIncidents({ [name]: input.value }));
}
for (const type of ["pointermove", "pointerdown", "wheel"]) getElement("incidents").addEventListener(type, holdListing, { passive: true });
onChange(renderIncidents);
