// The chat view of both pages: the list of conversations, and the open one.

import { requestJSON, sleep } from "./api.js";
import { appendToDraft, createComposer } from "./composer.js";
import { TEAM_PREFIX, getTitle, listContacts, searchAddresses } from "./contacts.js";
import { EXCERPT_LENGTH, formatContent, getDeliveryAddress, groupMessages, isPhoto, listUnloaded, listUnread, markRead, markUrgentRead } from "./conversations.js";
import { createNode, getElement, render } from "./dom.js";
import { createFile } from "./file-card.js";
import { MAYDAY, describePhones, describeProgress, formatCaution, formatMissing, formatName, formatTime } from "./format.js";
import { addToOutbox, hasEarlierOutbox, loadEarlierOutbox, rosterPoller } from "./handheld.js";
import { findList, inbox, inboxLists } from "./inbox.js";
import { findIncident } from "./incidents.js";
import { getRoute, leaveRoute, navigate } from "./navigation.js";
import { discardUnsent, retryUnsent } from "./outgoing.js";
import { createResponses } from "./responses.js";
import { onChange, scheduleRender, state } from "./state.js";
import { createLazyImage, createPictureButton, getAttachmentPath, getDataURL, isUndecodable } from "./viewer.js";
import { createActionButton, createCount, createLabel, runAction } from "./widgets.js";

/** @typedef {import("./conversations.js").Entry} Entry */

const MESSAGE_PAGE_LENGTH = 300;
const RETRY_DELAY_MS = 1000;
const END_TOLERANCE_PIXELS = 60;
// A message counts as read once the screen shows all of it, or this much.
const READABLE_HEIGHT_PIXELS = 80;
// Every browser decodes these. Any other picture, such as HEIC or TIFF, is offered as a file.
const DISPLAYABLE_TYPE = /^image\/(jpe?g|png|gif|webp|bmp|svg)/i;

let query = "";
// The conversation that was just opened, until it has scrolled to its latest unread urgent message.
let revealAddress = "";
// The list follows new messages until the user scrolls up. A banner that shrinks it changes nothing.
let view = { address: "", shownLimit: MESSAGE_PAGE_LENGTH, isFollowing: true, scrollTop: 0 };

/** @param {string} address */
export function openConversation(address) {
  query = "";
  view.isFollowing = true;
  revealAddress = address;
  navigate({ tab: "chat", conversation: address });
}

/** @param {Map<string, Entry[]>} conversations @param {string[]} unreadAddresses */
function listAddresses(conversations, unreadAddresses) {
  const { team, address: ownAddress } = state.status;
  /** @param {(contact: Contact) => unknown} predicate */
  const selectAddresses = (predicate) => listContacts().filter(predicate).map(({ address }) => address);
  /** @param {string} address */
  const getLatestTime = (address) => conversations.get(address)?.at(-1)?.time ?? 0;
  const addresses = query.trim() ? searchAddresses(query) : [
    ...(team ? [TEAM_PREFIX + team] : []), "all", ...selectAddresses((contact) => contact.command_post && !contact.phone),
    ...[...conversations.keys()].sort((a, b) => getLatestTime(b) - getLatestTime(a)), ...unreadAddresses, ...selectAddresses((contact) => team && contact.team === team),
  ];
  return [...new Set(addresses)].filter((address) => address !== ownAddress || conversations.has(address));
}

