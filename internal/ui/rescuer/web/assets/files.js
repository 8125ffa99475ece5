// The chosen images and photos, kept in IndexedDB until they are no longer needed, so that they outlast a reload.

import { sleep } from "./api.js";

const STORE_NAME = "files";
const STORAGE_EVENT_DELAY_MS = 2000;

/** @type {Map<string, Blob>} the files that are not, or not yet, in the database */
const unsavedFiles = new Map();

/** @type {Promise<IDBDatabase>} */
const database = new Promise((resolve, reject) => {
  const request = indexedDB.open("swarmnet", 1);
  request.onupgradeneeded = () => request.result.createObjectStore(STORE_NAME);
  request.onsuccess = () => resolve(request.result);
  request.onerror = () => reject(request.error);
});

/**
 * Returns the result of one request once its transaction has committed, or undefined if it failed, as it
 * does on a full disk or in private browsing.
 * @param {IDBTransactionMode} mode
 * @param {(store: IDBObjectStore) => IDBRequest} createRequest
 */
function runTransaction(mode, createRequest) {
  return database.then((opened) => new Promise((resolve, reject) => {
    const transaction = opened.transaction(STORE_NAME, mode);
    const request = createRequest(transaction.objectStore(STORE_NAME));
    transaction.oncomplete = () => resolve(request.result);
    transaction.onabort = () => reject(transaction.error);
  })).catch((error) => console.warn("file storage failed", error));
}

export const hasUnsavedFiles = () => unsavedFiles.size > 0;

/** Returns whether the file outlasts the page. @param {string} key @param {Blob} file */
export async function saveFile(key, file) {
  unsavedFiles.set(key, file);
  const isSaved = Boolean(await runTransaction("readwrite", (store) => store.put(file, key)));
  if (isSaved) unsavedFiles.delete(key);
  return isSaved;
}

/** @param {string} key @returns {Promise<Blob | undefined>} */
export const loadFile = async (key) => unsavedFiles.get(key) ?? runTransaction("readonly", (store) => store.get(key));

/**
 * Returns the text of a queue entry's file. It reports a missing one only after STORAGE_EVENT_DELAY_MS, because
 * a tab learns that another has deleted the file before it learns that the entry is deleted too.
 * @param {string} key @param {Blob} [file] the content, if the caller has it
 */
export async function loadEntryText(key, file) {
  const text = await (file ?? await loadFile(key))?.text().catch(() => undefined);
  if (text === undefined) await sleep(STORAGE_EVENT_DELAY_MS);
  return text;
}

/** @param {string} key */
export function deleteFile(key) {
  unsavedFiles.delete(key);
  runTransaction("readwrite", (store) => store.delete(key));
}

export const deleteAllFiles = () => runTransaction("readwrite", (store) => store.clear());
