// Groups chat and photos by conversation. A conversation is identified by its address.

import { TEAM_PREFIX } from "./contacts.js";
import { IMAGE_PREFIX, TEXT_PREFIX } from "./format.js";
import { inbox } from "./inbox.js";
import { listSent, listUnsent } from "./outgoing.js";
import { state } from "./state.js";
import { loadValue, saveValue } from "./storage.js";

// A team's conversation also goes to the latest MAX_GUESTS outsiders who wrote to it within GUEST_LIFETIME_MS.
const MAX_GUESTS = 10;
const GUEST_LIFETIME_MS = 12 * 3600_000;
const MAX_SAVED_UNREAD = 500;
const MAX_SAVED_TEAM_SENDERS = 500;
export const EXCERPT_LENGTH = 200;

/** @param {Content & {has_file?: boolean}} content */
export const isPhoto = ({ content_type = "", bytes, has_file: hasFile }) => content_type.startsWith(IMAGE_PREFIX) && Boolean(bytes || hasFile);
/** @param {Content} content */
const isChat = (content) => isPhoto(content) || (content.content_type ?? TEXT_PREFIX).startsWith(TEXT_PREFIX) && Boolean(content.text);
/** @param {string} channel */
const getChannelAddress = (channel) => (channel === "all" ? channel : TEAM_PREFIX + channel);
/** @param {Delivery} delivery */
export const getDeliveryAddress = (delivery) => (delivery.channel ? getChannelAddress(delivery.channel) : delivery.from.address);

function listReceived() {
  const deliveries = [...inbox.chat.deliveries, ...inbox.photos.deliveries];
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

/** @typedef {Pick<Delivery, "from" | "received_at"> & {address: string}} TeamSender the latest message of one sender to the team with address */

const loadTeamSenders = () => loadValue("team-senders", /** @type {TeamSender[]} */ ([]));

/** Returns the senders of the loaded team messages, of added and the saved ones, oldest first. @param {Delivery[]} added @returns {TeamSender[]} */
function listTeamSenders(added = []) {
  const loaded = [...added, ...listReceived()].map((delivery) => ({ address: getDeliveryAddress(delivery), from: delivery.from, received_at: delivery.received_at }));
  const senders = new Map();
  for (const sender of [...loadTeamSenders(), ...loaded.filter(({ address }) => address.startsWith(TEAM_PREFIX))]) {
    const key = `${sender.address} ${sender.from.address}`;
    if (!(Date.parse(senders.get(key)?.received_at) > Date.parse(sender.received_at))) senders.set(key, sender);
  }
  return [...senders.values()].sort((a, b) => Date.parse(a.received_at) - Date.parse(b.received_at));
}

/** Saves who wrote to each team, so that its guests are known however many other messages follow. @param {Delivery[]} added those outside the lists */
export function saveTeamSenders(added = []) {
  const senders = listTeamSenders(added).slice(-MAX_SAVED_TEAM_SENDERS);
  if (JSON.stringify(senders) !== JSON.stringify(loadTeamSenders())) saveValue("team-senders", senders);
}

/** Whether address is a team's, and the handheld may have messages that the lists do not hold. @param {string} address */
export const mayLackGuests = (address) => address.startsWith(TEAM_PREFIX) && Object.values(inbox).some(({ isLoaded, hasEarlier }) => !isLoaded || hasEarlier);

/** Returns the outsiders who wrote to a team, and so must get its answers. @param {string} address */
export const listGuests = (address) => selectGuests(address, listTeamSenders().filter((sender) => sender.address === address));

/** @param {string} address @param {Pick<Delivery, "from" | "received_at">[]} deliveries each sender's latest one to that team, oldest first */
export function selectGuests(address, deliveries) {
  const newestTime = Date.parse(deliveries.at(-1)?.received_at ?? "");
  const guests = deliveries.filter(({ from, received_at }) => TEAM_PREFIX + from.team !== address && newestTime - Date.parse(received_at) < GUEST_LIFETIME_MS);
  const latest = [...new Map(guests.reverse().map(({ from }) => [from.address, from])).values()].slice(0, MAX_GUESTS);
  return latest.filter((guest) => state.contacts.length === 0 || state.contacts.some(({ id }) => id === guest.id)); // not revoked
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
 * It also saves the teams' senders, which must outlast the lists too.
 */
export function saveUnread() {
  saveTeamSenders();
  /** @type {Map<string, number>} */
  const counts = new Map();
  const ranked = listUnread().reverse().map((delivery) => {
    const key = `${delivery.urgent} ${getDeliveryAddress(delivery)}`;
    const rank = counts.get(key) ?? (delivery.urgent ? 0 : 1);
    counts.set(key, rank + 1);
    return { delivery, rank };
  });
  const excerpts = ranked.sort((a, b) => a.rank - b.rank).slice(0, MAX_SAVED_UNREAD).map(({ delivery }) => ({ ...delivery, text: delivery.text?.slice(0, EXCERPT_LENGTH), bytes: undefined }));
  const joinIDs = (/** @type {Delivery[]} */ deliveries) => deliveries.map(({ id }) => id).join();
  if (joinIDs(excerpts) !== joinIDs(loadValue("unread", []))) saveValue("unread", excerpts);
}

/** @param {Delivery} delivery */
export function markRead(delivery) {
  saveValue("read", { ...loadReadCursors(), [getDeliveryAddress(delivery)]: delivery.cursor });
}