/** @param {Map<string, Entry[]>} conversations @param {Delivery[]} unread */
function createIndex(conversations, unread) {
  /** @type {Map<string, Delivery[]>} */
  const unreadByAddress = new Map(unread.map((delivery) => [getDeliveryAddress(delivery), []]));
  unread.forEach((delivery) => unreadByAddress.get(getDeliveryAddress(delivery))?.push(delivery));
  /** @param {string} address */
  const createButton = (address) => {
    const excerpt = unreadByAddress.get(address)?.at(-1);
    const latest = conversations.get(address)?.at(-1) ?? (excerpt && { received: excerpt, message: excerpt });
    return createNode("button.conversation.row", { key: address, click: () => openConversation(address) },
      createNode("span.grow", {},
        createNode("h3.single-line", {}, getTitle(address)),
        latest && createNode("p.muted.single-line", {}, `${latest.received ? formatName(latest.received.from) : "You"}: ${formatContent(latest.message).slice(0, EXCERPT_LENGTH)}`)),
      createCount(unreadByAddress.get(address)?.length ?? 0));
  };
  /** @param {{target: HTMLInputElement}} event */
  const setQuery = ({ target }) => {
    query = target.value;
    scheduleRender();
  };
  const label = "Find a person or team";
  return createNode("div.pane", { key: "index" },
    createNode("div.controls", {}, createNode("input", {
      id: "contact-search", type: "search", value: query, placeholder: label, "aria-label": label, autocomplete: "off", input: setQuery, focus: () => rosterPoller.refresh(),
    })),
    createNode("div.list", { id: "conversation-list", "data-empty": "No callsign or team matches." }, listAddresses(conversations, [...unreadByAddress.keys()]).map(createButton)));
}

/** @param {Message} sent */
function createProgress(sent) {
  const editText = () => {
    appendToDraft(view.address, sent);
    discardUnsent(sent.id);
  };
  return [
    [describeProgress(sent), ...describePhones(sent)].map((label) => createLabel(label)),
    (sent.urgent || (sent.recipient_count ?? 0) > 1 && sent.channel !== "all") && formatMissing(sent) && createNode("p.muted", {}, formatMissing(sent)),
    sent.revoked && (sent.channel !== "all" || sent.content_type !== MAYDAY) && [
      createLabel({ style: "problem", text: `Revoked before receiving it: ${sent.revoked.map(formatName).join(", ")}` }),
      createActionButton("Send to the replacement", () => requestJSON(`${state.basePath}/messages/${sent.id}/resend`, { method: "POST" }).then(addToOutbox), { key: `resend ${sent.id}` }),
    ],
    sent.to && sent.state === "rejected" && createNode("div.row", {},
      createNode("button", { click: () => retryUnsent(sent.id) }, "Retry"),
      sent.text && createNode("button", { click: editText }, "Edit"),
      createNode("button", { click: () => discardUnsent(sent.id) }, "Discard")),
  ];
}

/** A large photo shows its thumbnail until the attachment has arrived. @param {Content} content */
function createPhoto({ bytes = "", content_type, attachment }) {
  const src = getDataURL(bytes, content_type);
  return attachment ? createLazyImage(getAttachmentPath(attachment), "Photo", src) : createNode("img", { src, alt: "Photo" });
}

/** @param {Delivery | Message} message @param {string} author */
function createContent(message, author) {
  if (isPhoto(message) && isUndecodable(createPhoto(message))) return [createNode("p.notice", {}, "This photo is damaged and cannot be shown."), !message.attachment && createFile(message)];
  if (!isPhoto(message) || message.bytes && !DISPLAYABLE_TYPE.test(message.content_type ?? "")) return message.text === undefined ? createFile(message) : createNode("p.text", {}, message.text);
  return [
    createPictureButton("photo", createPhoto(message), `Photo from ${author}`),
    message.original_size && createNode("p.muted", {}, `Reduced from ${message.original_size.replace("x", "×")} pixels. Small details may be lost.`),
  ];
}

/** @param {Entry} entry */
function createMessageCard({ message, received, sent }) {
  const author = received && formatName(received.from);
  // The owner gets the messages for a callsign that is not paired.
  const addressees = received?.to?.some(({ address }) => address === state.status.address) ? [] : received?.to ?? [];
  return createNode(`article.card.message.${sent ? "own" : ""}.${message.urgent ? "urgent" : ""}`, { key: message.id, id: received && `received-${received.id}` },
    createNode("p.muted", {},
      message.urgent && createNode("strong.urgent-label", {}, "URGENT "),
      author && createNode("strong", {}, createNode("bdi", {}, author), " "),
      addressees.length && createNode("strong", {}, `to ${addressees.map(formatName).join(", ")} `),
      formatTime(message.sent_at)),
    received && formatCaution(received) && createLabel({ style: "waiting", text: formatCaution(received) }),
    createContent(message, author ?? "you"),
    sent && createProgress(sent),
    message.urgent && createResponses(findIncident(message.id)));
}

