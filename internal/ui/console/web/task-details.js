// The tasks of the selected incident, and the operator's actions on a sector.

import { formatQuery } from "/assets/api.js";
import { askConfirmation } from "/assets/dialog.js";
import { createNode } from "/assets/dom.js";
import { joinParts } from "/assets/format.js";
import { scheduleRender, state } from "/assets/state.js";
import { createAnswerButtons, createTaskHistory, describeTask, isTaskDone, isTaskOpen } from "/assets/task-state.js";
import { createActionButton, createLabel } from "/assets/widgets.js";
import { formatArea } from "./format.js";
import { selectIncident } from "./listing.js";
import { formatAssignee, formatShare, listTasksOf, postChange, requestChange, work } from "./task-list.js";

const CELL_METRES = [50, 100, 250, 500, 1000, 2000, 5000];
let cellMetres = 500;

/** @param {Task} task @param {string} answer */
const sendAnswer = ({ id }, answer) => postChange(`tasks/${encodeURIComponent(id)}`, { state: answer });

/** @param {Task} task */
async function releaseTask(task) {
  if (isTaskDone(task) || await askConfirmation(`Tell ${formatAssignee(task)} to stop? The task is not done.`)) await sendAnswer(task, "released");
}

/** @param {Incident} incident */
export function createTasks(incident) {
  return listTasksOf(incident).map((task) => createNode("div.task", { key: task.id, role: "group", "aria-label": `Task of ${formatAssignee(task)}` },
    createNode("div.row", {},
      createNode("strong.grow", {}, formatAssignee(task)),
      createLabel(describeTask(task)),
      task.marker && isTaskOpen(task) && createActionButton("Release", () => releaseTask(task), { key: `release ${task.id}`, style: "small.guarded" })),
    task.text && createNode("p.text", {}, `“${task.text}”`),
    createTaskHistory(task),
    isTaskOpen(task) && createNode("details", {}, createNode("summary.muted", {}, "Record an answer that you have heard"), createAnswerButtons(task, (answer) => sendAnswer(task, answer)))));
}

/** @param {Incident} sector */
async function splitSector({ id, name }) {
  if (!await askConfirmation(`Replace sector ${name} with a grid of about ${cellMetres} m?`)) return;
  await postChange("sector-grids", { sector: id, cell_m: cellMetres });
  selectIncident("");
}

/** @param {Incident} sector */
async function deleteSector({ id, name }) {
  if (!await askConfirmation(`Delete sector ${name}?`)) return;
  await requestChange(`sectors?${formatQuery({ id, operator: state.operator })}`, { method: "DELETE" });
  selectIncident("");
}

/** @param {Incident} sector */
export function createSectorShare(sector) {
  const area = work.shares[sector.id]?.area_m2;
  return createNode("p.direction", {}, joinParts(area && formatArea(area), formatShare(sector)));
}

/** @param {Incident} sector */
export function createSectorActions(sector) {
  const selectCell = (/** @type {{target: HTMLSelectElement}} */ { target }) => {
    cellMetres = Number(target.value);
    scheduleRender();
  };
  return createNode("div.row.wrap", {},
    createActionButton("Split into a grid", () => splitSector(sector), { key: `split ${sector.id}` }),
    createNode("select", { "aria-label": "Size of a cell", value: String(cellMetres), change: selectCell }, CELL_METRES.map((metres) => createNode("option", { value: String(metres) }, `${metres} m`))),
    createActionButton("Delete", () => deleteSector(sector), { key: `delete ${sector.id}` }));
}
