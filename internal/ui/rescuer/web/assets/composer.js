// The form that writes to a conversation. Its text is the saved draft, and has no other copy.

import { createNode, getElement, getInput } from "./dom.js";
import { formatName } from "./format.js";
import { listGuests } from "./guests.js";
import { sendMessage } from "./outgoing.js";
import { loadValue, saveValue } from "./storage.js";
import { createActionButton, runAction } from "./widgets.js";

const [MAX_TEXT_BYTES, MAX_ALL_HANDS_BYTES] = [48 << 10, 4 << 10];
// This bound keeps a photo small while it waits in the browser's storage.
const MAX_PHOTO_SIDE = 1280;

let isEncodingPhoto = false;

/** @param {string} address */
const loadDraft = (address) => loadValue(`draft.${address}`, "");
/** @param {string} address @param {string} text */
const saveDraft = (address, text) => saveValue(`draft.${address}`, text);
/** @param {string} address */
const isDraftUrgent = (address) => loadValue(`urgent.${address}`, false);
/** @param {string} address @param {boolean} isUrgent */
const setDraftUrgent = (address, isUrgent) => saveValue(`urgent.${address}`, isUrgent);

/** @param {string} address @param {Content} content */
export function appendToDraft(address, { text, urgent }) {
  saveDraft(address, [loadDraft(address), text].filter(Boolean).join("\n"));
  if (urgent) setDraftUrgent(address, true);
}

/** @param {string} address */
function countExcessBytes(address) {
  return new TextEncoder().encode(loadDraft(address).trim()).length - (address === "all" ? MAX_ALL_HANDS_BYTES : MAX_TEXT_BYTES);
}

/** Returns a JPEG. The browser applies the orientation, and decodes an iPhone's HEIC. @param {File} file @returns {Promise<Content>} */
async function encodePhoto(file) {
  const image = Object.assign(new Image(), { src: URL.createObjectURL(file) });
  try {
    await image.decode();
  } catch {
    throw new Error(`${file.name} is not a picture that this browser can read`);
  } finally {
    URL.revokeObjectURL(image.src);
  }
  const scale = Math.min(1, MAX_PHOTO_SIDE / Math.max(image.naturalWidth, image.naturalHeight));
  const canvas = Object.assign(document.createElement("canvas"), { width: Math.ceil(image.naturalWidth * scale), height: Math.ceil(image.naturalHeight * scale) });
  const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
  context.fillStyle = "#fff"; // JPEG has no transparency
  context.fillRect(0, 0, canvas.width, canvas.height);
  context.drawImage(image, 0, 0, canvas.width, canvas.height);
  const originalSize = scale < 1 ? `${image.naturalWidth}x${image.naturalHeight}` : undefined;
  return { content_type: "image/jpeg", bytes: canvas.toDataURL("image/jpeg", 0.8).split(",")[1], original_size: originalSize };
}

/** @param {string} address @param {() => void} onSent */
export function createComposer(address, onSent) {
  const guests = listGuests(address);
  const excessBytes = countExcessBytes(address);
  const takeUrgency = () => {
    const isUrgent = isDraftUrgent(address);
    setDraftUrgent(address, false);
    getInput("composer-urgent").checked = false;
    return isUrgent;
  };
  /** @param {Content} content */
  const sendContent = (content) => {
    sendMessage([address], content);
    onSent();
  };
  /** @param {Event} event */
  const sendDraft = (event) => {
    event.preventDefault();
    if (!loadDraft(address).trim() || countExcessBytes(address) > 0) return;
    sendContent({ text: loadDraft(address).trim(), urgent: takeUrgency() });
    saveDraft(address, "");
    getInput("composer-text").value = "";
  };
  /** The form may be gone by the time that the photo is encoded. @param {{target: HTMLInputElement}} event */
  const sendPhoto = ({ target }) => runAction("Photo", async () => {
    const [file] = target.files ?? [];
    if (!file) return;
    const urgent = takeUrgency();
    isEncodingPhoto = true;
    try {
      sendContent({ ...await encodePhoto(file), urgent });
    } catch (error) {
      if (urgent) setDraftUrgent(address, true);
      throw error;
    } finally {
      isEncodingPhoto = false;
      target.value = "";
    }
  });
  /** A touch keyboard has no Shift+Enter, so there Enter starts a line. @param {KeyboardEvent} event */
  const handleKey = (event) => event.key === "Enter" && !event.shiftKey && !event.isComposing && matchMedia("(pointer: fine)").matches ? sendDraft(event) : undefined;
  return createNode("form.controls", { id: "composer", key: address, submit: sendDraft },
    guests.length && createNode("p.muted", {}, `Also goes to ${guests.map(formatName).join(", ")}`),
    excessBytes > 0 && createNode("p.state.problem", { role: "alert" }, `Too long by ${excessBytes} bytes. Shorten it, or send it in parts.`),
    createNode("div.row", {},
      createNode("textarea", {
        id: "composer-text", value: loadDraft(address), rows: Math.min(5, Math.max(loadDraft(address).split("\n").length, Math.ceil(loadDraft(address).length / 32))),
        placeholder: "Message", "aria-label": "Message", dir: "auto", input: ({ target }) => saveDraft(address, target.value), keydown: handleKey,
      }),
      createNode("button.primary", { disabled: excessBytes > 0 }, "Send")),
    createNode("div.row.wrap", {},
      createNode("label.options.grow", {}, createNode("input", { id: "composer-urgent", type: "checkbox", checked: isDraftUrgent(address), change: ({ target }) => setDraftUrgent(address, target.checked) }), "Urgent"),
      createActionButton("Photo", async () => getElement("composer-photo").click(), { style: "small" }),
      createNode("input", { id: "composer-photo", type: "file", accept: "image/*", hidden: true, change: sendPhoto })));
}

addEventListener("beforeunload", (event) => isEncodingPhoto && event.preventDefault());
