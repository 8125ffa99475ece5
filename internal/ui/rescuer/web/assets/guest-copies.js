// A message to a team is sent at once, to the guests that the page knows. If the history that may name further guests has
// not loaded, its content also waits here, across reloads, and each further guest then gets a copy.

import { createKey, sleep } from "./api.js";
import { listGuestGaps, listGuests } from "./conversations.js";
import { deleteFile, loadFile, saveFile } from "./files.js";
import { sendMessage } from "./outgoing.js";
import { SavedQueue } from "./queue.js";
import { onChange, scheduleRender, state } from "./state.js";

const RETRY_DELAY_MS = 1000;

/**
 * @typedef {object} PendingCopy
 * @property {string} id
 * @property {string[]} to the team's address, and the guests that have the message
 * @property {number} cursor that of the inbox at the sending; a later entry adds no guest
 * @property {Content} content without a photo's bytes, which are in IndexedDB
 */

/** @type {SavedQueue<PendingCopy>} */
const queue = new SavedQueue("guest-copies", ({ id }) => id);
let isLoadingHistory = false;
let isSendingCopies = false;

/** Whether a sent message may still be due to a guest of address. @param {string} address */
export const hasPendingCopies = (address) => queue.listValues().some(({ to }) => to[0] === address);

/** Sends content to a conversation, and to its guests if it is a team's. @param {string} address @param {Content} content */
export async function sendToConversation(address, content) {
  const [id, to] = [createKey(), [address, ...listGuests(address).map((guest) => guest.address)]];
  const { bytes, ...savedContent } = content;
  sendMessage(to, content);
  if (!listGuestGaps(address).length) return;
  queue.saveValue({ id, to, cursor: state.status.inbox_cursor, content: savedContent }, !bytes);
  const isFileSaved = bytes && (await saveFile(id, new Blob([bytes]))); // another tab must not get the entry before its photo
  const current = queue.findValue(id);
  if (isFileSaved && current) queue.saveValue(current);
}

/** The key of a copy depends only on pending and its guest, so two tabs send it once. @param {PendingCopy} pending */
async function sendCopies({ id, to, cursor, content }) {
  const isComplete = !listGuestGaps(to[0], cursor).length;
  const addresses = listGuests(to[0], cursor).map(({ address }) => address).filter((address) => !to.includes(address));
  if (addresses.length) {
    const bytes = content.text ? undefined : await (await loadFile(id))?.text().catch(() => undefined);
    if (!queue.findValue(id)) return; // another tab has sent them
    await Promise.all(addresses.map((address) => sendMessage([address], { ...content, bytes }, `${id}-${encodeURIComponent(address)}`)));
    queue.updateValue(id, { to: [...to, ...addresses] });
  }
  if (!isComplete) return;
  if (!content.text) deleteFile(id);
  queue.deleteValue(id);
}

async function sendAllCopies() {
  isSendingCopies = true;
  try {
    for (const pending of queue.listValues()) await sendCopies(pending);
  } finally {
    isSendingCopies = false;
  }
}

async function loadHistory() {
  const lists = new Set(queue.listValues().flatMap(({ to, cursor }) => listGuestGaps(to[0], cursor)).filter(({ isLoaded }) => isLoaded));
  if (!lists.size) return;
  isLoadingHistory = true;
  await Promise.all([...lists].map((list) => list.loadEarlier())).catch(() => sleep(RETRY_DELAY_MS));
  isLoadingHistory = false;
  scheduleRender();
}

onChange(() => {
  if (!state.status.address) return;
  if (!isSendingCopies) sendAllCopies();
  if (!isLoadingHistory) loadHistory();
});
