// The alerts view: maydays, assignments, the command post's answers, findings, markers and team positions.

import { requestJSON } from "./api.js";
import { askConfirmation } from "./dialog.js";
import { createNode, getElement, render } from "./dom.js";
import { formatAge, formatFinding, formatName, formatPosition, formatTime, joinParts } from "./format.js";
import { getPositionAgeSeconds, isPhoneConnected } from "./handheld.js";
import { formatMarkerTitle } from "./hazards.js";
import { createIncidentPoller, getEndState, isOpen, isOwnAssignee, isOwnAssignment, log, reloadAlerts } from "./incidents.js";
import { getDirection, getDistance } from "./location.js";
import { navigate } from "./navigation.js";
import { createLocation, createSenderLocation } from "./people.js";
import { createOrigin, createReports } from "./reports.js";
import { createResponses } from "./responses.js";
import { onChange, state } from "./state.js";
import { loadValue, saveValue } from "./storage.js";
import { isTaskDone } from "./task-state.js";
import { createIncidentProgress, createTaskCards, listOpenMarkerTasks } from "./tasks.js";
import { createActionButton, createCount, createMapButton, createMarkerFields, createOffsetPager } from "./widgets.js";

const SHOWN_POSITION_LIMIT = 100;
const DISTANCE_STEP_METRES = 100;
const MARKER_PAGE_LENGTH = 50;
// This many ended maydays and as many answers stay above the findings.
const PROMINENT_COUNT = 3;

const markers = { incidents: /** @type {Incident[]} */ ([]), match_count: 0, offset: 0 };
let revealedID = "";

export const markerPoller = createIncidentPoller(
  () => `${state.basePath}/incidents?kind=marker&status=open&limit=${MARKER_PAGE_LENGTH}&offset=${markers.offset}`, (page) => Object.assign(markers, page));

/** Shows the alerts view, scrolled to an element. @param {string} elementID */
export function revealAlert(elementID) {
  revealedID = elementID;
  navigate({ tab: "alerts" });
}

/** Returns the open maydays of all other people, and the latest ended one of each who has no open one. The nearest come first. */
export function listEmergencies() {
  const others = (log.alerts?.maydays ?? []).filter(({ address }) => address !== state.status.address);
  const latest = new Map([...others].reverse().map((incident) => [incident.address, incident]));
  // The steps keep the noise of a GPS fix from reordering the cards.
  const getRank = (/** @type {Incident} */ { position, sender_position: senderPosition }) => Math.floor(getDistance(senderPosition ?? position) / DISTANCE_STEP_METRES);
  return [...others.filter(isOpen).sort((a, b) => getRank(a) - getRank(b) || 0), ...others.filter((incident) => !isOpen(incident) && latest.get(incident.address) === incident)];
}

/** @param {Incident} incident */
export const formatEndTitle = (incident) => `Mayday of ${formatName(incident)} ${incident.state === "active" ? "closed by the command post" : "cancelled"}`;
export const hasUnseenFindings = () => (log.alerts?.likely_cursor ?? 0) > loadValue("seen-alerts", 0);

/** @param {Incident} incident */
export function formatSubject(incident) {
  if (incident.kind === "survivor") return joinParts(formatFinding(incident), incident.name);
  return incident.address === state.status.address && incident.kind !== "reference" ? incident.text ?? "Your mayday" : incident.briefing?.subject ?? incident.text;
}

/** Returns what the sender of a mayday that the command post has closed must know, or "". @param {Incident} incident */
export function getClosureAdvice({ kind, address, status, state: incidentState }) {
  return kind === "mayday" && address === state.status.address && status === "closed" && incidentState === "active" ? "If you still need help, send it again." : "";
}

/** Returns why this rescuer's assignment has ended, or "" if it has not or there was none. @param {Incident} incident */
export function formatRelease(incident) {
  if (isOwnAssignment(incident) || !incident.actions?.some(isOwnAssignee)) return "";
  return `Stop: ${getEndState(incident) ? `${getEndState(incident)} by its sender` : incident.status === "closed" ? "closed by the command post" : "no longer assigned to you"}`;
}

/** @param {(Incident | Briefing) & {sender_start?: Position}} located @param {string} [time] of a last known position */
export function createDestination({ position, position_source: source, sender_position: senderPosition, sender_start: lastFix }, time) {
  return [
    source === "paired_handheld" && lastFix && createLocation(lastFix, "last_known", getDirection(lastFix), "before the mayday"),
    createSenderLocation(senderPosition, getDirection(senderPosition)),
    createLocation(position, source, senderPosition ? "" : getDirection(position), source === "last_known" && time ? formatTime(time) : ""),
  ];
}

/** The owner can end the mayday of a phone that is lost, empty or revoked. @param {Incident} incident */
async function cancelPhoneMayday({ callsign, address }) {
  if (!await askConfirmation(`Cancel the mayday of ${callsign}? Do this only if you know that ${callsign} is safe.`)) return;
  await requestJSON(`${state.basePath}/phones/${encodeURIComponent(address)}/mayday`, { method: "DELETE" });
  await reloadAlerts();
}

