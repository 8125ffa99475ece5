// The maydays and urgent messages that stay on the screen, and the alarms.

import { setAlarms } from "/assets/alarm.js";
import { createNode, getElement, render } from "/assets/dom.js";
import { formatCount, joinParts } from "/assets/format.js";
import { onChange } from "/assets/state.js";
import { openIncident } from "./details.js";
import { formatHandling, formatTitle } from "./format.js";
import { createIncidentCard } from "./incidents.js";
import { selectIncident } from "./listing.js";
import { dismissFailure, listFailures } from "./responses.js";
import { INCIDENT_KINDS } from "./style.js";
import { countUrgentMessages, swarm } from "./swarm.js";

// Likely findings sound at most this often.
const FINDING_ALARM_INTERVAL_MS = 30_000;

/** @type {Record<string, string>} the alarm ID of each group's first incident */
const firstAlarmIDs = {};
let findingAlarm = { cursor: 0, raisedAt: -Infinity };

/** Lets every finding after cursor sound, also if a lost disk had higher cursors. @param {number} cursor */
export function rewindFindingAlarm(cursor) {
  // raisedAt keeps a view of the lost disk from raising the cursor again before the next poll.
  if (cursor < findingAlarm.cursor) findingAlarm = { cursor, raisedAt: performance.now() };
}

/** The ID changes with each repeated mayday. @param {Incident} incident */
const getAlarmID = (incident) => incident.message_ids?.at(-1) ?? incident.id;

/** @param {Incident} incident */
function createHandledCard(incident) {
  return createNode("article.entry", { key: incident.id, style: { "--entry-color": INCIDENT_KINDS.mayday.color } },
    createNode("button.link", { click: () => openIncident(incident) }, formatTitle(incident)),
    createNode("p.muted.single-line", {}, joinParts(formatHandling(incident), incident.text)));
}

/** @param {import("./responses.js").Failure} failure */
function createFailureCard(failure) {
  return createNode("article.entry", { key: failure.key, style: { "--entry-color": "var(--warning)" } },
    createNode("div.row", {},
      createNode("button.link.grow", { click: () => selectIncident(failure.incidentID) }, failure.title),
      createNode("button.small.guarded", { click: () => dismissFailure(failure) }, "Dismiss")),
    createNode("p.state.problem", {}, failure.error));
}

/** Each group scrolls by itself, so that none can push another out of sight. @param {string} id @param {string} title @param {Children[]} cards */
function createGroup(id, title, cards) {
  return cards.length && createNode("div.group", { key: id }, createNode("h2", {}, title), createNode("div.entries", { id }, cards));
}

function renderPinned() {
  const { pinned = [], omitted_message_count: omittedCount = 0, likely_cursor: likelyCursor = 0, likely_count: likelyCount = 0 } = swarm.view ?? {};
  const [unacknowledged, handled] = [pinned.filter(({ status }) => status === "new"), pinned.filter(({ status }) => status !== "new")];
  const [maydays, messages] = ["mayday", "message"].map((selected) => unacknowledged.filter(({ kind }) => kind === selected));
  render(getElement("pinned"),
    createGroup("new-maydays", formatCount(maydays.length, "new mayday"), maydays.map(createIncidentCard)),
    createGroup("new-messages", formatCount(countUrgentMessages(), "urgent message"), [
      ...messages.map(createIncidentCard), ...(omittedCount ? [createNode("p.muted", {}, `${omittedCount} earlier ones follow as you acknowledge these.`)] : []),
    ]),
    createGroup("failed-actions", formatCount(listFailures().length, "failed action"), listFailures().map(createFailureCard)),
    createGroup("handled-maydays", `${formatCount(handled.length, "mayday")} in progress`, handled.map(createHandledCard)));
  for (const [id, [first]] of Object.entries({ "new-maydays": maydays, "new-messages": messages })) {
    if (first && getAlarmID(first) !== firstAlarmIDs[id]) getElement(id).scrollTop = 0;
    firstAlarmIDs[id] = first && getAlarmID(first);
  }
  if (likelyCursor > findingAlarm.cursor && performance.now() - findingAlarm.raisedAt > FINDING_ALARM_INTERVAL_MS) findingAlarm = { cursor: likelyCursor, raisedAt: performance.now() };
  setAlarms([
    ...unacknowledged.map((incident) => ({ id: getAlarmID(incident), title: formatTitle(incident), text: incident.text, isEmergency: incident.kind === "mayday" })),
    ...(likelyCursor ? [{ id: `findings ${findingAlarm.cursor}`, title: formatCount(likelyCount, "likely survivor finding") }] : []),
  ]);
}

onChange(renderPinned);
