// The maydays and urgent messages that stay on the screen, and the alarms.

import { setAlarms } from "/assets/alarm.js";
import { createNode, getElement, render } from "/assets/dom.js";
import { dismissEndings, getEndingKey, listEndings } from "/assets/endings.js";
import { formatCount, formatPosition, formatStatus, joinParts } from "/assets/format.js";
import { getMarkerAlarmID } from "/assets/hazards.js";
import { INCIDENT_KINDS } from "/assets/map-style.js";
import { onChange, scheduleRender } from "/assets/state.js";
import { describeTask } from "/assets/task-state.js";
import { openIncident } from "./details.js";
import { formatHandling, formatSender, formatTitle } from "./format.js";
import { createIncidentCard } from "./incidents.js";
import { selectIncident } from "./listing.js";
import { isCardVisible, reserveFirstCards } from "./pinned-layout.js";
import { dismissFailure, listFailures } from "./responses.js";
import { countUrgentMessages, swarm } from "./swarm.js";
import { listTasksOf } from "./task-list.js";

// Likely findings sound at most this often.
const FINDING_ALARM_INTERVAL_MS = 30_000;
// One failed poll is no lost command post.
const LOSS_ALARM_DELAY_MS = 5000;
// From this many new maydays on, one button silences them all, and the area leaves more height to the list.
const BURST_COUNT = 5;

/** @type {Record<string, string>} the alarm ID of each group's first incident */
const firstAlarmIDs = {};
/** @type {Set<string>} the alarm IDs of the maydays that the operator has silenced */
let silencedIDs = new Set();
/** @type {Set<string>} the keys of the listed endings whose cards were on the screen */
const seenEndingKeys = new Set();
/** @type {Map<string, number>} when each pinned marker last entered the pinned area, by its ID */
let markerPinTimes = new Map();
let hasSilencedLoss = false;
let findingAlarm = { cursor: 0, raisedAt: -Infinity };

/** Lets every finding after cursor sound, also if a lost disk had higher cursors. @param {number} cursor */
export function rewindFindingAlarm(cursor) {
  // raisedAt keeps a view of the lost disk from raising the cursor again before the next poll.
  if (cursor < findingAlarm.cursor) findingAlarm = { cursor, raisedAt: performance.now() };
}

/** The ID changes with each repeated mayday, and with a marker that is pinned again. @param {Incident} incident */
const getAlarmID = (incident) => (incident.marker ? `${markerPinTimes.get(incident.id)} ${getMarkerAlarmID(incident)}` : incident.message_ids?.at(-1) ?? incident.id);

/** @param {Incident} incident */
function createHandledCard(incident) {
  return createNode("article.entry", { key: incident.id, style: { "--entry-color": INCIDENT_KINDS.mayday.color } },
    createNode("button.link", { click: () => openIncident(incident) }, formatTitle(incident)),
    createNode("p.muted.single-line", {}, joinParts(...listTasksOf(incident).map((task) => describeTask(task).text), formatHandling(incident), incident.text)));
}

/** @param {import("./responses.js").Failure} failure */
function createFailureCard(failure) {
  return createNode("article.entry", { key: failure.key, style: { "--entry-color": "var(--warning)" } },
    createNode("div.row", {},
      createNode("button.link.grow", { click: () => selectIncident(failure.incidentID) }, failure.title),
      createNode("button.small.guarded", { click: () => dismissFailure(failure) }, "Dismiss")),
    createNode("p.state.problem", {}, failure.error));
}

/** @param {Incident} incident */
function createEndingCard(incident) {
  return createNode("article.entry", { key: incident.id, "data-ending": getEndingKey(incident), style: { "--entry-color": "var(--warning)" } },
    createNode("button.link", { click: () => openIncident(incident) }, `${incident.state === "cancelled" ? "Cancelled" : "Withdrawn"}: ${incident.kind === "mayday" ? formatSender(incident) : formatTitle(incident)}`),
    incident.kind === "survivor" && createNode("p.muted", {}, joinParts(formatSender(incident), incident.name, incident.position && formatPosition(incident.position))),
    incident.assignee && createNode("p", {}, `It was ${formatStatus({ ...incident, status: "assigned" }).replace("A", "a")}.`));
}

function recordSeenEndings() {
  for (const card of document.querySelectorAll("[data-ending]")) if (isCardVisible(card)) seenEndingKeys.add(card.getAttribute("data-ending") ?? "");
}

/** The others then move into view. @param {Incident[]} endings */
function dismissSeenEndings(endings) {
  recordSeenEndings();
  dismissEndings(endings.filter((incident) => seenEndingKeys.has(getEndingKey(incident))));
  seenEndingKeys.clear();
  getElement("endings").scrollTop = 0;
  getElement("endings").scrollIntoView({ block: "nearest" });
}