/** @param {Incident} incident */
function createEmergencyCard(incident) {
  const isActive = isOpen(incident);
  const endedAt = incident.ended_at ?? incident.actions?.at(-1)?.sent_at ?? "";
  return createNode(`article.card.${isActive ? "emergency" : ""}`, { key: incident.id, id: incident.id },
    createNode("h3", {}, isActive ? `MAYDAY ${formatName(incident)}` : `${formatEndTitle(incident)} at ${formatTime(endedAt)}`),
    incident.text && createNode("p.text", {}, incident.text),
    isActive && [createDestination(incident, incident.position_at), createMapButton(incident)],
    createOrigin(incident),
    createResponses(incident),
    isActive && incident.sender === state.status.id && !state.status.phone
      && createActionButton(`${incident.callsign} is safe`, () => cancelPhoneMayday(incident), { key: `cancel ${incident.id}` }));
}

/** The command post knows best where to go, unless this handheld has a mayday that it has not yet acted on. @param {Incident} incident */
export function getAssignmentLocation(incident) {
  const hasNewerPosition = incident.kind === "mayday" && incident.status === "new" && incident.position && !incident.position_source;
  return hasNewerPosition ? { sender_position: incident.briefing?.sender_position, ...incident } : incident.briefing ?? incident;
}

/** @param {Incident} incident */
function createAssignmentCard(incident) {
  return createNode("article.card.assignment", { key: `answer ${incident.id}`, id: `answer-${incident.id}` },
    createNode("h3", {}, "Assigned to you"),
    createNode("p.text", {}, incident.briefing?.subject ?? formatSubject(incident)),
    createDestination(getAssignmentLocation(incident)),
    createIncidentProgress(incident),
    createMapButton(getAssignmentLocation(incident)),
    createResponses(incident));
}

/** @param {Incident} incident */
function createAnswerCard(incident) {
  return createNode("article.card", { key: `answer ${incident.id}`, id: `answer-${incident.id}` },
    createNode("h3", {}, formatRelease(incident) || "Answer of the command post"),
    createNode("p.text", {}, formatSubject(incident)),
    createResponses(incident),
    getClosureAdvice(incident) && createNode("p.notice", {}, getClosureAdvice(incident)));
}

/** @param {Incident} incident */
function createMarkerCard(incident) {
  return createNode("article.card", { key: incident.id, id: incident.id },
    createNode("h3", {}, formatMarkerTitle(incident)),
    incident.text && createNode("p.text", {}, incident.text),
    createMarkerFields(incident),
    createDestination(incident),
    createMapButton(incident),
    createOrigin(incident));
}

function createPositionsCard() {
  const reports = state.positions.filter(({ address }) => address !== state.status.address);
  return reports.length && createNode("article.card", { key: "positions" }, createNode("h3", {}, "Positions"), reports.slice(0, SHOWN_POSITION_LIMIT).map((report) => (
    createNode("p.row", { key: report.address },
      createNode("bdi.grow", {}, formatName(report)),
      createNode("strong", {}, getDirection(report.position) || formatPosition(report.position)),
      createNode("span.muted", {}, joinParts(report.position && formatAge(getPositionAgeSeconds(report)), report.phone && !isPhoneConnected(report) && "phone not connected"))))),
  reports.length > SHOWN_POSITION_LIMIT && createNode("p.muted", {}, `${reports.length - SHOWN_POSITION_LIMIT} more are not shown.`));
}

/** @param {number} offset */
function showMarkers(offset) {
  markers.offset = offset;
  markerPoller.refresh();
}

function renderAlerts() {
  if (!state.status.address) return;
  const [emergencies, answered, casevacs] = [listEmergencies(), log.alerts?.answered ?? [], log.alerts?.casevacs ?? []];
  const [active, ended] = [emergencies.filter(isOpen), emergencies.filter((incident) => !isOpen(incident))];
  const [assignments, answers] = [answered.filter(isOwnAssignment), answered.filter((incident) => !isOwnAssignment(incident))];
  const list = getElement("alert-list");
  const taskCount = listOpenMarkerTasks().filter((task) => !isTaskDone(task)).length;
  render(getElement("alert-count"), createCount(active.length + assignments.length + taskCount + (hasUnseenFindings() ? log.alerts?.likely_count ?? 0 : 0)));
  if (!list.offsetParent) return; // a hidden view must not request pictures over the radio
  render(list,
    active.map(createEmergencyCard),
    assignments.map(createAssignmentCard),
    createTaskCards(),
    casevacs.map(createMarkerCard),
    ended.slice(0, PROMINENT_COUNT).map(createEmergencyCard),
    answers.slice(0, PROMINENT_COUNT).map(createAnswerCard),
    createReports(),
    markers.incidents.filter(({ id }) => !casevacs.some((other) => other.id === id)).map(createMarkerCard),
    createOffsetPager(markers, MARKER_PAGE_LENGTH, showMarkers),
    answers.slice(PROMINENT_COUNT).map(createAnswerCard),
    ended.slice(PROMINENT_COUNT).map(createEmergencyCard),
    createPositionsCard());
  if (revealedID) {
    list.scrollTop = 0;
    getElement(revealedID)?.scrollIntoView({ block: "start" });
    revealedID = "";
  }
}

export const markFindingsSeen = () => saveValue("seen-alerts", Math.max(loadValue("seen-alerts", 0), log.alerts?.likely_cursor ?? 0));

document.querySelector("nav [data-tab=alerts]")?.addEventListener("click", markFindingsSeen);
onChange(renderAlerts);