const hasEarlierInbox = () => inboxLists.some(({ hasEarlier }) => hasEarlier);

/** Whether the handheld may have unread messages of address that the lists do not hold. @param {string} address */
function hasUnloaded(address) {
  return listUnloaded().some((delivery) => getDeliveryAddress(delivery) === address && findList(delivery)?.hasEarlier);
}

/** Loads history until the open conversation has its unread messages and more than it shows, or none is left. */
async function showEarlier() {
  const opened = view;
  const countMessages = () => groupMessages().get(opened.address)?.length ?? 0;
  const shownCount = Math.min(opened.shownLimit, countMessages());
  await loadEarlierOutbox();
  while (opened === view && hasEarlierInbox() && (countMessages() <= shownCount || hasUnloaded(opened.address))) {
    await Promise.all(inboxLists.map((list) => list.hasEarlier && list.loadEarlier()));
  }
  if (opened !== view) return;
  const list = getElement("message-list");
  const distanceToEnd = list.scrollHeight - list.scrollTop;
  view.shownLimit = shownCount + MESSAGE_PAGE_LENGTH;
  renderChat();
  list.scrollTop = list.scrollHeight - distanceToEnd;
}

/** Returns the loaders of the lists that may lack messages between the shown ones, because each list reaches back to another time. @param {Entry[]} shown */
function listGapLoaders(shown) {
  const [firstTime, firstCursor] = [shown[0]?.time ?? Infinity, shown.find(({ received }) => received)?.received?.cursor ?? Infinity];
  const lists = inboxLists.filter(({ hasEarlier, deliveries: [oldest] }) => (
    hasEarlier && shown.length && (!oldest || oldest.cursor > firstCursor || Date.parse(oldest.received_at) > firstTime)));
  const hasOutboxGap = hasEarlierOutbox() && Date.parse(state.outbox.at(-1)?.sent_at ?? "") > firstTime;
  return [...lists.map((list) => () => list.loadEarlier()), ...(hasOutboxGap ? [loadEarlierOutbox] : [])];
}

/** @param {Entry[]} entries */
function fillGaps(entries) {
  const loaders = listGapLoaders(entries.slice(-view.shownLimit));
  if (loaders.length && !state.error) runAction("fill gaps", () => Promise.all(loaders.map((load) => load())).catch(() => sleep(RETRY_DELAY_MS)));
}

/** Whether card is on the screen, with nothing over it. @param {HTMLElement} list @param {Element | null} card */
function isCardReadable(list, card) {
  if (!card) return false;
  const [bounds, box] = [list, card].map((element) => element.getBoundingClientRect());
  const [top, bottom] = [Math.max(box.top, bounds.top, 0), Math.min(box.bottom, bounds.bottom, innerHeight)];
  const isUncovered = (/** @type {number} */ y) => list.contains(document.elementFromPoint(box.left + box.width / 2, y));
  const height = Math.min(box.height, READABLE_HEIGHT_PIXELS) - 2; // the rectangles have fractions of a pixel
  return bottom - top >= height && isUncovered(bottom - height + 1) && isUncovered(bottom - 1);
}

/** @param {HTMLElement} list */
function trackScroll(list) {
  const isAtEnd = list.scrollHeight - list.scrollTop - list.clientHeight < END_TOLERANCE_PIXELS;
  view.isFollowing = isAtEnd || view.isFollowing && list.scrollTop >= view.scrollTop;
  view.scrollTop = list.scrollTop;
}

