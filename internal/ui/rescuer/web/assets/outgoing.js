// Messages that the handheld has not yet accepted. They wait in localStorage, so neither a reload
// nor a break between the browser and the handheld loses, repeats or reorders one.

import { createKey, getErrorText, postUntilAnswered } from "./api.js";
import { MAYDAY } from "./format.js";
import { addToOutbox } from "./handheld.js";
import { reloadAlerts } from "./incidents.js";
import { state } from "./state.js";
import { loadValue, saveValue } from "./storage.js";

/** @type {Set<boolean>} Maydays have their own queue, so that they never wait for a photo. */
const flushingQueues = new Set();

/** @returns {Message[]} oldest first */
export const listUnsent = () => loadValue("unsent", /** @type {(Message & {request?: {to: string[]}})[]} */ ([]))
  .map((message) => ({ to: message.request?.to, ...message })); // the first format kept the recipients in request

/** @param {string[]} to @param {Content} content */
export function sendMessage(to, content) {
  saveValue("unsent", [...listUnsent(), { id: createKey(), state: "pending", sent_at: new Date().toISOString(), to, ...content }]);
  flushUnsent();
}

/** @param {string} id */
export function discardUnsent(id) {
  saveValue("unsent", listUnsent().filter((message) => message.id !== id));
}

/** @param {Message} message */
async function postMessage({ id, to, content_type, text, data, bytes, urgent }) {
  try {
    addToOutbox(await postUntilAnswered(`${state.basePath}/messages`, id, JSON.stringify({ to, content_type, text, data, bytes, urgent })));
    if (content_type === MAYDAY) await reloadAlerts();
    discardUnsent(id);
  } catch (error) {
    const rejection = { state: "rejected", explanation: `Not sent: ${getErrorText(error)}` };
    saveValue("unsent", listUnsent().map((message) => (message.id === id ? { ...message, ...rejection } : message)));
  }
}

/** @param {boolean} isMaydayQueue */
async function flushQueue(isMaydayQueue) {
  if (flushingQueues.has(isMaydayQueue)) return;
  flushingQueues.add(isMaydayQueue);
  const findNext = () => listUnsent().find((message) => message.state === "pending" && (message.content_type === MAYDAY) === isMaydayQueue);
  for (let next = findNext(); next; next = findNext()) await postMessage(next);
  flushingQueues.delete(isMaydayQueue);
}

export function flushUnsent() {
  [true, false].forEach(flushQueue);
}
