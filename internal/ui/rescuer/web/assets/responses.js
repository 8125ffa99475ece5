// What the command post did about a mayday, a survivor report or an urgent message.

import { createNode } from "./dom.js";
import { formatStatus, formatTime, joinParts } from "./format.js";

/** Returns the latest status and every answer. An incident that is new again shows its answers as earlier ones. @param {Incident | undefined} incident */
export function createResponses(incident, isNewestFirst = false) {
  const answers = (incident?.actions ?? []).filter(({ text }) => text);
  if (isNewestFirst) answers.reverse();
  const [latest, isNew] = [incident?.actions?.at(-1), incident?.status === "new"];
  return incident && latest && createNode("div.response", {},
    createNode(`p.state.${isNew ? "waiting" : "done"}`, {},
      joinParts(`Command post: ${formatStatus(incident)}`, isNew ? incident.kind === "mayday" && "latest mayday" : formatTime(latest.sent_at), !isNew && latest.operator)),
    answers.map(({ message_id: key, text, sent_at: sentAt }, index) => createNode("p.text", { key }, `${isNew || isNewestFirst && index > 0 ? `Earlier answer, ${formatTime(sentAt)}: ` : ""}“${text}”`)));
}
