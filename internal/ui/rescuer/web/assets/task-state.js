// The state of a task, as both pages show it.

import { createNode } from "./dom.js";
import { formatAuthor, formatTime, joinParts } from "./format.js";
import { createLabel, getActionState, runAction } from "./widgets.js";

/** @type {Record<string, Label>} */
const TASK_STATES = {
  assigned: { style: "waiting", text: "Not yet accepted" },
  accepted: { style: "stored", text: "Accepted" },
  on_scene: { style: "stored", text: "On scene" },
  done: { style: "done", text: "Done" },
};
const ANSWERS = ["accepted", "on_scene", "done"];

/** @param {Task} task */
export const isTaskOpen = ({ released, marker }) => !released && !marker?.deleted;
/** @param {Task} task */
export const isTaskDone = ({ state, outdated }) => state === "done" && !outdated;
/** Returns the step that gives the task its state. @param {Task} task */
export const getDecidingStep = ({ steps }) => steps.filter((step) => step.state !== "released").slice(-1)[0];

/** @param {Task} task @returns {Label} */
export function describeTask(task) {
  const { style, text } = TASK_STATES[task.state];
  if (task.outdated) return { style: "waiting", text: "Done before the latest change" };
  if (isTaskOpen(task)) return { style, text };
  return task.state === "done" ? { style, text } : { style: "problem", text: task.released ? "Released, not done" : "Its marker is deleted" };
}

/** Returns one line for each of the latest steps. @param {Task} task */
export function createTaskHistory({ steps }, count = Infinity) {
  return steps.slice(-count).map((step) => createNode("p.muted", { key: step.message_id },
    joinParts({ assigned: "Assigned", released: "Released" }[step.state] ?? TASK_STATES[step.state].text, formatAuthor(step), formatTime(step.sent_at))));
}

/** Returns one button for each answer. Another one corrects a wrong tap. @param {Task} task @param {(answer: string) => Promise<unknown>} sendAnswer */
export function createAnswerButtons(task, sendAnswer) {
  const key = `answer ${task.id}`;
  const { isRunning, error } = getActionState(key);
  return [
    createNode("div.row.answers", { role: "group", "aria-label": "Answer" }, ANSWERS.map((answer) => createNode("button.grow.guarded", {
      disabled: isRunning, "aria-pressed": String(task.state === answer && !task.outdated), click: () => runAction(key, () => sendAnswer(answer)),
    }, TASK_STATES[answer].text))),
    error && createLabel({ style: "problem", text: `Failed: ${error}. Check the state, and tap again.` }),
  ];
}
