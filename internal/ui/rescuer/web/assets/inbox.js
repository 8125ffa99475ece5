// The received texts, photos and files. Maydays, findings and markers come from the incident log instead.

import { formatQuery, isRefusal, requestJSON, sleep } from "./api.js";
import { BUILT_IN_PREFIX, IMAGE_PREFIX, TEXT_PREFIX } from "./format.js";
import { scheduleRender, state } from "./state.js";
import { loadValue, saveValue } from "./storage.js";

const MAX_PAGE_LENGTH = 1000;
const PHOTO_PAGE_LENGTH = 30;
const RETRY_DELAY_MS = 1000;
// Collects a flood of messages into few requests and renderings.
const POLL_PAUSE_MS = 200;
const LONG_POLL_SECONDS = 15;
const LONG_POLL_TIMEOUT_MS = 25_000;
const BUILT_IN_TYPES = ["mayday", "survivor", "marker", "response"].map((name) => `${BUILT_IN_PREFIX}${name}+json`);

/** Every other type, even one with BUILT_IN_PREFIX, is chat: a text, a photo or a file. @param {string} contentType */
export const isBuiltInType = (contentType) => BUILT_IN_TYPES.includes(contentType);

/** Returns the ordered and the flagged deliveries of a page, oldest first. @param {{deliveries: Delivery[], repeats?: Delivery[]}} page */
const listEntries = ({ deliveries, repeats = [] }) => deliveries.concat(repeats.filter(({ flag }) => flag)).sort((a, b) => a.cursor - b.cursor);

/** Keeps the last entry of each message. One that came early gets a second entry behind its predecessors. @param {Delivery[]} entries */
function removeReplaced(entries) {
  const latest = new Map(entries.map((entry) => [entry.id, entry]));
  return entries.filter((entry) => latest.get(entry.id) === entry);
}

/** A DeliveryList holds a consecutive range of the deliveries of one type, up to the newest. */
class DeliveryList {
  /** @type {Delivery[]} oldest first */
  deliveries = [];
  hasEarlier = false;
  isLoaded = false;
  #typePrefix;
  #pageLength;
  #capacity = 0;
  #before = 0; // the cursor at which the range starts
  /** @type {Promise<void> | null} */
  #loading = null;

  /** @param {string} typePrefix empty for the files, which are all other types that swarmnet does not define @param {number} pageLength */
  constructor(typePrefix, pageLength) {
    this.#typePrefix = typePrefix;
    this.#pageLength = pageLength;
  }

