// The panel below the map: each team with its tasks, each sector with its searched share, and the shift report.

import { formatQuery, requestBlob } from "/assets/api.js";
import { TEAM_PREFIX, getTitle } from "/assets/contacts.js";
import { showNotice } from "/assets/dialog.js";
import { createNode, getElement, getInput, render } from "/assets/dom.js";
import { saveBlob } from "/assets/file-card.js";
import { formatCount, formatTime, joinParts } from "/assets/format.js";
import { memoize, onChange, state } from "/assets/state.js";
import { describeTask, getDecidingStep, isTaskOpen } from "/assets/task-state.js";
import { createActionButton, createLabel, getActionState, runAction } from "/assets/widgets.js";
import { selectIncident } from "./listing.js";
import { map } from "./map.js";
import { getSectorDraft, setSectorDraft } from "./sector-draft.js";
import { COVERAGE_CLASSES } from "./style.js";
import { isCurrent, swarm } from "./swarm.js";
import { formatAssignee, formatShare, listCountedTasks, requestChange, work } from "./task-list.js";

const MAX_FILE_BYTES = 16 << 20;
const MAX_NOTE_COUNT = 10;
const IMPORT_KEY = "import";
const collator = new Intl.Collator([], { numeric: true });

/** @param {Task} task */
function openTask({ incident_id: id }) {
  selectIncident(id);
  map.focusSelection();
}

/** @param {Task} task @param {string} title */
function createTaskLine(task, title) {
  const { style, text } = describeTask(task);
  return createNode("div.row", { key: `${task.id} ${task.incident_id}` },
    createNode("button.link.single-line", { click: () => openTask(task) }, title),
    createLabel({ style, text: joinParts(text, formatTime(getDecidingStep(task).sent_at)) }, "span"));
}

/** @returns {[address: string, title: string, members: Contact[], tasks: Task[]][]} the teams, and the rescuers who have a task; the busy ones first */
function listAssignees() {
  /** @type {Map<string, [string, string, Contact[], Task[]]>} */
  const rows = new Map();
  const getRow = (/** @type {string} */ address, /** @type {() => string} */ formatTitle) => {
    const row = rows.get(address.toLowerCase()) ?? [address, formatTitle(), [], []];
    rows.set(address.toLowerCase(), row);
    return row;
  };
  for (const contact of state.contacts.filter(({ team, phone }) => team && !phone)) getRow(TEAM_PREFIX + contact.team, () => getTitle(TEAM_PREFIX + contact.team))[2].push(contact);
  for (const task of (work.tasks ?? []).filter(isTaskOpen)) {
    const [address, , members, tasks] = getRow(task.assignee_address, () => formatAssignee(task));
    if (!tasks.length && !address.startsWith(TEAM_PREFIX)) members.push(...state.contacts.filter((contact) => contact.address === address.split("@").at(-1)));
    tasks.push(task);
  }
  return [...rows.values()].sort((a, b) => Number(b[3].length > 0) - Number(a[3].length > 0) || collator.compare(a[1], b[1]));
}

const renderTeams = memoize(() => [state.contacts, work.tasks, swarm.view, swarm.error], () => {
  const inContact = new Set(swarm.view?.handhelds.filter((entry) => COVERAGE_CLASSES[entry[4]].isInContact).map(([index]) => `h${index}`));
  const rows = listAssignees().map(([address, title, members, tasks]) => {
    const count = members.filter(({ id }) => inContact.has(id)).length;
    return createNode("tr", { key: address },
      createNode("th", { scope: "row" }, title),
      !members.length ? createNode("td.alarm", {}, "no known handheld") : isCurrent()
        ? createNode(`td.${count ? "muted" : "alarm"}`, { title: "Handhelds that a drone hears" }, `${count} of ${members.length} in contact`) : createNode("td.unknown", {}, "contact unknown"),
      createNode("td", {}, tasks.length ? tasks.map((task) => createTaskLine(task, task.title)) : createNode("span.muted", {}, work.tasks ? "No task" : "Tasks unknown")));
  });
  render(getElement("teams"), rows.length ? createNode("table", {}, createNode("tbody", {}, rows)) : createNode("p.muted", {}, "No team is known, and nobody has a task."));
});

const renderSectors = memoize(() => [map.sectors, work.tasks, work.shares, state.contacts], () => {
  const rows = [...map.sectors.incidents].sort((a, b) => collator.compare(a.name ?? "", b.name ?? "")).map((sector) => createNode("tr", { key: sector.id },
    createNode("th", { scope: "row" }, createNode("button.link", { click: () => map.openSector(sector) }, sector.name || "No name")),
    createNode("td.muted", {}, formatShare(sector)),
    createNode("td", {}, listCountedTasks(sector).length ? listCountedTasks(sector).map((task) => createTaskLine(task, formatAssignee(task)))
      : createNode("span.muted", {}, work.tasks ? "Not assigned" : "Tasks unknown"))));
  render(getElement("sectors"), rows.length ? createNode("table", {}, createNode("tbody", {}, rows)) : createNode("p.muted", {}, "Draw the search area, or import GeoJSON, KML or KMZ. Then split it into a grid."));
});

/** @param {File} file */
async function importSectors(file) {
  if (file.size > MAX_FILE_BYTES) throw new Error(`the file has over ${MAX_FILE_BYTES >> 20} MiB`);
  /** @type {{ids: string[], added_count: number, notes?: string[]}} */
  const { ids, added_count: addedCount, notes = [] } = await requestChange(`sector-files?${formatQuery({ operator: state.operator })}`, { method: "POST", body: file });
  map.startFollowing();
  showNotice([
    `Added ${formatCount(addedCount, "sector")}.${ids.length > addedCount ? ` The map already had the other ${ids.length - addedCount}.` : ""}`,
    ...notes.slice(0, MAX_NOTE_COUNT), notes.length > MAX_NOTE_COUNT && `The file has ${notes.length - MAX_NOTE_COUNT} more such notes.`,
  ].filter(Boolean).join("\n"));
}

function startDrawing() {
  map.setSpot(null);
  map.viewport.moveTo(map.viewport.center); // a fit must not move the map between two clicks
  map.reveal();
  setSectorDraft(getSectorDraft() ?? { name: "", outline: [] });
}

async function downloadReport() {
  saveBlob(await requestBlob(`/v1/console/report.html?utc_offset_minutes=${-new Date().getTimezoneOffset()}`), "shift-report.html");
}

const fileInput = getInput("sector-file");
fileInput.addEventListener("change", () => {
  const [file] = fileInput.files ?? [];
  fileInput.value = "";
  if (file) runAction(IMPORT_KEY, () => importSectors(file));
});

onChange(() => {
  const { isRunning, error } = getActionState(IMPORT_KEY);
  render(getElement("report-tools"), createActionButton("Shift report", downloadReport, { style: "small" }));
  render(getElement("sector-tools"),
    createNode("button.small", { "aria-pressed": String(Boolean(getSectorDraft())), click: startDrawing }, "Draw a sector"),
    createNode("button.small", { disabled: isRunning, click: () => fileInput.click() }, "Import"),
    error && createLabel({ style: "problem", text: `Failed: ${error}` }));
  renderTeams();
  renderSectors();
});
