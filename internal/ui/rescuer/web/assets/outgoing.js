// Messages that the handheld has not yet accepted. They wait in the browser's storage, so neither a reload nor a
// break between the browser and the handheld loses, repeats or reorders one. Every open tab sends them.

import { Problem, createKey, getErrorText, postUntilAnswered, requestJSON, sleep } from "./api.js";
import { deleteFile, loadEntryText, saveFile } from "./files.js";
import { MAYDAY } from "./format.js";
import { addToOutbox } from "./handheld.js";
import { reloadAlerts } from "./incidents.js";
import { SavedQueue } from "./queue.js";
import { onChange, scheduleRender, state } from "./state.js";
import { loadValue, saveValue } from "./storage.js";

// A request is repeated after this time plus that of its body at the slowest expected rate.
const MIN_POST_TIMEOUT_MS = 4000;
const MIN_BYTES_PER_MS = 8;
// A handheld whose photo converter does not start answers "unavailable" for good, and later messages wait behind the photo.
const MAX_PHOTO_UNAVAILABLE_COUNT = 5;
const MAX_SAVED_MAYDAY_COUNT = 100;
const MAX_CANCELLATION_RETRY_COUNT = 60;
const CANCELLATION_RETRY_DELAY_MS = 1000;

/** @type {SavedQueue<Message & {request?: {to: string[]}}>} */
const queue = new SavedQueue("unsent", ({ id }) => id);
/** @type {Map<string, Promise<string | undefined>>} the photos in base64, by the ID of their message */
const photoRequests = new Map();
/** @type {Map<string, string | undefined>} the results of photoRequests */
const photos = new Map();
/** @type {Set<boolean>} Maydays have their own queue, so that they never wait for a photo. */
const flushingQueues = new Set();
/** @type {{message: Message, knownIDs: Set<string>} | null} the chat message that is being posted, and the outbox before that */
let activePost = null;

/** @param {string} id @param {Blob} [file] */
function loadPhoto(id, file) {
  if (!photoRequests.has(id)) {
    const request = loadEntryText(id, file);
    photoRequests.set(id, request);
    request.then((bytes) => photoRequests.has(id) && photos.set(id, bytes)).then(scheduleRender);
  }
  return photoRequests.get(id);
}

/** @returns {Message[]} oldest first */
export const listUnsent = () => queue.listValues().map((message) => ({
  to: message.request?.to, bytes: photos.get(message.id), ...message, is_unsaved: !queue.isSaved(message.id), // the first format kept the recipients in request
}));

/** Returns the outbox without the message whose request has no response yet, because listUnsent still has it. */
export function listSent() {
  const { message, knownIDs } = activePost ?? {};
  const copy = message && state.outbox.find(({ id, text, content_type: type }) => (
    !knownIDs?.has(id) && text === message.text && (text || type === message.content_type)));
  return state.outbox.filter((sent) => sent !== copy);
}

/** A photo waits in IndexedDB, because a few would fill localStorage and leave no space for a mayday. @param {string[]} to @param {Content & Pick<Message, "known_mayday_ids">} content */
export async function sendMessage(to, { bytes, ...content }) {
  const id = createKey();
  /** @type {Message} */
  const message = { ...content, id, state: "pending", sent_at: new Date().toISOString(), to, has_file: Boolean(bytes) };
  const file = bytes ? new Blob([bytes]) : undefined;
  if (file) loadPhoto(id, file);
  queue.saveValue(message, !file);
  flushUnsent();
  const isFileSaved = file && (await saveFile(id, file));
  const current = queue.findValue(id);
  if (isFileSaved && current) queue.saveValue(current);
}

/** @param {string} id */
export function discardUnsent(id) {
  if (queue.findValue(id)?.has_file) deleteFile(id);
  [photos, photoRequests].forEach((cache) => cache.delete(id));
  queue.deleteValue(id);
}

/** The key stays the same, in case the refusal hid an acceptance. @param {string} id */
export function retryUnsent(id) {
  if (!photos.get(id)) photoRequests.delete(id);
  queue.updateValue(id, { state: "pending" });
}

/** @returns {Record<string, string>} the handheld's ID of each of this browser's latest maydays, by its ID in the queue */
export const loadAcceptedMaydayIDs = () => loadValue("accepted-maydays", {});

