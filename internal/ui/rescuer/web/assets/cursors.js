// The inbox cursors that this browser has saved. After a restore, those of the lost disk can exceed those of new entries.

import { getDeliveryAddress, listUnread } from "./conversations.js";
import { limitCursors } from "./inbox.js";
import { loadValue, saveValue } from "./storage.js";

/** Makes every entry after cursor count as unseen. An unread message of the lost disk moves to cursor, and stays unread. @param {number} cursor */
export function rewindSavedCursors(cursor) {
  const readCursors = { ...loadValue("read", /** @type {Record<string, number>} */ ({})) };
  const limitReadCursor = (/** @type {string} */ address, /** @type {number} */ maxCursor) => (readCursors[address] = Math.min(readCursors[address] ?? 0, maxCursor));
  for (const address of Object.keys(readCursors)) limitReadCursor(address, cursor);
  for (const delivery of listUnread()) if (delivery.cursor > cursor) limitReadCursor(getDeliveryAddress(delivery), cursor - 1);
  saveValue("read", readCursors);
  saveValue("unread", limitCursors(loadValue("unread", []), cursor));
  for (const name of ["dismissed-endings.mayday", "dismissed-endings.survivor"]) saveValue(name, loadValue(name, /** @type {{cursor: number}[]} */ ([])).filter((ending) => ending.cursor <= cursor));
  for (const name of ["seen-alerts", "first-cursor", "answer-cursor", "ended-cursor.mayday", "ended-cursor.survivor"]) if (loadValue(name, 0) > cursor) saveValue(name, cursor);
}
