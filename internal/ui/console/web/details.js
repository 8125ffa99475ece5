// One incident in full, and the commander's actions on it.

import { openConversation } from "/assets/chat.js";
import { TEAM_PREFIX, foldText, getTitle, searchAddresses } from "/assets/contacts.js";
import { askConfirmation } from "/assets/dialog.js";
import { createNode, getElement, render } from "/assets/dom.js";
import { describePhones, describeProgress, formatAuthor, formatCount, formatMissing, formatName, formatProbability, formatStatus, formatTime, isPosition, joinParts } from "/assets/format.js";
import { createHazardActions } from "/assets/hazards.js";
import { createLocation, createSenderLocation, createSightingPeople } from "/assets/people.js";
import { onChange, scheduleRender, state } from "/assets/state.js";
import { createActionButton, createLabel, createMarkerFields, createWarnings, runAction } from "/assets/widgets.js";
import { countUnseenCrops } from "./crops.js";
import { formatHandling, formatPositionAge, formatTitle } from "./format.js";
import { selectIncident, selection } from "./listing.js";
import { map } from "./map.js";
import { sendResponse } from "./responses.js";
import { loadSessionValue, saveSessionValue } from "./session.js";
import { createSectorActions, createSectorShare, createTasks } from "./task-details.js";
import { postChange } from "./task-list.js";

const MAX_ASSIGNEE_CHOICES = 6;
// A longer answer is repeated below its field, so that the operator sees all that is sent.
const VISIBLE_ANSWER_LENGTH = 45;

/** @typedef {{answer: string, assignee: string}} Draft */
/** @typedef {import("./responses.js").Response} Response */

/** @type {Record<string, Draft | undefined>} what was typed for each incident */
const drafts = loadSessionValue("drafts", {});
/** @type {Map<string, {isSent?: boolean}>} the state of each incident's typed answer, until it is edited */
const answerStates = new Map();
/** @param {Incident} incident */
const getDraft = ({ id }) => drafts[id] ?? { answer: "", assignee: "" };

/** @param {Incident} incident @param {Draft} [draft] */
function saveDraft({ id }, draft) {
  drafts[id] = draft;
  saveSessionValue("drafts", drafts);
  scheduleRender();
}

/** @param {Incident} incident */
export function openIncident(incident) {
  selectIncident(incident.id, incident);
  if (incident.kind === "sector") map.focusOutline(incident.marker?.outline);
  else if (incident.at) map.focus(incident.at);
  map.reveal();
}

/** @param {Incident} incident */
export function createIncidentLocation(incident) {
  return [createSenderLocation(incident.sender_position), createLocation(incident.position, incident.position_source, "", formatPositionAge(incident))];
}

/** @param {Sighting} sighting */
function createSighting(sighting) {
  const withdrawal = sighting.withdrawn_at && `withdrawn at ${formatTime(sighting.withdrawn_at)}`;
  return createNode(`div.sighting.${withdrawal ? "withdrawn" : ""}`, {},
    createNode("p", {}, joinParts(sighting.image_name, formatName(sighting), sighting.captured_at ? `taken ${formatTime(sighting.captured_at)}` : formatTime(sighting.sent_at), withdrawal)),
    createSightingPeople(sighting),
    !sighting.people.some(({ position }) => isPosition(position)) && createLocation(sighting.position, sighting.position_source),
    createWarnings(sighting.warnings));
}

/** @param {Incident} incident @param {IncidentAction} action */
function createAction(incident, action) {
  const sent = state.outbox.find(({ id }) => id === action.message_id);
  const addresses = [...new Set([incident.address, action.assignee_address ?? ""])].filter((address) => address.includes("@") && !address.startsWith(TEAM_PREFIX));
  const phones = addresses.map((address) => ({ address, callsign: address.split("@")[0] }));
  return createNode("div.response", { key: action.message_id },
    createNode("p", {}, joinParts(formatStatus(action), formatAuthor(action), formatTime(action.sent_at))),
    action.text && createNode("p.text", {}, `“${action.text}”`),
    sent && [[describeProgress(sent), ...describePhones(sent, phones)].map((label) => createLabel(label)), createNode("p.muted", {}, formatMissing(sent))]);
}

/** A crop may never arrive, so the operator can close a finding without it. @param {Incident} incident */
async function confirmClosure(incident) {
  const unseenCount = countUnseenCrops(incident);
  return unseenCount === 0 || askConfirmation(`You have not seen ${formatCount(unseenCount, "picture")} of this finding. ${formatProbability(incident)}. Close it anyway?`);
}

/** The typed answer goes with whichever action is taken. @param {Incident} incident @param {Response} response */
async function sendWithAnswer(incident, response) {
  if (response.status === "closed" && incident.status !== "closed" && !await confirmClosure(incident)) return;
  const [sent, answerState] = [getDraft(incident), answerStates.get(incident.id) ?? {}];
  answerStates.set(incident.id, answerState);
  if (incident.marker) await postChange("tasks", { incident: incident.id, assignee: response.assignee, text: sent.answer.trim() });
  else await sendResponse(incident, { ...response, text: sent.answer.trim() }, answerState);
  const { answer, assignee } = getDraft(incident);
  const rest = { answer: answer === sent.answer ? "" : answer, assignee: response.assignee && assignee === sent.assignee ? "" : assignee };
  saveDraft(incident, rest.answer || rest.assignee ? rest : undefined);
}