  /** Loads the pages from cursor back to readCursor, and at least one. @param {number} cursor @param {number} readCursor */
  async start(cursor, readCursor) {
    this.#before = cursor + 1;
    while (!this.isLoaded || (this.hasEarlier && this.#before > readCursor + 1)) await this.loadEarlier().catch(() => sleep(RETRY_DELAY_MS));
  }

  /** Prepends one page. Concurrent calls share the request. */
  loadEarlier() {
    return (this.#loading ??= this.#requestEarlier().finally(() => (this.#loading = null)));
  }

  async #requestEarlier() {
    const query = formatQuery({ before: this.#before, content_type: this.#typePrefix, files: !this.#typePrefix || undefined, limit: this.#pageLength });
    const page = await requestJSON(`${state.basePath}/inbox/history?${query}`);
    const [entries, knownIDs] = [listEntries(page), new Set(this.deliveries.map(({ id }) => id))];
    this.hasEarlier = page.more;
    this.#before = entries[0]?.cursor ?? this.#before;
    this.#capacity += this.#pageLength;
    this.deliveries = removeReplaced(entries.filter(({ id }) => !knownIDs.has(id))).concat(this.deliveries);
    this.isLoaded = true;
    scheduleRender();
  }

  /** Adds the new deliveries of this type. @param {Delivery[]} deliveries */
  append(deliveries) {
    const matching = deliveries.filter((delivery) => findList(delivery) === this);
    const knownIDs = new Set(matching.length ? this.deliveries.map(({ id }) => id) : []);
    if (matching.length) this.deliveries = removeReplaced(this.deliveries.concat(matching.filter(({ id, was_early: wasEarly }) => wasEarly || !knownIDs.has(id))));
  }

  /** Lowers the cursors above cursor, so that the deliveries of a lost disk precede all later ones. @param {number} cursor */
  rewind(cursor) {
    this.#before = Math.min(this.#before, cursor + 1);
    this.deliveries = limitCursors(this.deliveries, cursor);
  }

  /** Drops the oldest deliveries of a list that has twice its capacity. */
  trim() {
    if (!this.isLoaded || this.#loading || this.deliveries.length < 2 * this.#capacity) return;
    this.deliveries = this.deliveries.slice(-this.#capacity);
    this.#before = this.deliveries[0].cursor;
    this.hasEarlier = true;
  }
}

/** @param {Delivery[]} deliveries @param {number} maxCursor */
export const limitCursors = (deliveries, maxCursor) => deliveries.map((delivery) => ({ ...delivery, cursor: Math.min(delivery.cursor, maxCursor) }));

export const inbox = { chat: new DeliveryList(TEXT_PREFIX, MAX_PAGE_LENGTH), photos: new DeliveryList(IMAGE_PREFIX, PHOTO_PAGE_LENGTH), files: new DeliveryList("", PHOTO_PAGE_LENGTH) };
export const inboxLists = Object.values(inbox);

/** Returns undefined for a type that swarmnet defines. @param {Delivery} delivery @returns {DeliveryList | undefined} */
export function findList({ content_type: contentType }) {
  const hasPrefix = (/** @type {string} */ prefix) => contentType.toLowerCase().startsWith(prefix);
  return hasPrefix(TEXT_PREFIX) ? inbox.chat : hasPrefix(IMAGE_PREFIX) ? inbox.photos : isBuiltInType(contentType) ? undefined : inbox.files;
}

/**
 * Requests the page after cursor. A hidden page holds no request open, because a browser opens at most
 * six connections to one HTTP/1.1 server.
 * @param {number} cursor
 * @param {boolean} hasReadEarlier acknowledges every entry up to cursor
 */
async function pollInbox(cursor, hasReadEarlier) {
  if (document.hidden) await sleep(RETRY_DELAY_MS);
  const controller = new AbortController();
  document.addEventListener("visibilitychange", () => controller.abort(), { signal: controller.signal });
  const query = formatQuery({ after: cursor, read_earlier: String(hasReadEarlier), limit: MAX_PAGE_LENGTH, wait: document.hidden ? 0 : LONG_POLL_SECONDS });
  return requestJSON(`${state.basePath}/inbox?${query}`, { controller, timeoutMS: LONG_POLL_TIMEOUT_MS }).finally(() => controller.abort());
}

/** Returns the cursor that precedes the entries of page. @param {{deliveries: Delivery[], repeats?: Delivery[], next_cursor: number}} page */
const getStartCursor = (page) => Math.min(page.next_cursor, ...page.deliveries.concat(page.repeats ?? []).map(({ cursor }) => cursor - 1));

/** Returns the cursor at which the inbox resumes if it has a gap after savedCursor, or else null. @param {number} savedCursor */
async function findGap(savedCursor) {
  while (savedCursor !== state.status.inbox_cursor) {
    const page = await requestJSON(`${state.basePath}/inbox?after=${savedCursor}&limit=1`).catch((error) => error);
    if (!(page instanceof Error)) return page.gap ? getStartCursor(page) : null;
    // An unreadable entry must not block the later ones.
    if (isRefusal(page) && page.status >= 500 && page.code !== "unavailable") return Math.min(savedCursor, state.status.inbox_read_cursor);
    await sleep(RETRY_DELAY_MS);
  }
  return null;
}

/**
 * Loads what this browser has not had, and appends each later delivery, for as long as the page lives.
 * @param {(deliveries: Delivery[]) => void} onReceived is called before the deliveries are acknowledged or dropped from the lists
 * @param {(cursor: number) => void} onGap gets the cursor at which the inbox resumes; a higher one may be of a lost disk
 */
export async function followInbox(onReceived, onGap) {
  const handleGap = (/** @type {number} */ startCursor) => {
    state.hasInboxGap = true;
    onGap(startCursor);
    inboxLists.forEach((list) => list.rewind(startCursor));
  };
  const gapCursor = await findGap(loadValue("received-cursor", state.status.inbox_cursor));
  if (gapCursor !== null) handleGap(gapCursor);
  const firstCursor = Math.min(state.status.inbox_read_cursor, loadValue("received-cursor", Infinity), gapCursor ?? Infinity);
  let cursor = state.status.inbox_cursor;
  let isLoaded = false;
  const consumeLists = (/** @type {Delivery[]} */ deliveries) => {
    onReceived(deliveries);
    saveValue("received-cursor", cursor);
    isLoaded = true;
  };
  Promise.all(inboxLists.map((list) => list.start(cursor, firstCursor))).then(() => consumeLists([]));
  for (;;) {
    const page = await pollInbox(cursor, isLoaded).catch(() => sleep(RETRY_DELAY_MS)); // the status poller reports a lost connection
    if (!page) continue;
    cursor = page.next_cursor;
    if (page.gap) handleGap(getStartCursor(page));
    inboxLists.forEach((list) => list.append(listEntries(page)));
    if (isLoaded) consumeLists(page.deliveries.concat(page.repeats ?? []));
    if (isLoaded) inboxLists.forEach((list) => list.trim());
    scheduleRender();
    if (!page.more) await sleep(POLL_PAUSE_MS);
  }
}