/** Each group scrolls by itself, so that none can push another out of sight. @param {string} id @param {string} title @param {Children[]} cards @param {Children} button */
function createGroup(id, title, cards, button = null) {
  return cards.length && createNode("div.group", { key: id }, createNode("div.row", {}, createNode("h2.grow", {}, title), button), createNode("div.entries", { id }, cards));
}

/** The maydays stay unacknowledged, and the next one sounds again. @param {Incident[]} maydays */
function createSilenceButton(maydays) {
  const silence = () => {
    silencedIDs = new Set(maydays.map(getAlarmID));
    scheduleRender();
  };
  return maydays.length >= BURST_COUNT && maydays.some((incident) => !silencedIDs.has(getAlarmID(incident))) && createNode("button.small", { click: silence }, "Silence the siren");
}

/** Returns the alarm of a console that gets no more maydays. It repeats until a click or a key press. @returns {import("/assets/alarm.js").Alarm[]} */
function listLossAlarms() {
  const isLost = Boolean(swarm.view && swarm.error) && Date.now() - swarm.receivedAt > LOSS_ALARM_DELAY_MS;
  if (isLost && !hasSilencedLoss) return [{ id: `loss ${swarm.receivedAt}`, title: "No update from the command post", isEmergency: true }];
  hasSilencedLoss &&= isLost;
  return swarm.heardAt && swarm.receivedAt - swarm.heardAt > LOSS_ALARM_DELAY_MS ? [{ id: `no drone ${swarm.heardAt}`, title: "The command post hears no drone" }] : [];
}

function silenceLoss() {
  hasSilencedLoss = Date.now() - swarm.receivedAt > LOSS_ALARM_DELAY_MS;
  scheduleRender();
}

function renderPinned() {
  const { pinned = [], omitted_message_count: omittedCount = 0, likely_cursor: likelyCursor = 0, likely_count: likelyCount = 0 } = swarm.view ?? {};
  markerPinTimes = new Map(pinned.filter(({ marker }) => marker).map(({ id }) => [id, markerPinTimes.get(id) ?? performance.now()]));
  const [unacknowledged, handled] = [pinned.filter(({ status }) => status === "new"), pinned.filter(({ status }) => status !== "new")];
  const [maydays, messages] = [true, false].map((isMayday) => unacknowledged.filter(({ kind }) => (kind === "mayday") === isMayday));
  const endings = [...listEndings("mayday"), ...listEndings("survivor")];
  getElement("pinned").classList.toggle("burst", pinned.length >= BURST_COUNT);
  render(getElement("pinned"),
    createGroup("new-maydays", formatCount(maydays.length, "new mayday"), maydays.map(createIncidentCard), createSilenceButton(maydays)),
    createGroup("new-messages", formatCount(countUrgentMessages(), "urgent message"), [
      ...messages.map(createIncidentCard), ...(omittedCount ? [createNode("p.muted", {}, `${omittedCount} earlier ones follow as you acknowledge these.`)] : []),
    ]),
    createGroup("failed-actions", formatCount(listFailures().length, "failed action"), listFailures().map(createFailureCard)),
    createGroup("endings", `${endings.length} ended by the sender`, endings.map(createEndingCard), createNode("button.small.guarded", { click: () => dismissSeenEndings(endings) }, "OK")),
    createGroup("handled-maydays", `${formatCount(handled.length, "mayday")} in progress`, handled.map(createHandledCard)));
  reserveFirstCards();
  for (const [id, [first]] of Object.entries({ "new-maydays": maydays, "new-messages": messages })) {
    if (first && getAlarmID(first) !== firstAlarmIDs[id]) getElement(id).scrollTop = getElement("pinned").scrollTop = 0;
    firstAlarmIDs[id] = first && getAlarmID(first);
  }
  recordSeenEndings();
  if (likelyCursor > findingAlarm.cursor && performance.now() - findingAlarm.raisedAt > FINDING_ALARM_INTERVAL_MS) findingAlarm = { cursor: likelyCursor, raisedAt: performance.now() };
  setAlarms([
    ...unacknowledged.filter((incident) => !silencedIDs.has(getAlarmID(incident)))
      .map((incident) => ({ id: getAlarmID(incident), title: formatTitle(incident), text: incident.text, isEmergency: incident.kind === "mayday" })),
    ...listLossAlarms(),
    ...endings.filter(({ assignee }) => assignee).map((incident) => ({ id: `${incident.id} end`, title: `Ended by its sender: ${formatTitle(incident)}` })),
    ...(likelyCursor ? [{ id: `findings ${findingAlarm.cursor}`, title: formatCount(likelyCount, "likely survivor finding") }] : []),
  ]);
}

for (const type of ["click", "keydown"]) addEventListener(type, silenceLoss);
getElement("pinned").addEventListener("scroll", recordSeenEndings, { capture: true });
onChange(renderPinned);
