// The sector that the operator is drawing. It outlasts a reload.

import { showNotice } from "/assets/dialog.js";
import { createNode } from "/assets/dom.js";
import { formatCount } from "/assets/format.js";
import { scheduleRender } from "/assets/state.js";
import { createActionButton } from "/assets/widgets.js";
import { selectIncident } from "./listing.js";
import { loadSessionValue, saveSessionValue } from "./session.js";
import { postChange } from "./task-list.js";

/** @typedef {{name: string, outline: Outline}} Draft */

/** @type {Draft | null} */
let draft = loadSessionValue("sector-draft", null);

export const getSectorDraft = () => draft;

/** @param {Draft | null} value */
export function setSectorDraft(value) {
  saveSessionValue("sector-draft", (draft = value));
  scheduleRender();
}

/** @param {Draft} saved */
async function saveSector(saved) {
  const { ids: [id], notes } = await postChange("sectors", saved);
  setSectorDraft(null);
  selectIncident(id);
  if (notes) await showNotice(notes.join("\n"));
}

export function createDraftCard() {
  const shown = draft;
  return shown && createNode("div.card", { id: "map-card", role: "region", "aria-label": "New sector" },
    createNode("p", {}, `Click each corner on the map: ${formatCount(shown.outline.length, "corner")} so far.`),
    createNode("input", {
      value: shown.name, placeholder: "Name (default: the next letter)", "aria-label": "Name of the sector", maxlength: 80, autocomplete: "off", dir: "auto",
      input: ({ target }) => draft && setSectorDraft({ ...draft, name: target.value }),
    }),
    createNode("div.row.wrap", {},
      shown.outline.length < 3 ? createNode("button", { disabled: true }, "Save the sector") : createActionButton("Save the sector", () => saveSector(draft ?? shown), { style: "primary" }),
      createNode("button", { disabled: !shown.outline.length, click: () => draft && setSectorDraft({ ...draft, outline: draft.outline.slice(0, -1) }) }, "Undo a corner"),
      createNode("button", { click: () => setSectorDraft(null) }, "Cancel")));
}
