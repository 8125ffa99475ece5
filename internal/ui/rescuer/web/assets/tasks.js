// The rescuer's own tasks: sectors and markers, and the answers to every assignment.

import { requestJSON } from "./api.js";
import { createNode } from "./dom.js";
import { createIncidentPoller } from "./incidents.js";
import { getDirection } from "./location.js";
import { createLocation } from "./people.js";
import { scheduleRender, state } from "./state.js";
import { loadValue, saveValue } from "./storage.js";
import { createAnswerButtons, createTaskHistory, describeTask, isTaskDone, isTaskOpen } from "./task-state.js";
import { createLabel, createMapButton } from "./widgets.js";

const ANSWER_TIMEOUT_MS = 15_000;

/** @type {Task[]} newest first */
let tasks = [];
let hasLoaded = false;

/** @returns {Record<string, string>} the title of each task that this browser has shown, and has not seen end, by its ID */
const loadShownTitles = () => loadValue("shown-tasks", {});

/** @param {Task[]} loaded */
function setTasks(loaded) {
  [tasks, hasLoaded] = [loaded, true];
  const titles = { ...loadShownTitles() };
  for (const task of listMarkerTasks()) {
    if (isTaskOpen(task) && !isTaskDone(task)) titles[task.id] = task.title;
    else delete titles[task.id];
  }
  if (JSON.stringify(titles) !== JSON.stringify(loadShownTitles())) saveValue("shown-tasks", titles);
}

/** Returns the ID and title of each task that has left the list without an end, as after a move to another team or a lost disk. */
export const listVanishedTasks = () => (hasLoaded ? Object.entries(loadShownTitles()).filter(([id]) => !tasks.some((task) => task.id === id)) : []);

/** @param {string} id */
export const dismissVanishedTask = (id) => saveValue("shown-tasks", Object.fromEntries(Object.entries(loadShownTitles()).filter(([other]) => other !== id)));

// A receipt changes no incident, so the time is part of the version while an answer waits for one.
export const taskPoller = createIncidentPoller(
  () => `${state.basePath}/tasks${tasks.some((task) => task.answer_pending) ? `#${Date.now()}` : ""}`, (page) => setTasks(page.tasks));

/** Returns the tasks of markers and sectors. Other assignments have their incident's card. */
export const listMarkerTasks = () => tasks.flatMap((task) => (task.marker ? [{ ...task, marker: task.marker }] : []));
export const listOpenMarkerTasks = () => listMarkerTasks().filter(isTaskOpen).sort((a, b) => Number(isTaskDone(a)) - Number(isTaskDone(b)));

/** @param {Task} task @param {string} answer */
async function sendAnswer({ id }, answer) {
  const updated = await requestJSON(`${state.basePath}/tasks/${encodeURIComponent(id)}`, { method: "POST", body: JSON.stringify({ state: answer }), timeoutMS: ANSWER_TIMEOUT_MS });
  tasks = tasks.map((task) => (task.id === id ? updated : task));
  taskPoller.refresh();
  scheduleRender();
}

/** Returns the answer buttons and the latest answer. @param {Task | undefined} task */
function createProgress(task) {
  return task && [
    createAnswerButtons(task, (answer) => sendAnswer(task, answer)),
    (task.state === "assigned" || task.outdated) && createLabel(describeTask(task)),
    createTaskHistory(task, 1),
    task.answer_pending && createLabel({ style: "waiting", text: "No command post has confirmed this answer yet." }),
  ];
}

/** @param {Incident} incident one that is assigned to this rescuer */
export const createIncidentProgress = ({ id }) => createProgress(tasks.find((task) => task.incident_id === id && !task.marker));

/** @param {Task & {marker: TaskMarker}} task */
export function createTaskDetails(task) {
  const { position, remarks, outline } = task.marker;
  return [
    createNode("h3", {}, `Your task: ${task.title}`),
    task.text && createNode("p.text", {}, `“${task.text}”`),
    createProgress(task),
    remarks && createNode("p.text", {}, remarks),
    createLocation(position, undefined, getDirection(position) && `${outline ? "Its middle: " : ""}${getDirection(position)}`),
  ];
}

export function createTaskCards() {
  return listOpenMarkerTasks().map((task) => createNode("article.card.assignment", { key: `task ${task.id}`, id: `task-${task.id}` }, createTaskDetails(task), createMapButton(task.marker)));
}