/** It must precede the deletion of queuedID, so that every tab knows the mayday by one of its IDs. @param {string} queuedID @param {string} acceptedID */
function saveAcceptedMaydayID(queuedID, acceptedID) {
  saveValue("accepted-maydays", Object.fromEntries([...Object.entries(loadAcceptedMaydayIDs()), [queuedID, acceptedID]].slice(-MAX_SAVED_MAYDAY_COUNT)));
}

/** The banner shows an unsent cancellation in place of any mayday that the handheld has accepted since. */
function discardRejectedCancellations() {
  listUnsent().filter((message) => message.state === "rejected" && message.known_mayday_ids).forEach(({ id }) => discardUnsent(id));
}

/**
 * Repeats a cancellation that was refused with "maydays_unknown", until a later mayday or cancellation is queued. Its entry stays
 * rejected until the handheld has accepted it, so that no mayday waits for these attempts. The queue then repeats the key to record the response.
 * @param {string} id @param {string} body
 */
async function retryCancellation(id, body) {
  const isLatest = () => listUnsent().filter((message) => message.content_type === MAYDAY).at(-1)?.id === id;
  for (let retryCount = 0; retryCount < MAX_CANCELLATION_RETRY_COUNT; retryCount++) {
    await sleep(CANCELLATION_RETRY_DELAY_MS);
    if (!isLatest()) return;
    const accepted = await requestJSON(`${state.basePath}/messages`, { method: "POST", headers: { "Idempotency-Key": id }, body, timeoutMS: MIN_POST_TIMEOUT_MS }).catch(() => null);
    if (accepted && isLatest()) return retryUnsent(id);
  }
}

/** @param {Message} message */
async function postMessage(message) {
  const { id, to = [], content_type, text, data, urgent, original_size } = message;
  const known_mayday_ids = message.known_mayday_ids?.map((knownID) => loadAcceptedMaydayIDs()[knownID] ?? knownID);
  const bytes = message.has_file ? await loadPhoto(id) : message.bytes;
  const body = JSON.stringify({ to, content_type, text, data, bytes, urgent, original_size, known_mayday_ids, include_guests: content_type !== MAYDAY });
  try {
    if (message.has_file && !bytes) throw new Error("the browser no longer has the photo");
    if (content_type !== MAYDAY) activePost = { message, knownIDs: new Set(state.outbox.map((sent) => sent.id)) };
    const accepted = await postUntilAnswered(`${state.basePath}/messages`, id, body, {
      firstTimeoutMS: MIN_POST_TIMEOUT_MS + body.length / MIN_BYTES_PER_MS, maxUnavailableCount: bytes ? MAX_PHOTO_UNAVAILABLE_COUNT : Infinity,
      isUpload: Boolean(bytes), isMayday: content_type === MAYDAY,
    });
    if (content_type === MAYDAY) discardRejectedCancellations();
    if (content_type === MAYDAY && data?.cancel) saveValue("cancellation-id", accepted.id);
    else if (content_type === MAYDAY) saveAcceptedMaydayID(id, accepted.id);
    addToOutbox(accepted);
    if (content_type === MAYDAY) await reloadAlerts();
    discardUnsent(id);
  } catch (error) {
    queue.updateValue(id, { state: "rejected", explanation: `Not sent: ${getErrorText(error)}` });
    if (error instanceof Problem && error.code === "maydays_unknown") retryCancellation(id, body);
  } finally {
    if (activePost?.message === message) activePost = null;
  }
}

/** @param {boolean} isMaydayQueue */
async function flushQueue(isMaydayQueue) {
  if (flushingQueues.has(isMaydayQueue)) return;
  flushingQueues.add(isMaydayQueue);
  const findNext = () => listUnsent().find((message) => message.state === "pending" && (message.content_type === MAYDAY) === isMaydayQueue);
  try {
    for (let next = findNext(); next; next = findNext()) await postMessage(next);
  } finally {
    flushingQueues.delete(isMaydayQueue);
  }
}

function flushUnsent() {
  if (!state.status.address) return;
  queue.listValues().forEach(({ id, has_file: hasFile }) => hasFile && loadPhoto(id));
  [true, false].forEach(flushQueue);
}

addEventListener("beforeunload", (event) => {
  if (listUnsent().some((message) => message.is_unsaved)) event.preventDefault();
});
onChange(flushUnsent);
