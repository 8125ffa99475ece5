// The operator's responses to incidents, and their failures. Those to one incident are sent one after the other.

import { Problem, createKey, formatQuery, getErrorText, isRefusal, requestJSON } from "/assets/api.js";
import { scheduleRender, state } from "/assets/state.js";
import { formatTitle } from "./format.js";
import { refreshIncidents, selectIncident, selection } from "./listing.js";
import { loadSessionValue, saveSessionValue } from "./session.js";

/** @typedef {{status: string, assignee?: string, verdict?: string, text?: string}} Response */
/** @typedef {{intent: string, actionID: string, key: string, body: string}} SavedRequest */
/** @typedef {{key: string, incidentID: string, title: string, error: string}} Failure */

const MAX_ACKNOWLEDGEMENT_ATTEMPTS = 3;
const INTERRUPTED_TEXT = "The page was reloaded before the command post answered. Check the incident.";

/** @type {Map<string, Promise<unknown>>} the end of the latest response to each incident */
const lastResponses = new Map();
/** @type {Map<string, string>} the ID of each action of this page, by its incident's ID and the ID of the action that it directly followed */
const ownSuccessors = new Map();
/** @type {Record<string, SavedRequest | undefined>} the request of each incident whose outcome is unknown */
const unansweredRequests = loadSessionValue("unanswered", {});
/** @type {Failure[]} includes the responses in progress, which have failed if the page is reloaded */
let failures = loadSessionValue("failures", []);
/** @type {Set<Failure>} */
const inProgress = new Set();

/** @param {Incident} incident */
export const getActionID = (incident) => incident.actions?.at(-1)?.message_id ?? "";
/** @param {string} id @returns {Promise<Incident>} */
export const requestIncident = (id) => requestJSON(`/v1/console/incident?${formatQuery({ id })}`);
export const listFailures = () => failures.filter((failure) => !inProgress.has(failure));

/** @param {Failure[]} values */
function setFailures(values) {
  failures = values;
  saveSessionValue("failures", failures);
  scheduleRender();
}

/** @param {Failure} failure */
export const dismissFailure = (failure) => setFailures(failures.filter((other) => other !== failure));

/** Returns the latest action that the operator knows of: the one that incident shows, or this page's own after it. @param {Incident} incident */
export function getKnownActionID(incident) {
  let actionID = getActionID(incident);
  for (let next; (next = ownSuccessors.get(`${incident.id} ${actionID}`));) actionID = next;
  return actionID;
}

/** @param {string} incidentID @param {SavedRequest} [request] */
function saveRequest(incidentID, request) {
  unansweredRequests[incidentID] = request;
  saveSessionValue("unanswered", unansweredRequests);
}

/**
 * Posts a response that the command post refuses unless actionID is the incident's latest action. A repeat of an
 * unanswered request is that same request, also if it has a text that the page has meanwhile shown as sent.
 * If later actions have followed that request, the repeat is then a new action without the text.
 * @param {Incident} incident @param {Response} response @param {string} actionID
 * @returns {Promise<Incident>}
 */
async function postResponse(incident, response, actionID) {
  const fields = { incident: incident.id, latest_message_id: incident.message_ids?.at(-1), ...response };
  const [intent, previous] = [JSON.stringify(fields), unansweredRequests[incident.id]];
  const isRepeat = previous?.intent === intent && (response.text || previous.actionID === actionID);
  const request = previous && isRepeat ? previous : { intent, actionID, key: createKey(), body: JSON.stringify({ ...fields, latest_action_id: actionID, operator: state.operator || undefined }) };
  saveRequest(incident.id, request);
  /** @type {Incident} */
  const updated = await requestJSON("/v1/console/responses", { method: "POST", headers: { "Idempotency-Key": request.key }, body: request.body }).catch((error) => {
    if (isRefusal(error) && error.status < 500) saveRequest(incident.id);
    throw error;
  });
  saveRequest(incident.id);
  const isLatest = (updated.actions?.at(-2)?.message_id ?? "") === request.actionID && getActionID(updated) !== request.actionID;
  if (isLatest) ownSuccessors.set(`${incident.id} ${request.actionID}`, getActionID(updated));
  const isOnlyAnswer = response.assignee === undefined && response.verdict === undefined && (response.status === "closed") === (updated.status === "closed");
  return isRepeat && !isLatest && !isOnlyAnswer ? postResponse(incident, { ...response, text: undefined }, actionID) : updated;
}

/** An acknowledgement may follow actions that the page has not shown, since it undoes none but a closure. @param {Incident} incident @param {Response} response */
async function postAcknowledgement(incident, response) {
  for (let attempt = 1; ; attempt++) {
    const current = await requestIncident(incident.id);
    if (current.status === "closed") throw new Error("it has been closed; check it, and reopen it if needed");
    try {
      return await postResponse(incident, response, getActionID(current));
    } catch (error) {
      if (!(error instanceof Problem && error.code === "incident_changed") || attempt === MAX_ACKNOWLEDGEMENT_ATTEMPTS) throw error;
    }
  }
}

/** @param {Response} response */
function formatAction({ status, assignee, verdict, text }) {
  if (assignee !== undefined) return assignee ? "Assignment" : "Release of the assignee";
  if (verdict !== undefined) return "Verdict";
  return status === "closed" ? "Closure" : text ? "Answer" : "Acknowledgement";
}

/**
 * Sends a response, and returns the updated incident. It fails if the incident has a message that the page has not
 * shown. Unless it is only an acknowledgement, it also fails after another operator's action. A failure stays
 * listed until it is dismissed or the action is repeated.
 * @param {Incident} incident
 * @param {Response} response
 * @param {{isSent?: boolean}} answer is shared by the responses that carry one typed text, so that only the first to succeed sends it
 * @returns {Promise<Incident>}
 */
export async function sendResponse(incident, response, answer = {}) {
  const action = formatAction(response);
  const failure = { key: `${incident.id} ${action}`, incidentID: incident.id, title: `${action} failed: ${formatTitle(incident)}`, error: INTERRUPTED_TEXT };
  inProgress.add(failure);
  setFailures([...failures.filter((other) => other.key !== failure.key || inProgress.has(other)), failure]);
  const isAcknowledgement = response.status === "acknowledged" && response.assignee === undefined && response.verdict === undefined && incident.status !== "closed";
  const result = Promise.resolve(lastResponses.get(incident.id)).then(async () => {
    const remainder = { ...response, text: answer.isSent ? undefined : response.text };
    const updated = await (isAcknowledgement ? postAcknowledgement(incident, remainder) : postResponse(incident, remainder, getKnownActionID(incident)));
    answer.isSent = true;
    return updated;
  });
  const ended = result.catch(() => {});
  lastResponses.set(incident.id, ended);
  ended.then(() => lastResponses.get(incident.id) === ended && lastResponses.delete(incident.id));
  try {
    const updated = await result;
    dismissFailure(failure);
    if (selection.id === incident.id) selectIncident(updated.id, updated);
    return updated;
  } catch (error) {
    failure.error = getErrorText(error) + (unansweredRequests[incident.id] ? ". The command post may have it nonetheless, so check the incident." : "");
    throw error;
  } finally {
    inProgress.delete(failure);
    setFailures(failures);
    refreshIncidents();
  }
}
