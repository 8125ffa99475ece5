// Groups texts, photos and files by conversation. A conversation is identified by its address.

import { TEAM_PREFIX } from "./contacts.js";
import { IMAGE_PREFIX, formatFile } from "./format.js";
import { inboxLists, isBuiltInType } from "./inbox.js";
import { listSent, listUnsent } from "./outgoing.js";
import { state } from "./state.js";
import { loadValue, saveValue } from "./storage.js";

const MAX_SAVED_UNREAD = 500;
export const EXCERPT_LENGTH = 200;

/** @param {Content & {has_file?: boolean}} content */
export const isPhoto = ({ content_type = "", bytes, has_file: hasFile }) => content_type.toLowerCase().startsWith(IMAGE_PREFIX) && Boolean(bytes || hasFile);
/** @param {Content} content */
const isChat = ({ content_type = "" }) => !isBuiltInType(content_type);
/** It also serves the excerpt of an unread message, which has no bytes. @param {Content} content */
export const formatContent = (content) => content.text ?? (content.content_type?.toLowerCase().startsWith(IMAGE_PREFIX) ? "Photo" : formatFile(content));
/** @param {string} channel */
const getChannelAddress = (channel) => (channel === "all" ? channel : TEAM_PREFIX + channel);
/** @param {Delivery} delivery */
export const getDeliveryAddress = (delivery) => (delivery.channel ? getChannelAddress(delivery.channel) : delivery.from.address);

function listReceived() {
  const deliveries = inboxLists.flatMap((list) => list.deliveries);
  return deliveries.filter((delivery) => isChat(delivery) && !(delivery.channel && delivery.from.address === state.status.address)).sort((a, b) => a.cursor - b.cursor);
}

/** @typedef {{time: number, received?: Delivery, sent?: Message, message: Delivery | Message}} Entry */

/** Returns each conversation's messages in the order in which this handheld saw them. */
export function groupMessages() {
  /** @type {Map<string, Entry[]>} */
  const conversations = new Map();
  /** @param {string} address @param {Entry} entry */
  const addEntry = (address, entry) => conversations.get(address)?.push(entry) ?? conversations.set(address, [entry]);
  // The running maximum keeps inbox order, and so per-sender order, even if the clock was set back.
  let time = 0;
  for (const received of listReceived()) {
    time = Math.max(time, Date.parse(received.received_at));
    addEntry(getDeliveryAddress(received), { time, received, message: received });
  }
  time = 0;
  for (const sent of listSent().filter(isChat).reverse()) {
    time = Math.max(time, Date.parse(sent.sent_at));
    const addresses = sent.channel ? [getChannelAddress(sent.channel)] : (sent.recipients ?? []).map(({ address }) => address);
    addresses.forEach((address) => addEntry(address, { time, sent, message: sent }));
  }
  listUnsent().filter(isChat).forEach((sent) => addEntry(sent.to?.[0] ?? "", { time: Number.MAX_SAFE_INTEGER, sent, message: sent }));
  conversations.forEach((entries) => entries.sort((a, b) => a.time - b.time));
  return conversations;
}

const loadReadCursors = () => loadValue("read", /** @type {Record<string, number>} */ ({}));

/** Returns the saved excerpts of the unread messages that the lists do not hold. */
export function listUnloaded() {
  const [readCursors, loadedIDs] = [loadReadCursors(), new Set(listReceived().map(({ id }) => id))];
  return loadValue("unread", /** @type {Delivery[]} */ ([])).filter((delivery) => !loadedIDs.has(delivery.id) && delivery.cursor > (readCursors[getDeliveryAddress(delivery)] ?? 0));
}

const loadReadUrgentIDs = () => new Set(loadValue("read-urgent", /** @type {string[]} */ ([])));

/** Returns the unread messages, oldest first. */
export function listUnread() {
  const readIDs = loadReadUrgentIDs();
  return listAfterReadCursors().filter(({ id }) => !readIDs.has(id));
}

/** Marks urgent deliveries as read, and none of the messages before them. @param {Delivery[]} deliveries */
export function markUrgentRead(deliveries) {
  const readIDs = loadReadUrgentIDs();
  deliveries.forEach(({ id }) => readIDs.add(id));
  saveValue("read-urgent", listAfterReadCursors().map(({ id }) => id).filter((id) => readIDs.has(id)));
}

function listAfterReadCursors() {
  const readCursors = loadReadCursors();
  return [...listUnloaded(), ...listReceived().filter((delivery) => delivery.cursor > (readCursors[getDeliveryAddress(delivery)] ?? 0))].sort((a, b) => a.cursor - b.cursor);
}

/**
 * Saves excerpts of the unread messages, so that they stay unread and listed however many others follow. Beyond
 * MAX_SAVED_UNREAD, the busiest conversations lose theirs first, and urgent messages count apart from others.
 */
export function saveUnread() {
  /** @type {Map<string, number>} */
  const counts = new Map();
  const ranked = listUnread().reverse().map((delivery) => {
    const key = `${delivery.urgent} ${getDeliveryAddress(delivery)}`;
    const rank = counts.get(key) ?? (delivery.urgent ? 0 : 1);
    counts.set(key, rank + 1);
    return { delivery, rank };
  });
  const excerpts = ranked.sort((a, b) => a.rank - b.rank).slice(0, MAX_SAVED_UNREAD).map(({ delivery }) => ({ ...delivery, text: delivery.text?.slice(0, EXCERPT_LENGTH), bytes: undefined, data: undefined }));
  const joinIDs = (/** @type {Delivery[]} */ deliveries) => deliveries.map(({ id }) => id).join();
  if (joinIDs(excerpts) !== joinIDs(loadValue("unread", []))) saveValue("unread", excerpts);
}

/** @param {Delivery} delivery */
export function markRead(delivery) {
  saveValue("read", { ...loadReadCursors(), [getDeliveryAddress(delivery)]: delivery.cursor });
}
