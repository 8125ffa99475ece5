// A message to a team is sent at once, to the guests that the page knows. If the handheld has not yet listed the team's
// senders, the content also waits here, across reloads, and each further guest gets a copy once
// the handheld has accepted the message.

import { createKey, formatQuery, requestJSON, sleep } from "./api.js";
import { TEAM_PREFIX } from "./contacts.js";
import { listGuests, mayLackGuests, saveTeamSenders, selectGuests } from "./conversations.js";
import { deleteFile, loadEntryText, saveFile } from "./files.js";
import { discardUnsent, getUnsentState, sendMessage } from "./outgoing.js";
import { SavedQueue } from "./queue.js";
import { onChange, scheduleRender, state } from "./state.js";

const RETRY_DELAY_MS = 3000;

/**
 * @typedef {object} PendingCopy
 * @property {string} id
 * @property {string} messageID that of the message to the team, among the unsent ones
 * @property {string[]} to the team's address, and the guests that have the message
 * @property {string[]} [deferred] the known guests that must first get the copy of an earlier message
 * @property {number} cursor that of the inbox at the sending; a later entry adds no guest
 * @property {Content} content without a photo's bytes, which are in IndexedDB
 */

/** @type {SavedQueue<PendingCopy>} */
const queue = new SavedQueue("guest-copies", ({ id }) => id);
/** @type {Set<string>} the addresses of the teams whose senders this page has loaded */
const loadedAddresses = new Set();
let isLoading = false;

/** The copies of a refused message wait for its retry, and hold back no later ones. @param {string} address */
const listPendingCopies = (address) => queue.listValues().filter(({ to, messageID }) => to[0] === address && getUnsentState(messageID) !== "rejected");
/** Returns the first pending copy for address, if the handheld has accepted its message. @param {string} address */
const findDueCopy = (address) => listPendingCopies(address).slice(0, 1).find(({ messageID }) => !getUnsentState(messageID));
/** Whether a sent message may still be due to a guest of address. @param {string} address */
export const hasPendingCopies = (address) => listPendingCopies(address).length > 0;
/** @param {string} address */
const needsSenders = (address) => !loadedAddresses.has(address) && mayLackGuests(address);

/** Sends content to a conversation, and to its guests if it is a team's. @param {string} address @param {Content} content */
export async function sendToConversation(address, content) {
  const guests = listGuests(address).map((guest) => guest.address);
  const deferred = guests.filter((guest) => listPendingCopies(address).some(({ to }) => !to.includes(guest)));
  const [id, messageID, to] = [createKey(), createKey(), [address, ...guests.filter((guest) => !deferred.includes(guest))]];
  const { bytes, ...savedContent } = content;
  sendMessage(to, content, messageID);
  if (!needsSenders(address) && !hasPendingCopies(address)) return;
  queue.saveValue({ id, messageID, to, deferred, cursor: state.status.inbox_cursor, content: savedContent }, !bytes);
  const isFileSaved = bytes && (await saveFile(id, new Blob([bytes]))); // another tab must not get the entry before its photo
  const current = queue.findValue(id);
  if (isFileSaved && current) queue.saveValue(current);
}

/** Returns each sender's latest message to a team, oldest first. @param {string} address @param {number} [before] @returns {Promise<Delivery[]>} */
async function requestSenders(address, before) {
  const { deliveries } = await requestJSON(`${state.basePath}/inbox/senders?${formatQuery({ channel: address.slice(TEAM_PREFIX.length), before })}`);
  return deliveries.reverse();
}

/** The key of a copy depends only on pending and its guest, so two tabs send it once. @param {PendingCopy} pending @param {Delivery[]} latest the result of requestSenders */
async function sendCopies({ id, to, deferred = [], cursor, content }, latest) {
  const senders = latest.some((delivery) => delivery.cursor > cursor) ? await requestSenders(to[0], cursor + 1) : latest;
  const addresses = [...new Set([...deferred, ...selectGuests(to[0], senders).map(({ address }) => address)])].filter((address) => !to.includes(address));
  const bytes = content.text ? undefined : await loadEntryText(id);
  if (!queue.findValue(id)) return; // another tab has sent them
  await Promise.all(addresses.map((address) => sendMessage([address], { ...content, bytes }, `${id}-${encodeURIComponent(address)}`)));
  deleteCopy({ id, content });
}

/** @param {Pick<PendingCopy, "id" | "content">} pending */
function deleteCopy({ id, content }) {
  if (!content.text) deleteFile(id);
  queue.deleteValue(id);
}

/** Deletes an unsent message after its pending copy, so that no tab takes it for accepted. @param {string} id */
export function discardWithCopies(id) {
  queue.listValues().filter(({ messageID }) => messageID === id).forEach(deleteCopy);
  discardUnsent(id);
}

/** Queues the due copies, and saves the senders. @param {string} address */
async function loadSenders(address) {
  const latest = await requestSenders(address);
  for (let pending = findDueCopy(address); pending; pending = findDueCopy(address)) await sendCopies(pending, latest);
  saveTeamSenders(latest);
  loadedAddresses.add(address);
}

/** Sends the pending copies, and then loads the guests of the open conversation. @param {string} openAddress */
export async function loadGuests(openAddress) {
  const address = queue.listValues().map(({ to }) => to[0]).find(findDueCopy) ?? (needsSenders(openAddress) && openAddress);
  if (!address || isLoading) return;
  isLoading = true;
  await loadSenders(address).catch(() => sleep(RETRY_DELAY_MS));
  isLoading = false;
  scheduleRender();
}

onChange(() => state.status.address && loadGuests(""));
