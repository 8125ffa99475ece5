// The rescuer's map: the own position, the team, maydays, assignments, findings and markers.

import { createDestination, formatSubject, getAssignmentLocation } from "./alerts.js";
import { formatQuery } from "./api.js";
import { atlas, projectPosition } from "./atlas.js";
import { createNode } from "./dom.js";
import { formatAge, formatCount, formatFinding, formatName, formatProbability, formatProbabilityPercent, formatStatus, isPosition, joinParts } from "./format.js";
import { getPositionAgeSeconds, isPhoneConnected } from "./handheld.js";
import { createHazardActions, openHazardDialog } from "./hazards.js";
import { createIncidentPoller, isOpen, isOwnAssignment, log, requestInTurn } from "./incidents.js";
import { describeOwnPosition, getDirection } from "./location.js";
import { MissionMap, fillLegend, isExpired } from "./map.js";
import { ASSIGNED_COLOR, INCIDENT_KINDS, SEARCH_CLASSES } from "./map-style.js";
import { getRoute, leaveRoute } from "./navigation.js";
import { createOrigin } from "./reports.js";
import { onChange, state } from "./state.js";
import { isTaskDone } from "./task-state.js";
import { createIncidentProgress, createTaskDetails, listOpenMarkerTasks } from "./tasks.js";
import { createCoordinates, createMarkerFields } from "./widgets.js";

const MAX_FINDING_COUNT = 100;
const MAX_DETAIL_COUNT = 5;
// Positions are reported every 15 s, so one of this age has missed three reports.
const STALE_POSITION_SECONDS = 60;

/** @type {Record<string, MapStyle>} */
const STYLES = {
  own: { color: "#3d9bff", label: "you", symbol: "●", glyph: "" },
  team: { color: "#ffffff", label: "your team", symbol: "●", glyph: "" },
  assignment: { color: ASSIGNED_COLOR, label: "assigned to you", symbol: "★" },
};

let findings = { incidents: /** @type {Incident[]} */ ([]), match_count: 0 };

/** Whether a position is that of the subject itself. @param {{position_source?: string, sender_position?: Position}} located */
const isSubjectPosition = ({ position_source: source, sender_position: senderPosition }) => Boolean(senderPosition) || !source || source === "ground";
/** @param {Position | undefined} position */
const createAccuracyNote = (position) => isPosition(position) && !position.uncertainty_m && createNode("p.muted", {}, "The accuracy of this position is not reported.");
/** All findings fit on one page, which then also has those without a position. */
const hasFewFindings = () => (log.alerts?.open_survivor_count ?? 0) <= MAX_FINDING_COUNT;

/** @param {string} title @param {Incident} incident @param {Incident | Briefing} located @param {Children} text */
const createIncidentDetails = (title, incident, located, text) => [
  createNode("h3", {}, title), text && createNode("p.text", {}, text), createMarkerFields(incident), createDestination(located, incident.position_at),
  createAccuracyNote(located.sender_position ?? located.position), createOrigin(incident), createHazardActions(incident),
];

/** @param {Incident} incident @param {Incident | Briefing} located @param {MapStyle} style @param {string} label @param {() => Children} createDetails @returns {MapFeature} */
const createIncidentFeature = (incident, located, style, label, createDetails) => (
  { incident, position: located.sender_position ?? located.position, style, label, isDoubtful: !isSubjectPosition(located), createDetails });

/** @returns {MapFeature[]} */
function listAssignments() {
  return [
    ...(log.alerts?.answered ?? []).filter(isOwnAssignment).map((incident) => createIncidentFeature(incident, getAssignmentLocation(incident), STYLES.assignment, "Assigned to you",
      () => [createIncidentDetails("Assigned to you", incident, getAssignmentLocation(incident), incident.briefing?.subject ?? formatSubject(incident)), createIncidentProgress(incident)])),
    ...listOpenMarkerTasks().filter(({ marker }) => !marker.outline).map((task) => (
      { position: task.marker.position, style: STYLES.assignment, label: `Your task: ${task.title}`, createDetails: () => createTaskDetails(task) })),
  ];
}

/** @returns {MapFeature[]} */
function listMaydays() {
  return (log.alerts?.maydays ?? []).filter((incident) => isOpen(incident) && incident.address !== state.status.address).flatMap((incident) => {
    const title = `MAYDAY ${formatName(incident)}`;
    const feature = createIncidentFeature(incident, incident, INCIDENT_KINDS.mayday, title, () => createIncidentDetails(title, incident, incident, incident.text));
    const lastFix = incident.position_source === "paired_handheld" && !incident.sender_position && incident.sender_start;
    return lastFix ? [feature, { ...feature, incident: undefined, position: lastFix, label: `Last fix of ${formatName(incident)}` }] : [feature];
  });
}

