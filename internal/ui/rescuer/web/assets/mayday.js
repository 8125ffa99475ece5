// This rescuer's own mayday.

import { requestJSON } from "./api.js";
import { askConfirmation } from "./dialog.js";
import { createNode, getDialog, getElement, getInput } from "./dom.js";
import { MAYDAY, describeProgress, formatMissing, formatPosition, formatTime } from "./format.js";
import { isOpen, listOwnMaydayIDs, log } from "./incidents.js";
import { getMaydayLocation } from "./location.js";
import { discardUnsent, listUnsent, loadAcceptedMaydayIDs, sendMessage } from "./outgoing.js";
import { createResponses } from "./responses.js";
import { Poller, state } from "./state.js";
import { loadValue } from "./storage.js";
import { createLabel, createWarnings } from "./widgets.js";

// Leaves space for the position and the order fields in the 4 KiB of a message to all hands.
const MAX_TEXT_BYTES = 3000;

/** @param {Message} message */
const isMayday = (message) => message.content_type === MAYDAY;

/** @param {Mayday} data @param {string[]} [knownIDs] the maydays that a cancellation ends */
function sendMayday(data, knownIDs) {
  listUnsent().filter((message) => isMayday(message) && message.state === "rejected").forEach((message) => discardUnsent(message.id));
  sendMessage(["all"], { content_type: MAYDAY, urgent: true, data: { ...data, ...getMaydayLocation() }, known_mayday_ids: knownIDs });
}

function cancelMayday() {
  const knownIDs = [...listOwnMaydayIDs(log.alerts), ...[...state.outbox, ...listUnsent()].filter(isMayday).map(({ id }) => id)];
  sendMayday({ cancel: true }, [...new Set([...knownIDs, ...Object.values(loadAcceptedMaydayIDs())])]);
}

/** @type {Message | undefined} the latest message of the open mayday, once the outbox listing no longer has it */
let unlistedMayday;

const findOwnIncident = () => log.alerts?.maydays.find((incident) => incident.address === state.status.address && isOpen(incident));

export const maydayPoller = new Poller(async () => {
  const id = findOwnIncident()?.message_ids?.at(-1);
  return id && !state.outbox.some(isMayday) ? requestJSON(`${state.basePath}/messages/${id}`) : undefined;
}, (message) => void (unlistedMayday = message));

/** @returns {Message<Mayday> | undefined} */
function findLatestMayday() {
  /** @type {Message<Mayday> | undefined} */
  const latest = listUnsent().filter(isMayday).at(-1) ?? state.outbox.find(isMayday) ?? unlistedMayday;
  const exceptedID = latest?.data?.cancel && latest.data.except?.at(-1);
  return exceptedID ? state.outbox.filter(isMayday).find(({ id }) => id === exceptedID) : latest;
}

/** Returns the notice of a cancellation that this browser did not send, if that is the latest word on this person's mayday. */
export function listCancellationNotices() {
  const latest = findLatestMayday();
  if (!latest?.data?.cancel || latest.to || latest.id === loadValue("cancellation-id", "")) return [];
  return [{ id: latest.id, title: `The mayday that you sent was cancelled at ${formatTime(latest.sent_at)}`, text: "If you still need help, send it again.", style: "warning" }];
}

/** Whether this person has a mayday on which the command post has not acted. An answer to an earlier one does not count. */
export function isMaydayUnanswered() {
  const [mayday, incident] = [findShownMayday(), findOwnIncident()];
  return mayday?.data?.cancel ? false : Boolean(incident?.status === "new" || mayday && !incident?.message_ids?.includes(mayday.id));
}

/** Returns this person's latest mayday or cancellation, if it still needs a banner. @returns {Message<Mayday> | undefined} */
function findShownMayday() {
  const latest = findLatestMayday();
  const isSafelySent = latest?.state === "stored" || latest?.state === "delivered";
  return isSafelySent && (latest.data?.cancel || !findOwnIncident()) ? undefined : latest;
}

export function createOwnMaydayBanner() {
  const [mayday, incident] = [findShownMayday(), findOwnIncident()];
  if (!mayday && !incident) return null;
  const [isCancel, isRejected] = [mayday?.data?.cancel, mayday?.state === "rejected"];
  const progress = state.status.revoked ? createLabel({ style: "problem", text: "It reaches nobody: this handheld is revoked" }) : mayday && createLabel(describeProgress(mayday));
  // Once the command post has answered, that matters more than the delivery to the others.
  const isAnswerFirst = Boolean(incident?.actions?.length) && !isMaydayUnanswered() && !isCancel && !isRejected && !state.status.revoked;
  return createNode(`div.banner.${isCancel ? "warning" : ""}`, { key: "own-mayday", id: "own-mayday" },
    createNode("div.row", {},
      createNode("div.grow", {},
        createNode("h3", {}, isCancel ? "Cancelling your mayday" : "Your MAYDAY"),
        !isAnswerFirst && progress),
      isRejected && createNode("button.danger", { click: () => sendMayday(mayday?.data ?? {}, mayday?.known_mayday_ids) }, "Retry"),
      !isRejected && !isCancel && createNode("button", { click: async () => await askConfirmation("Cancel your mayday?") && cancelMayday() }, "I am safe")),
    isMaydayUnanswered() && !incident?.actions?.length && createLabel({ style: "waiting", text: "Command post: Not acknowledged" }),
    !isCancel && createWarnings(incident?.warnings),
    createResponses(incident && isMaydayUnanswered() ? { ...incident, status: "new" } : incident, true),
    isAnswerFirst && progress,
    mayday && !isCancel && formatMissing(mayday) && createNode("p.muted", {}, formatMissing(mayday)));
}

/** Lets the other banners shrink the own one only down to the end of the latest answer. */
export function reserveAnswerHeight() {
  const banner = getElement("own-banner");
  const answer = banner.querySelector(".response .text") ?? banner.querySelector(".response");
  const height = answer ? answer.getBoundingClientRect().bottom - banner.getBoundingClientRect().top + banner.scrollTop : 0;
  banner.style.setProperty("--answer-height", `${Math.ceil(height)}px`);
}

const dialog = getDialog("mayday-dialog");
getElement("mayday-open").addEventListener("click", () => {
  const { position, position_source: source } = getMaydayLocation();
  const fallback = source ? "This phone has no GPS fix, so it carries the handheld's position." : "Your position is unknown.";
  getElement("mayday-position").textContent = position && !source ? `It carries your position, ${formatPosition(position)}.` : `${fallback} Say where you are.`;
  // A repeated mayday starts with the earlier text, because a TAK device shows only the latest one.
  getInput("mayday-text").value ||= findShownMayday()?.data?.text ?? findOwnIncident()?.latest_text ?? "";
  dialog.returnValue = "";
  dialog.showModal();
});
// The field refuses a text that is too long with a message. A maxlength would cut a pasted one silently.
getElement("mayday-text").addEventListener("input", () => {
  const excessBytes = new TextEncoder().encode(JSON.stringify(getInput("mayday-text").value)).length - MAX_TEXT_BYTES;
  getInput("mayday-text").setCustomValidity(excessBytes > 0 ? `Too long by ${excessBytes} bytes. Shorten it, and send the rest in the chat.` : "");
});
dialog.addEventListener("close", () => {
  if (dialog.returnValue !== "send") return;
  sendMayday({ text: getInput("mayday-text").value.trim() });
  getInput("mayday-text").value = "";
});
