// Hazards are markers that go to all hands. Anybody can mark or remove one.

import { createKey } from "./api.js";
import { askConfirmation } from "./dialog.js";
import { createNode, render } from "./dom.js";
import { MARKER, describeProgress, formatCount, formatPosition, joinParts } from "./format.js";
import { guardMovedButtons } from "./guard.js";
import { discardUnsent, listUnsent, retryUnsent, sendMessage } from "./outgoing.js";
import { state } from "./state.js";
import { createLabel } from "./widgets.js";

const UID_PREFIX = "hazard-";
const INCIDENT_PREFIX = "marker-";
const HAZARD_KINDS = ["Fire", "Water", "Collapse", "Rockfall or avalanche", "Power line", "Gas or chemical", "Blocked route", "Other"];
const CASEVAC_TYPE = "b-r-f-h-c";
const MAX_NOTE_LENGTH = 200;
// TAK shows a hazard as a yellow spot marker.
const TAK_STYLE = { cot_type: "b-m-p-s-m", color: "-256", icon: "COT_MAPPING_SPOTMAP/b-m-p-s-m/-256" };

/** @param {{id: string}} incident */
export const isHazard = ({ id }) => id.startsWith(INCIDENT_PREFIX + UID_PREFIX);
/** Returns the kind and the name of a marker. A hazard's name has its kind. @param {Incident} incident */
export const formatMarkerTitle = (incident) => `${isHazard(incident) ? "" : incident.marker?.cot_type === CASEVAC_TYPE ? "CASEVAC " : "Marker "}${incident.name ?? ""}`;
/** The ID changes with the remarks, which hold the lines of a CASEVAC request, but not with a marker that TAK repeats. @param {Incident} incident */
export const getMarkerAlarmID = ({ id, text = "" }) => `${id} ${text}`;
/** @param {Message} message */
const isHazardMessage = ({ content_type: contentType, data }) => contentType === MARKER && String(data?.uid).startsWith(UID_PREFIX);
/** Returns the hazards and removals that only this browser has. */
export const listUnsentHazards = () => listUnsent().filter(isHazardMessage);

/**
 * Asks for the kind of a hazard at position, and sends it.
 * @param {Position} position
 * @param {string} source a sentence that tells everybody where position comes from
 * @param {string} where the same for the sender
 */
export function openHazardDialog(position, source, where) {
  const dialog = document.body.appendChild(Object.assign(document.createElement("dialog"), { id: "hazard-dialog" }));
  dialog.setAttribute("aria-labelledby", "hazard-title");
  render(dialog, createNode("form", { method: "dialog" },
    createNode("h2", { id: "hazard-title" }, "Tell all hands of a hazard"),
    createNode("p", {}, `${where}: ${formatPosition(position)}`),
    createNode("input", { placeholder: "Note (optional)", "aria-label": "Note", maxlength: MAX_NOTE_LENGTH, autocomplete: "off", dir: "auto", keydown: ({ key }) => key !== "Enter" }),
    createNode("div.choices", {}, HAZARD_KINDS.map((kind) => createNode("button.guarded", { value: kind }, kind))),
    createNode("button", { autofocus: true }, "Close")));
  dialog.addEventListener("close", () => {
    const remarks = [dialog.querySelector("input")?.value.trim(), source].filter(Boolean).join("\n");
    const data = { uid: UID_PREFIX + createKey(), name: `Hazard: ${dialog.returnValue}`, position, remarks, operator: state.operator || undefined, ...TAK_STYLE };
    dialog.remove();
    if (dialog.returnValue) sendMessage(["all"], { content_type: MARKER, data });
  });
  dialog.showModal();
  guardMovedButtons();
}

/** @param {Incident} incident */
async function removeHazard({ id, name }) {
  if (!await askConfirmation(`Remove "${name}" from everybody's map?`)) return;
  await sendMessage(["all"], { content_type: MARKER, data: { uid: id.slice(INCIDENT_PREFIX.length), name, deleted: true, operator: state.operator || undefined, cot_type: TAK_STYLE.cot_type } });
}

/** Returns how far this person's own hazard has come, and the button that removes a hazard. @param {Incident} incident */
export function createHazardActions(incident) {
  const sent = state.outbox.find((message) => isHazardMessage(message) && INCIDENT_PREFIX + message.data.uid === incident.id);
  return isHazard(incident) && incident.state === "active" && [
    sent && createLabel(describeProgress(sent)),
    createNode("button.small", { click: () => removeHazard(incident) }, "Remove the hazard"),
  ];
}

/** Names the hazards and removals that may have reached nobody else. */
export function createHazardNotes() {
  const queuedCount = state.outbox.filter((message) => isHazardMessage(message) && message.state === "queued").length;
  return [
    listUnsentHazards().map((message) => createNode("div.row.wrap", { key: message.id },
      createLabel({ ...describeProgress(message), text: joinParts(`${message.data.deleted ? "Removal of " : ""}${message.data.name}`, describeProgress(message).text) }),
      message.state === "rejected" && [
        createNode("button.small", { click: () => retryUnsent(message.id) }, "Retry"),
        createNode("button.small", { click: () => discardUnsent(message.id) }, "Discard"),
      ])),
    queuedCount && createLabel({ style: "waiting", text: `Queued on this handheld: ${formatCount(queuedCount, "hazard report")}. Others may not know yet.` }),
  ];
}
