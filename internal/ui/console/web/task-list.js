// The command post's tasks and the searched share of each sector.

import { requestJSON } from "/assets/api.js";
import { getTitle } from "/assets/contacts.js";
import { joinParts } from "/assets/format.js";
import { createIncidentPoller, requestInTurn } from "/assets/incidents.js";
import { memoize, state } from "/assets/state.js";
import { describeTask, isTaskOpen } from "/assets/task-state.js";
import { refreshIncidents } from "./listing.js";

export const work = {
  /** @type {Task[] | null} newest first; null until they have loaded */
  tasks: null,
  /** @type {Record<string, Share | undefined>} by the sector's ID */
  shares: {},
  /** @type {Record<string, string[] | undefined>} the IDs of the tasks that were done before a sector was split, by the ID of each of its cells */
  inherited: {},
};

export const taskPoller = createIncidentPoller(() => "/v1/console/tasks", (loaded) => void Object.assign(work, loaded), requestInTurn);

const groupTasks = memoize(() => [work.tasks], () => {
  /** @type {Map<string, Task[]>} */
  const groups = new Map();
  for (const task of work.tasks ?? []) groups.get(task.incident_id)?.push(task) ?? groups.set(task.incident_id, [task]);
  const byID = new Map(work.tasks?.map((task) => [task.id, task]));
  return { groups, byID };
});

/** @param {{id: string}} incident */
export const listTasksOf = ({ id }) => groupTasks().groups.get(id) ?? [];
/** Returns the tasks that still say something about the incident: the open and the done ones, also of the sector that it is a cell of. @param {{id: string}} incident */
export const listCountedTasks = (incident) => [
  ...listTasksOf(incident).filter((task) => isTaskOpen(task) || task.state === "done"),
  ...(work.inherited[incident.id] ?? []).flatMap((id) => groupTasks().byID.get(id) ?? []),
];
/** A team's address is also its name. The roster lacks a revoked rescuer. @param {Task} task */
export const formatAssignee = ({ assignee, assignee_address: address }) => (getTitle(address) === address ? assignee : getTitle(address));
/** @param {Task} task */
export const formatProgress = (task) => `${formatAssignee(task)}: ${describeTask(task).text.toLowerCase()}`;

/** Rounds down, so that 100% leaves no cell unsearched. @param {{id: string}} sector */
export function formatShare({ id }, isShort = false) {
  const share = work.shares[id];
  if (!share?.area_m2) return isShort ? "" : "searched share unknown";
  const [searched, good] = [share.searched_m2, share.searched_m2 - share.weak_m2].map((squareMetres) => Math.floor((100 * squareMetres) / share.area_m2));
  return isShort ? `${searched}%` : joinParts(`${searched}% searched by scans`, good < searched && `${good}% seen well`);
}

/**
 * Sends a change of a task or a sector in the operator's name. The command post ignores a repeat.
 * @param {string} path @param {object} fields
 */
export const postChange = (path, fields) => requestChange(path, { method: "POST", body: JSON.stringify({ ...fields, operator: state.operator }) });

/** @param {string} path @param {import("/assets/api.js").RequestOptions} options */
export function requestChange(path, options) {
  return requestJSON(`/v1/console/${path}`, options).finally(() => {
    taskPoller.refresh();
    refreshIncidents();
  });
}
