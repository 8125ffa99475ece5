// Pictures that need the token, and the overlay that enlarges one. The overlay is no modal dialog, which
// would cover a mayday.

import { Problem, requestBlob } from "./api.js";
import { createNode, getElement, render } from "./dom.js";
import { getRoute, leaveRoute, navigate } from "./navigation.js";
import { onChange, scheduleRender, state } from "./state.js";

const MAX_CACHED_PICTURES = 1000;
const [FIRST_RETRY_DELAY_MS, MAX_ABSENT_ATTEMPTS] = [500, 6];
// A browser opens six connections to an HTTP/1.1 server, and pictures must leave some for alarms.
const PARALLEL_PICTURE_COUNT = 3;
// A stalled request occupies one of those connections until this timeout.
const PICTURE_TIMEOUT_MS = 10_000;
const ATTACHMENT_WAIT = "1s";

/** @type {Set<string>} */
const loadingPaths = new Set();
/** @type {Map<string, number>} when each lazy image that failed may be requested again */
const retryTimes = new Map();
/** @type {Map<string, string>} the object URL of each path, least recently used first */
const pictureURLs = new Map();
/** @type {Set<string>} the sources of the photos that the browser cannot decode */
const undecodableURLs = new Set();
/** @type {{content: VirtualNode, caption: string, isZoomed: boolean} | null} */
let enlarged = null;

/** A preview may appear after its job, so a 404 is retried a few times. @param {string} path */
async function loadPicture(path, attempt = 0) {
  try {
    const blob = await requestBlob(path);
    if (pictureURLs.has(path)) pictureURLs.set(path, URL.createObjectURL(blob));
    scheduleRender();
  } catch (error) {
    if (!pictureURLs.has(path) || error instanceof Problem && error.status !== 503 && attempt >= MAX_ABSENT_ATTEMPTS) return;
    setTimeout(() => loadPicture(path, attempt + 1), FIRST_RETRY_DELAY_MS * 2 ** Math.min(attempt, MAX_ABSENT_ATTEMPTS));
  }
}

/** Returns "" until the picture has loaded. @param {string} path */
export function getPictureURL(path) {
  const url = pictureURLs.get(path);
  pictureURLs.delete(path);
  pictureURLs.set(path, url ?? "");
  if (url === undefined) loadPicture(path);
  if (pictureURLs.size > MAX_CACHED_PICTURES) {
    const [[oldestPath, oldestURL]] = pictureURLs;
    URL.revokeObjectURL(oldestURL);
    pictureURLs.delete(oldestPath);
  }
  return url ?? "";
}

/** @param {string} reference */
export const getAttachmentPath = (reference, part = 0) => `${state.basePath}/attachments/${encodeURIComponent(reference)}?part=${part}&wait=${ATTACHMENT_WAIT}`;

/** Whether createLazyImage has loaded path. @param {string} path */
export const isPictureLoaded = (path) => Boolean(pictureURLs.get(path));

/** Returns an image that is requested only while it is on the screen, because a request may cost airtime. @param {string} path @param {string} alt */
export function createLazyImage(path, alt, placeholderURL = "") {
  return isPictureLoaded(path) ? createNode("img", { src: getPictureURL(path), alt, "data-loaded-path": path }) : createNode("img", { src: placeholderURL || undefined, alt: placeholderURL ? alt : "Loading", "data-path": path, "data-alt": alt });
}

/** Whether the browser has failed to decode image, and no other form of it is still to load. @param {VirtualNode} image */
export const isUndecodable = ({ attributes }) => !attributes["data-path"] && undecodableURLs.has(String(attributes.src));

/** @param {Event} event */
function recordDecodingError({ target }) {
  if (!(target instanceof HTMLImageElement && target.closest(".photo"))) return;
  undecodableURLs.add(target.getAttribute("src") ?? "");
  scheduleRender();
}

/** @param {Element} element */
function isOnScreen(element) {
  const { top, bottom, width } = element.getBoundingClientRect();
  return width > 0 && bottom > 0 && top < innerHeight;
}

/** Requests the visible lazy images, least recently tried first. A failed request is repeated while its image stays visible. */
function loadVisibleImages() {
  const paths = [...document.querySelectorAll("img[data-path]")].filter(isOnScreen).map((image) => image.getAttribute("data-path") ?? "");
  for (const path of retryTimes.keys()) if (!paths.includes(path)) retryTimes.delete(path);
  for (const path of paths.sort((a, b) => (retryTimes.get(a) ?? 0) - (retryTimes.get(b) ?? 0))) {
    if (!state.basePath || loadingPaths.size >= PARALLEL_PICTURE_COUNT || loadingPaths.has(path) || isPictureLoaded(path) || (retryTimes.get(path) ?? 0) > performance.now()) continue;
    loadingPaths.add(path);
    requestBlob(path, { timeoutMS: PICTURE_TIMEOUT_MS }).then((blob) => pictureURLs.set(path, URL.createObjectURL(blob)), () => retryTimes.set(path, performance.now() + FIRST_RETRY_DELAY_MS)).finally(() => {
      loadingPaths.delete(path);
      loadVisibleImages();
      scheduleRender();
    });
  }
}

/** @param {string} base64 */
export const getDataURL = (base64, contentType = "image/jpeg") => `data:${contentType.split(";")[0]};base64,${base64}`;

/**
 * Returns a button that shows content, and enlarges it.
 * @param {string} style
 * @param {VirtualNode} content an img or an svg element
 * @param {string} caption
 */
export function createPictureButton(style, content, caption) {
  const enlarge = () => {
    enlarged = { content, caption, isZoomed: false };
    navigate({ overlay: "picture" });
  };
  return createNode(`button.picture.${style}`, { "aria-label": `Enlarge: ${caption}`, click: enlarge }, content);
}

/** Returns the present form of content, which may be a lazy image that has loaded since. @param {VirtualNode} content */
function refreshImage(content) {
  const { "data-path": path, "data-alt": alt, src } = /** @type {Record<string, string>} */ (content.attributes);
  return path ? createLazyImage(path, alt, src) : content;
}

function renderViewer() {
  const shown = getRoute().overlay === "picture" && enlarged;
  getElement("viewer").hidden = !shown;
  const toggleZoom = () => {
    if (shown) shown.isZoomed = !shown.isZoomed;
    scheduleRender();
  };
  render(getElement("viewer"), shown && [
    createNode("div.controls.row", {},
      createNode("p.grow", {}, shown.caption),
      createNode("button", { click: toggleZoom }, shown.isZoomed ? "Fit" : "Zoom"),
      createNode("button", { click: () => leaveRoute("overlay") }, "Close")),
    createNode(`div.viewport.${shown.isZoomed ? "zoomed" : ""}`, {}, refreshImage(shown.content)),
  ]);
}

document.addEventListener("error", recordDecodingError, { capture: true });
onChange(renderViewer);
onChange(() => queueMicrotask(loadVisibleImages)); // after every view has rendered
addEventListener("scroll", loadVisibleImages, { capture: true, passive: true });
