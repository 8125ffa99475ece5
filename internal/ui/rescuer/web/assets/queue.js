// Queues that outlast a page load, and that the tabs of one browser share. Each entry has its own storage key,
// because two tabs that rewrote one list at the same time would lose an entry.

import { scheduleRender } from "./state.js";
import { getStorageKey } from "./storage.js";

/** @template T */
export class SavedQueue {
  #name;
  #getID;
  #prefix = "";
  /** @type {Map<string, {order: number, value: T}>} by storage key */
  #entries = new Map();
  /** @type {Set<string>} the storage keys of the entries that only this page has */
  #unsavedKeys = new Set();
  /** @type {T[] | null} */
  #sorted = null;
  #lastOrder = 0;

  /** @param {string} name @param {(value: T) => string} getID */
  constructor(name, getID) {
    this.#name = name;
    this.#getID = getID;
    addEventListener("storage", ({ key }) => this.#prefix && key?.startsWith(this.#prefix) && this.#readEntry(key));
    addEventListener("pageshow", ({ persisted }) => persisted && this.#readEntries()); // a cached page got no events
  }

  /** @param {string} key */
  #readEntry(key) {
    const entry = JSON.parse(localStorage.getItem(key) ?? "null");
    if (entry) this.#entries.set(key, entry);
    else this.#entries.delete(key);
    this.#lastOrder = Math.max(this.#lastOrder, entry?.order ?? 0);
    this.#unsavedKeys.delete(key);
    this.#sorted = null;
  }

  #readEntries() {
    const keys = new Set([...Object.keys(localStorage), ...this.#entries.keys()]);
    keys.forEach((key) => key.startsWith(this.#prefix) && !this.#unsavedKeys.has(key) && this.#readEntry(key));
  }

  /** Reads the queue once the rescuer is known. Earlier versions saved it as one array. */
  #open() {
    const listKey = getStorageKey(this.#name);
    if (this.#prefix === `${listKey}.`) return;
    this.#prefix = `${listKey}.`;
    this.#readEntries();
    /** @type {T[]} */
    const values = JSON.parse(localStorage.getItem(listKey) ?? "[]");
    localStorage.removeItem(listKey); // frees the space for its entries
    values.forEach((value) => this.saveValue(value));
  }

  /** @returns {T[]} oldest first; they must not be modified */
  listValues() {
    this.#open();
    return (this.#sorted ??= [...this.#entries.values()].sort((a, b) => a.order - b.order).map(({ value }) => value));
  }

  /** @param {string} id */
  findValue(id) {
    this.#open();
    return this.#entries.get(this.#prefix + id)?.value;
  }

  /** Whether the entry outlasts this page. @param {string} id */
  isSaved(id) {
    return !this.#unsavedKeys.has(this.#prefix + id);
  }

  /** Appends value, or replaces the entry with its ID. @param {T} value @param {boolean} isShared false keeps it in this page's memory */
  saveValue(value, isShared = true) {
    this.#open();
    const key = this.#prefix + this.#getID(value);
    const entry = { order: this.#entries.get(key)?.order ?? ++this.#lastOrder, value };
    this.#entries.set(key, entry);
    this.#sorted = null;
    this.#unsavedKeys.add(key);
    scheduleRender();
    if (!isShared) return;
    try {
      localStorage.setItem(key, JSON.stringify(entry));
      this.#unsavedKeys.delete(key);
    } catch (error) {
      console.warn(`an entry of ${this.#name} was not saved`, error);
    }
  }

  /** Changes an entry, unless it has been deleted. @param {string} id @param {Partial<T>} changes */
  updateValue(id, changes) {
    const value = this.findValue(id);
    if (value) this.saveValue({ ...value, ...changes }, this.isSaved(id));
  }

  /** @param {string} id */
  deleteValue(id) {
    this.#open();
    localStorage.removeItem(this.#prefix + id);
    this.#readEntry(this.#prefix + id);
    scheduleRender();
  }
}