/** @param {Entry[]} entries */
function createConversation(entries) {
  const opened = view;
  const followLatest = () => Object.assign(opened, { isFollowing: true, scrollTop: 0 });
  const hasEarlier = entries.length > view.shownLimit || hasEarlierInbox() || hasEarlierOutbox();
  return createNode("div.pane", { key: view.address, id: "conversation" },
    createNode("div.controls.row", {},
      createNode("button", { "aria-label": "Back to all conversations", click: () => leaveRoute("conversation") }, "‹ Back"),
      createNode("h2", {}, getTitle(view.address))),
    createNode("div.list", { id: "message-list", role: "log", "data-empty": inbox.chat.isLoaded ? "No messages yet." : "Loading…", scroll: scheduleRender },
      hasEarlier && createActionButton("Show earlier messages", showEarlier),
      entries.slice(-view.shownLimit).map(createMessageCard)),
    createComposer(view.address, followLatest));
}

/** @param {Delivery} delivery */
const findCard = ({ id }) => document.getElementById(`received-${id}`);

/** Scrolls list to delivery, if it is one of entries and not readable. @param {HTMLElement} list @param {Entry[]} entries @param {Delivery} delivery */
function revealMessage(list, entries, delivery) {
  const index = entries.findIndex(({ received }) => received?.id === delivery.id);
  if (index < 0 || isCardReadable(list, findCard(delivery))) return;
  view.shownLimit = Math.max(view.shownLimit, entries.length - index);
  render(getElement("chat"), createConversation(entries));
  findCard(delivery)?.scrollIntoView({ block: "nearest" });
  Object.assign(view, { isFollowing: false, scrollTop: list.scrollTop });
}

function renderChat() {
  if (!state.status.address) return;
  const { conversation: address = "", overlay } = getRoute();
  const [conversations, unread] = [groupMessages(), listUnread()];
  if (address !== view.address) view = { address, shownLimit: MESSAGE_PAGE_LENGTH, isFollowing: true, scrollTop: 0 };
  else if (getElement("message-list")?.offsetParent) trackScroll(getElement("message-list"));
  render(getElement("chat-count"), createCount(unread.length));
  render(getElement("chat"), address ? createConversation(conversations.get(address) ?? []) : createIndex(conversations, unread));
  const list = getElement("message-list");
  if (!list?.offsetParent) return;
  const entries = conversations.get(address) ?? [];
  fillGaps(entries);
  if (view.isFollowing) {
    list.scrollTop = list.scrollHeight;
    view.scrollTop = list.scrollTop;
  }
  if (overlay || document.hidden || !inboxLists.every(({ isLoaded }) => isLoaded)) return;
  updateReadState(list, entries, unread.filter((delivery) => getDeliveryAddress(delivery) === address));
}

/**
 * An urgent message is read once it was on the screen itself. The others are read once the end was, and no urgent one is left.
 * @param {HTMLElement} list @param {Entry[]} entries @param {Delivery[]} unread those of the open conversation
 */
function updateReadState(list, entries, unread) {
  const isComplete = !hasUnloaded(view.address);
  const loadedIDs = new Set(entries.map(({ received }) => received?.id));
  const urgent = unread.filter((delivery) => delivery.urgent && loadedIDs.has(delivery.id));
  const [newest, newestUrgent] = [unread.at(-1), urgent.at(-1)];
  const isEndReadable = view.isFollowing && isCardReadable(list, list.lastElementChild);
  if (isComplete && revealAddress === view.address) {
    revealAddress = "";
    if (newestUrgent) revealMessage(list, entries, newestUrgent);
  }
  const readable = urgent.filter((delivery) => isCardReadable(list, findCard(delivery)));
  if (newest && isComplete && isEndReadable && readable.length === urgent.length) markRead(newest);
  else if (readable.length) markUrgentRead(readable);
  if (!isComplete && (isEndReadable || revealAddress === view.address) && !state.error) runAction("Show earlier messages", showEarlier);
}

onChange(renderChat);
new ResizeObserver(scheduleRender).observe(getElement("chat"));
document.addEventListener("visibilitychange", scheduleRender);