/** @returns {MapFeature[]} */
function listFindings() {
  return findings.incidents.map((incident) => {
    const { probability = 0, verdict } = incident;
    const style = INCIDENT_KINDS[verdict === "person" || probability >= (log.alerts?.alarm_probability ?? 0) ? "survivor" : "unlikely"];
    const located = { ...incident, position_source: incident.position_source ?? "handheld" };
    return createIncidentFeature(incident, located, style, verdict === "person" ? "Confirmed" : formatProbabilityPercent(probability),
      () => createIncidentDetails(formatFinding(incident), incident, located, joinParts(formatProbability(incident), formatStatus(incident))));
  });
}

/** @returns {MapFeature[]} */
function listTeam() {
  return state.positions.filter(({ address }) => address !== state.status.address).map((report) => {
    const [{ position }, ageSeconds] = [report, getPositionAgeSeconds(report)];
    const isDoubtful = ageSeconds >= STALE_POSITION_SECONDS;
    return {
      position, style: STYLES.team, isDoubtful, label: joinParts(report.callsign, isDoubtful && formatAge(ageSeconds)),
      createDetails: () => [
        createNode("h3", {}, formatName(report)),
        createNode("p.direction", {}, joinParts(getDirection(position), `position from ${formatAge(ageSeconds)}`, report.phone && !isPhoneConnected(report) && "phone not connected")),
        createCoordinates(position), createAccuracyNote(position),
      ],
    };
  });
}

/** @returns {MapFeature} */
function getOwnFeature() {
  const { position, ageSeconds, isHandheld } = describeOwnPosition();
  const [isStale, isElsewhere] = [ageSeconds >= STALE_POSITION_SECONDS, isHandheld && Boolean(state.status.phone)];
  const name = isElsewhere ? "Your handheld" : "You";
  return {
    position, style: STYLES.own, isDoubtful: isStale || isElsewhere, label: joinParts(name, isStale && formatAge(ageSeconds)),
    createDetails: () => [
      createNode("h3", {}, name),
      createNode("p", {}, `${isHandheld ? "The handheld's position" : "This phone's GPS"}, from ${formatAge(ageSeconds)}`),
      createCoordinates(position), createAccuracyNote(position),
    ],
  };
}

const listOwnSectors = () => listOpenMarkerTasks().filter(({ marker }) => marker.outline);

class RescuerMap extends MissionMap {
  footerPixels = 70;
  /** The incident for which "Show on the map" has selected the spot. Its card comes first. */
  subjectID = "";

  handleClick() {
    this.subjectID = "";
  }

