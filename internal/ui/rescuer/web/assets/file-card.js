// A message that is neither a text nor a photo, such as a voice clip or a PDF.

import { createNode } from "./dom.js";
import { formatFile } from "./format.js";

const DOWNLOAD_LIFETIME_MS = 60_000;
/** @type {Record<string, string>} the file name extension of each subtype that is not its own */
const EXTENSIONS = { mpeg: "mp3", "octet-stream": "bin", plain: "txt" };

/** @type {Map<string, string>} the object URL of each audio message, by its ID */
const audioURLs = new Map();

/** @param {Content} content @param {string} type */
function createBlob({ bytes, data }, type) {
  return new Blob([bytes ? Uint8Array.from(atob(bytes), (character) => character.charCodeAt(0)) : JSON.stringify(data)], { type });
}

/** @param {Blob} blob @param {string} fileName */
export function saveBlob(blob, fileName) {
  const href = URL.createObjectURL(blob);
  Object.assign(document.createElement("a"), { href, download: fileName }).click();
  setTimeout(() => URL.revokeObjectURL(href), DOWNLOAD_LIFETIME_MS);
}

/** The saved blob has a neutral type, so that the browser never runs a sender's markup in this origin. @param {Delivery | Message} message */
export function createFile(message) {
  const [, type, subtype = "bin"] = message.content_type?.toLowerCase().match(/^([^/]+)\/(?:[^;]*[.+])?(?:x-)?([\w-]+)/) ?? [];
  if (type === "audio" && !audioURLs.has(message.id)) audioURLs.set(message.id, URL.createObjectURL(createBlob(message, `audio/${subtype}`)));
  return [
    createNode("p", {}, formatFile(message)),
    type === "audio" && createNode("audio", { controls: true, preload: "none", src: audioURLs.get(message.id) }),
    createNode("button.small", { click: () => saveBlob(createBlob(message, "application/octet-stream"), `${message.id}.${EXTENSIONS[subtype] ?? subtype}`) }, "Save the file"),
  ];
}