/** @param {Incident} incident */
function listAssignees(incident) {
  const query = getDraft(incident).assignee.trim();
  return query ? searchAddresses(query).filter((address) => address !== "all").slice(0, MAX_ASSIGNEE_CHOICES) : [];
}

/** A post that has missed a move still counts the former member, so the operator sees who would get a private text. @param {string} address of a team */
function createMemberList(address) {
  const members = state.contacts.filter(({ team, phone }) => !phone && TEAM_PREFIX + team === address);
  return createNode("p.muted", { key: address }, `${getTitle(address)} would get the whole text: ${members.map(formatName).join(", ")}`);
}

/** @param {Incident} incident @param {keyof Draft} name @param {string} label @param {() => unknown} submitField is called by Enter */
function createField(incident, name, label, submitField) {
  const submit = (/** @type {Event} */ event) => {
    event.preventDefault();
    if (getDraft(incident)[name].trim()) submitField();
  };
  const input = (/** @type {{target: HTMLInputElement}} */ { target }) => {
    if (name === "answer") answerStates.delete(incident.id);
    saveDraft(incident, { ...getDraft(incident), [name]: target.value });
  };
  return createNode("form", { submit }, createNode("input", {
    value: getDraft(incident)[name], placeholder: label, "aria-label": label, autocomplete: "off", dir: "auto", enterkeyhint: "send",
    input,
  }));
}

/** @param {Incident} incident */
function createActions(incident) {
  const getKey = (/** @type {Response} */ response) => `${incident.id} ${incident.message_ids?.at(-1)} ${JSON.stringify(response)}`;
  const runResponse = (/** @type {Response} */ response) => runAction(getKey(response), () => sendWithAnswer(incident, response));
  /** @param {string} label @param {Response} response */
  const createButton = (label, response) => createActionButton(label, () => sendWithAnswer(incident, response), { key: getKey(response), style: response.assignee ? "" : "guarded" });
  const isClosed = incident.status === "closed";
  const answer = { status: isClosed ? "closed" : "acknowledged" };
  const assignUnambiguous = () => {
    const [address, ...others] = listAssignees(incident);
    if (address && (others.length === 0 || foldText(getTitle(address)) === foldText(getDraft(incident).assignee))) runResponse({ status: "assigned", assignee: address });
  };
  const assignment = [
    createField(incident, "assignee", "Assign to a rescuer or team", assignUnambiguous),
    getDraft(incident).assignee.trim() && createLabel({ style: "waiting", text: listAssignees(incident).length ? "Not assigned until you choose a name:" : "No rescuer or team has that name." }),
    createNode("div.row.wrap", {},
      listAssignees(incident).map((address) => createButton(`Assign ${getTitle(address)}`, { status: "assigned", assignee: address })),
      incident.assignee && !isClosed && createButton("Release the assignee", { status: "acknowledged", assignee: "" })),
    listAssignees(incident).filter((address) => address.startsWith(TEAM_PREFIX)).map(createMemberList),
  ];
  if (incident.marker) {
    return incident.state === "active" && [
      createField(incident, "answer", "Instruction for the assignee", assignUnambiguous), assignment, incident.kind === "sector" ? createSectorActions(incident) : createHazardActions(incident),
    ];
  }
  return [
    incident.kind === "survivor" && createNode("div.row.wrap", {},
      (incident.verdict !== "person" || isClosed) && createButton("Person", { status: "acknowledged", verdict: "person" }),
      incident.verdict !== "not_person" && createButton("Not a person", { status: "closed", verdict: "not_person" })),
    createField(incident, "answer", "Answer to the sender", () => runResponse(answer)),
    getDraft(incident).answer.length > VISIBLE_ANSWER_LENGTH && createNode("p.muted.text", {}, getDraft(incident).answer),
    createNode("div.row.wrap", {},
      incident.status === "new" || getDraft(incident).answer.trim()
        ? createButton(incident.status === "new" ? "Acknowledge" : "Send answer", answer) : createNode("button", { disabled: true }, "Send answer"),
      isClosed ? createButton("Reopen", { status: "acknowledged" }) : createButton("Close incident", { status: "closed" }),
      createNode("button", { click: () => openConversation(incident.address) }, "Message")),
    assignment,
  ];
}

function renderDetails() {
  const { incident } = selection;
  getElement("details").hidden = !incident;
  render(getElement("details"), incident && createNode("article.card", { key: incident.id },
    createNode("div.row", {},
      createNode("h3.grow", {}, formatTitle(incident)),
      createNode("button.small", { "aria-label": "Hide the details", click: () => selectIncident("") }, "✕")),
    incident.text && createNode("p.text", {}, incident.text),
    createMarkerFields(incident),
    incident.kind === "sector" && incident.state === "active" && createSectorShare(incident),
    incident.kind === "survivor" && createNode("p", {}, formatProbability(incident)),
    createIncidentLocation(incident),
    createNode("p.muted", {}, joinParts(incident.marker && `By ${formatAuthor({ ...incident, operator: incident.marker.operator })}`, formatHandling(incident))),
    createTasks(incident),
    createActions(incident),
    incident.actions?.map((action) => createAction(incident, action)),
    incident.sightings?.map(createSighting)));
}

onChange(renderDetails);