  /** Returns the most important first. */
  #listFeatures() {
    const markers = this.listMarkerFeatures().map((feature) => ({ ...feature, createDetails: () => {
      const { incident, label = "" } = feature;
      return incident ? createIncidentDetails(joinParts(label || "Marker", isExpired(incident) && "expired"), incident, incident, incident.text) : createNode("h3", {}, label);
    } }));
    const isHazardFeature = (/** @type {MapFeature} */ { style }) => style === INCIDENT_KINDS.hazard;
    return [...listAssignments(), ...listMaydays(), ...markers.filter(isHazardFeature), getOwnFeature(), ...listFindings(), ...listTeam(), ...markers.filter((marker) => !isHazardFeature(marker))];
  }

  /** @param {CanvasRenderingContext2D} context */
  drawLayers(context) {
    this.drawFeatures(context, this.#listFeatures());
  }

  listAreas() {
    const own = listOwnSectors().map((task) => ({
      outline: task.marker.outline ?? [], position: task.marker.position, color: ASSIGNED_COLOR, label: `${task.title}\n${isTaskDone(task) ? "done" : "your task"}`, isSelected: !isTaskDone(task),
    }));
    return [...super.listAreas().filter((area) => !own.some(({ outline }) => String(outline) === String(area.outline))), ...own];
  }

  /** Maydays go to all hands, so they may be far from this team. */
  listFitPoints() {
    const near = this.locateFeatures([getOwnFeature(), ...listAssignments(), ...listTeam(), ...(hasFewFindings() ? listFindings() : [])]);
    const points = [...near.map(({ at }) => at), ...listOwnSectors().flatMap(({ marker }) => this.locateOutline(marker.outline))];
    return points.length ? points : this.locateFeatures(listMaydays()).map(({ at }) => at);
  }

  listAnchorPoints() {
    return this.locateFeatures([getOwnFeature(), ...listTeam()]).map(({ at }) => at);
  }

  createButtons() {
    const [own] = this.locateFeatures([getOwnFeature()]);
    return createNode("button", { "aria-label": "Go to my position", disabled: !own, click: () => this.focus(own.at) }, "Me");
  }

  listNotes() {
    const { position, isHandheld } = describeOwnPosition();
    const reported = new Set(state.positions.map(({ address }) => address));
    const unheard = state.contacts.filter(({ address, team }) => team && team === state.status.team && address !== state.status.address && address !== state.status.id && !reported.has(address));
    const unlocated = Object.entries({ assignment: listAssignments(), mayday: listMaydays(), finding: listFindings(), "team mate": [...listTeam(), ...unheard.map(() => ({ position: undefined }))] })
      .map(([noun, features]) => ({ noun, count: features.filter((feature) => !isPosition(feature.position)).length })).filter(({ count }) => count);
    const omittedCount = findings.match_count - findings.incidents.length;
    if (!atlas.origin) return ["Waiting for the handheld."];
    return [
      state.error ? `No answer from the handheld. The map is from ${formatAge((Date.now() - state.statusReceivedAt) / 1000)}.`
        : !state.status.drones.length && "No drone in range. Newer hazards and findings may be missing.",
      !position ? "Your position is unknown." : isHandheld && state.status.phone && "This phone has no GPS fix. The map shows its handheld.",
      unlocated.length && `Without a position, and not on the map: ${unlocated.map(({ count, noun }) => formatCount(count, noun)).join(", ")}.`,
      omittedCount && `Not shown: ${formatCount(omittedCount, "less probable finding")}. Zoom in.`,
      ...(log.alerts?.faults ?? []),
    ];
  }

  createSpotDetails() {
    const { at, radiusMetres } = this.spot ?? { at: { x: 0, y: 0 }, radiusMetres: 0 };
    const hits = this.locateFeatures(this.#listFeatures()).filter((feature) => Math.hypot(feature.at.x - at.x, feature.at.y - at.y) <= radiusMetres)
      .sort((a, b) => Number(b.incident?.id === this.subjectID) - Number(a.incident?.id === this.subjectID));
    if (!hits.length) {
      const sectorNames = this.sectors.incidents.filter(({ marker }) => this.hasSpotWithin(marker?.outline)).map(({ name = "" }) => `in sector ${name}`);
      return [
        listOwnSectors().filter(({ marker }) => this.hasSpotWithin(marker.outline)).map((task) => createNode("article", { key: task.id }, createTaskDetails(task))),
        createNode("article", {}, createNode("p.direction", {}, joinParts("Selected spot", getDirection(this.getSpotPosition()), ...sectorNames)), super.createSpotDetails()),
      ];
    }
    return [
      hits.slice(0, MAX_DETAIL_COUNT).map((feature) => createNode("article", {}, feature.createDetails?.())),
      hits.length > MAX_DETAIL_COUNT && createNode("p.muted", {}, `${hits.length - MAX_DETAIL_COUNT} more are here. Zoom in.`),
    ];
  }

  createIdleControls() {
    const { position, ageSeconds, isHandheld } = describeOwnPosition();
    if (!position || ageSeconds >= STALE_POSITION_SECONDS) return createNode("button.hazard", { disabled: true }, "Tap the map to mark a hazard");
    const [source, where] = isHandheld && state.status.phone
      ? ["Placed at the sender's handheld, because the phone had no fix.", "At your handheld's position, because this phone has no fix"]
      : ["Placed where the sender stood.", "At your position"];
    return createNode("button.hazard", { click: () => openHazardDialog(position, source, where) }, "Mark a hazard");
  }
}

export const map = new RescuerMap();

const findingPoller = createIncidentPoller(() => map.isShown() && log.alerts && `${state.basePath}/incidents?${formatQuery({
  kind: "survivor", status: "open", order: "probability", bounds: hasFewFindings() ? "" : map.formatVisibleBounds(), limit: MAX_FINDING_COUNT,
})}`, (page) => void (findings = page), requestInTurn);

export const startMap = () => map.start([findingPoller]);

fillLegend("incident-legend", [...Object.values(STYLES), ...Object.values(INCIDENT_KINDS).filter((style) => style !== INCIDENT_KINDS.message),
  { color: "#ffffff", symbol: "○", label: "dark center: old, or not the person's own position" }, { color: "#ffffff", symbol: "◯", label: "wide circle: uncertainty" }]);
fillLegend("search-legend", SEARCH_CLASSES, "■");
onChange(() => {
  const [latitude, longitude] = (getRoute().focus ?? "").split(",").map(parseFloat);
  if (atlas.origin && isPosition({ latitude, longitude })) {
    map.subjectID = getRoute().subject ?? "";
    leaveRoute("focus");
    const sector = listOwnSectors().find(({ marker: { position } }) => position?.latitude === latitude && position.longitude === longitude);
    if (sector) map.focusOutline(sector.marker.outline);
    else map.focus(projectPosition(atlas.origin, { latitude, longitude }));
    map.setSpot(sector ? null : map.viewport.center);
  }
  map.requestDraw();
});
