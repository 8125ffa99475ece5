// What the command post did about a mayday, a survivor report or an urgent message.

import { createNode } from "./dom.js";
import { formatStatus, formatTime } from "./format.js";

/** Returns the latest status and every answer. @param {Incident | undefined} incident */
export function createResponses(incident) {
  const latest = incident?.actions?.at(-1);
  return incident && latest && createNode("div.response", {},
    createNode(`p.state.${incident.status === "new" ? "waiting" : "done"}`, {}, `Command post: ${formatStatus(incident)} · ${formatTime(latest.sent_at)}`),
    incident.actions?.map(({ message_id: key, text }) => text && createNode("p.text", { key }, `“${text}”`)));
}
