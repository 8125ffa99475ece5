// The page's copy of the handheld's incident log, which knows what is open however many messages have followed.

import { MAYDAY_POOL, formatQuery, requestJSON } from "./api.js";
import { TEAM_PREFIX } from "./contacts.js";
import { Poller, state } from "./state.js";
import { loadValue } from "./storage.js";

// Keeps the URL of a look-up below 4 KB.
const MAX_LOOKUP_COUNT = 80;
// A request that hangs delays an alarm, or the next mayday in the queue, by at most these times.
const [POLL_TIMEOUT_MS, RELOAD_TIMEOUT_MS] = [15_000, 4000];

export const log = {
  /** @type {Alerts | null} */
  alerts: null,
  /** The change count of the latest alerts, or in the console that of the latest view. */
  changeCount: -1,
  /** @type {Incident[]} those of the messages that findIncident was asked for */
  lookedUp: [],
};

/** @type {Set<string>} most recently requested last */
const lookupIDs = new Set();
/** @type {Poller[]} */
const dependentPollers = [];

/** @param {Incident} incident */
export const getEndState = ({ state: incidentState, briefing }) => (incidentState === "active" ? briefing?.end_state : incidentState);
/** @param {Incident} incident */
export const isOpen = (incident) => incident.state === "active" && incident.status !== "closed";
/** @param {{assignee_address?: string}} handling */
export const isOwnAssignee = ({ assignee_address: address }) => address === state.status.address || address === TEAM_PREFIX + state.status.team;
/** @param {Incident} incident */
export const isOwnAssignment = (incident) => isOpen(incident) && !getEndState(incident) && isOwnAssignee(incident);

/** @param {number} changeCount */
export function setChangeCount(changeCount) {
  if (changeCount !== log.changeCount) dependentPollers.forEach((poller) => poller.wake());
  log.changeCount = changeCount;
}

/**
 * Returns a poller that requests getPath again only after a refresh, or when the path or the incident log has changed.
 * @param {() => string | false | null | 0} getPath
 * @param {(result: any) => unknown} apply
 * @param {(path: string) => Promise<any>} request
 */
export function createIncidentPoller(getPath, apply, request = requestJSON) {
  let appliedVersion = "";
  const load = async (/** @type {number} */ generation) => {
    const path = getPath();
    const version = `${generation} ${log.changeCount} ${path}`;
    return path && version !== appliedVersion && { version, result: await request(path) };
  };
  const poller = new Poller(load, (loaded) => {
    if (!loaded) return;
    appliedVersion = loaded.version;
    apply(loaded.result);
  });
  dependentPollers.push(poller);
  return poller;
}

/** @type {Promise<unknown>} settles when the latest call of requestInTurn has */
let latestTurn = Promise.resolve();

/** Sends one request at a time, so that the layers of a map together take one of the connections that an alarm needs. @param {string} path */
export function requestInTurn(path) {
  const result = latestTurn.then(() => requestJSON(path, { timeoutMS: POLL_TIMEOUT_MS }));
  latestTurn = result.catch(() => {});
  return result;
}

/** @param {import("./api.js").RequestOptions} options */
const requestAlerts = (options) => requestJSON(`${state.basePath}/alerts?after=${loadValue("answer-cursor", 0)}`, options);

/** @param {Alerts} alerts */
function setAlerts(alerts) {
  const previous = alerts.partial && log.alerts;
  const mergeIncidents = (/** @type {Incident[]} */ current, /** @type {Incident[]} */ earlier) => [...current, ...earlier.filter(({ id }) => !current.some((other) => other.id === id))];
  log.alerts = previous ? { ...previous, faults: alerts.faults, maydays: mergeIncidents(alerts.maydays, previous.maydays), answered: mergeIncidents(alerts.answered, previous.answered) } : alerts;
  setChangeCount(alerts.change_count);
}

export const alertPoller = new Poller(() => requestAlerts({ timeoutMS: POLL_TIMEOUT_MS }), setAlerts);

/** Resolves once log.alerts has every message that the handheld has accepted, or the request has failed. The next mayday waits for it. */
export async function reloadAlerts() {
  alertPoller.refresh();
  await requestAlerts({ ...MAYDAY_POOL, timeoutMS: RELOAD_TIMEOUT_MS }).then(setAlerts, () => {}); // the status poller reports a lost connection
}

/** Returns the message IDs of this person's maydays that are not cancelled. @param {Alerts | null} alerts */
export function listOwnMaydayIDs(alerts) {
  return (alerts?.maydays ?? []).filter((incident) => incident.address === state.status.address && incident.state === "active").flatMap((incident) => [incident.id, ...incident.message_ids ?? []]);
}

export const lookupPoller = createIncidentPoller(
  () => lookupIDs.size && `${state.basePath}/incidents?${formatQuery({ message_id: [...lookupIDs].sort().join() })}`,
  ({ incidents }) => (log.lookedUp = incidents));

/** Returns the incident of a message, or undefined until it has loaded. @param {string} messageID */
export function findIncident(messageID) {
  lookupIDs.delete(messageID);
  lookupIDs.add(messageID);
  if (lookupIDs.size > MAX_LOOKUP_COUNT) lookupIDs.delete([...lookupIDs][0]);
  return [...(log.alerts?.answered ?? []), ...log.lookedUp].find(({ message_ids }) => message_ids?.includes(messageID));
}
