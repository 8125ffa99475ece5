// The HTTP API for the pages of a handheld. The token arrives once in the URL's fragment and is then
// kept in localStorage, which unlike a cookie is private to this port and is never sent implicitly.

import { askConfirmation, showNotice } from "./dialog.js";

export const TOKEN_KEY = "swarmnet.token";
const REQUEST_TIMEOUT_MS = 60_000;
const RETRY_DELAY_MS = 1000;
// After "unauthorized", the request succeeds once the phone is paired again. After "other_mission", the next status reloads the page, which deletes the request.
const TRANSIENT_CODES = ["unavailable", "store_unreadable", "request_timeout", "too_many_uploads", "too_many_jobs", "overloaded", "unauthorized", "other_mission"];
// The timeout of a repeated request doubles this often, and then starts again.
const MAX_TIMEOUT_DOUBLINGS = 2;
// The API's own text is for programmers.
const UNAUTHORIZED_TEXT = "This phone is not paired with the handheld. Ask its owner for a new pairing code.";

// A page keeps the token with which it has started, so that it never mixes the data of two people.
let pageToken = localStorage.getItem(TOKEN_KEY) ?? "";
let hasStarted = false;
/** @type {Record<string, string>} the headers of each request other than a GET */
const missionHeaders = {};

/** Makes a handheld that has joined another mission refuse this page's changes. @param {string | undefined} mission */
export function setMission(mission) {
  if (mission) missionHeaders["Swarmnet-Mission"] = mission;
}

/** A token that no header can carry, such as one cut off with an ellipsis, must still be refused as a token. @param {string} token */
const formatAuthorization = (token) => `Bearer ${token.replace(/[^!-~]/g, "?")}`;

/** Returns the callsign that token acts as, or undefined if the handheld refuses it. @param {string} token */
function findTokenOwner(token) {
  return requestJSON("/v1/handhelds/default", { headers: { Authorization: formatAuthorization(token) } })
    .then(({ callsign }) => callsign, (error) => (isTokenRefused(error) ? undefined : "another rescuer"));
}

/** Saves the token of the URL's fragment, and returns whether it did. It asks before it replaces a valid one. */
async function saveFragmentToken() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token) history.replaceState(history.state, "", location.pathname + location.search);
  if (!token || token === getToken()) return false;
  const [present, next] = getToken() ? await Promise.all([getToken(), token].map(findTokenOwner)) : [];
  if (present && !next) await showNotice(`This link is no longer valid. This browser still acts as ${present}.`);
  if (present && !(next && await askConfirmation(`This browser acts as ${present}. Sign out, and act as ${next} from now on?`))) return false;
  setToken(token);
  return true;
}

addEventListener("hashchange", async () => (await saveFragmentToken()) && location.reload());

/** @param {string} token */
export function setToken(token) {
  localStorage.setItem(TOKEN_KEY, token);
  if (!hasStarted) pageToken = token;
}

export const getToken = () => pageToken;

/** Saves the token of the URL's fragment, and from then on reloads the page whenever any tab replaces the token. */
export async function startSession() {
  await saveFragmentToken();
  hasStarted = true;
  const reloadIfReplaced = () => (localStorage.getItem(TOKEN_KEY) ?? "") !== pageToken && location.reload();
  addEventListener("storage", ({ key }) => key === TOKEN_KEY && reloadIfReplaced());
  document.addEventListener("visibilitychange", reloadIfReplaced); // a frozen or cached page may have missed the event
  reloadIfReplaced();
}

/** A Problem is an error response of the API. Any other error means that no response arrived. */
export class Problem extends Error {
  /** @param {{status: number, code?: string, detail: string}} body */
  constructor({ status, code = "", detail }) {
    super(code === "unauthorized" ? UNAUTHORIZED_TEXT : detail);
    this.status = status;
    this.code = code;
  }
}

/** @param {unknown} error */
export const isTokenRefused = (error) => error instanceof Problem && (error.code === "unauthorized" || error.code === "forbidden");

/** A server error without a code comes from a proxy or a broken response, and says nothing of the outcome. @param {unknown} error @returns {error is Problem} */
export const isRefusal = (error) => error instanceof Problem && (error.status < 500 || error.code !== "");

/**
 * The options that give a request a connection of the second pool, which only maydays and their confirmations may use.
 * A browser opens at most six connections to one HTTP/1.1 server for all its tabs, and no tab can abort a frozen tab's
 * requests. The Fetch standard keeps requests without credentials in a pool of their own. The token is a header, so it is still sent.
 * @type {RequestOptions}
 */
export const MAYDAY_POOL = { credentials: "omit" };

/** @typedef {Omit<RequestInit, "signal"> & {timeoutMS?: number, controller?: AbortController}} RequestOptions */

/**
 * Calls fetch with the token, and returns the whole body. It throws a Problem for an error status.
 * @param {string} path
 * @param {RequestOptions} options
 */
export async function requestBlob(path, { timeoutMS = REQUEST_TIMEOUT_MS, controller = new AbortController(), ...options } = {}) {
  const timer = setTimeout(() => controller.abort(), timeoutMS);
  try {
    const headers = { Authorization: formatAuthorization(getToken()), ...((options.method ?? "GET") !== "GET" && missionHeaders), ...options.headers };
    const response = await fetch(path, { ...options, signal: controller.signal, headers });
    if (response.ok) return await response.blob();
    throw new Problem(await response.json().catch(() => ({ status: response.status, detail: `HTTP status ${response.status}` })));
  } catch (error) {
    throw error instanceof Problem ? error : new Error("no answer", { cause: error });
  } finally {
    clearTimeout(timer);
  }
}

/**
 * @param {string} path
 * @param {RequestOptions} [options]
 * @returns {Promise<any>} null for an empty body
 */
export async function requestJSON(path, options) {
  return JSON.parse((await (await requestBlob(path, options)).text()) || "null");
}

/** Avoids crypto.randomUUID, which is missing on a plain-HTTP origin other than loopback. */
export const createKey = () => crypto.getRandomValues(new Uint32Array(4)).join("-");

/** @type {Set<AbortController>} those of the running attempts of uploads */
const uploadControllers = new Set();
/** @type {Promise<unknown> | null} settles once the uploads may continue */
let uploadSuspension = null;

/**
 * Aborts this page's uploads, and repeats them once request has settled. That frees the link, and also connections in
 * Safari, which has no MAYDAY_POOL. Calls must not overlap.
 * @template T
 * @param {Promise<T>} request
 */
function suspendUploads(request) {
  uploadSuspension = request.catch(() => {}).then(() => (uploadSuspension = null));
  uploadControllers.forEach((controller) => controller.abort());
  return request;
}

/**
 * Repeats an idempotent POST until the handheld accepts or refuses it.
 * @param {string} path
 * @param {string} key
 * @param {BodyInit | undefined} body
 * @param {object} options
 * @param {number} [options.firstTimeoutMS]
 * @param {AbortSignal} [options.signal] ends the attempts, and leaves the outcome unknown
 * @param {number} [options.maxUnavailableCount] the number of "unavailable" responses that count as a refusal
 * @param {boolean} [options.isUpload] makes the request subject to suspendUploads
 * @param {boolean} [options.isMayday] uses MAYDAY_POOL, and suspends the uploads during each attempt
 */
export async function postUntilAnswered(path, key, body, { firstTimeoutMS = REQUEST_TIMEOUT_MS, signal, maxUnavailableCount = Infinity, isUpload = false, isMayday = false } = {}) {
  for (let attempt = 0, unavailableCount = 0; ; attempt++) {
    const timeoutMS = firstTimeoutMS * 2 ** (attempt % (MAX_TIMEOUT_DOUBLINGS + 1));
    while (isUpload && uploadSuspension) await uploadSuspension;
    if (signal?.aborted) throw new Error("the request was aborted");
    const controller = new AbortController();
    const abortAttempt = () => controller.abort();
    signal?.addEventListener("abort", abortAttempt);
    if (isUpload) uploadControllers.add(controller);
    try {
      const request = requestJSON(path, { method: "POST", headers: { "Idempotency-Key": key }, body, timeoutMS, controller, ...(isMayday && MAYDAY_POOL) });
      return await (isMayday ? suspendUploads(request) : request);
    } catch (error) {
      if (isRefusal(error) && !TRANSIENT_CODES.includes(error.code)) throw error;
      if (isRefusal(error) && error.code === "unavailable" && ++unavailableCount >= maxUnavailableCount) throw error;
    } finally {
      signal?.removeEventListener("abort", abortAttempt);
      uploadControllers.delete(controller);
    }
    await sleep(RETRY_DELAY_MS);
  }
}

/**
 * Posts a form of any size, and returns the JSON response. Unlike fetch, XMLHttpRequest reports an upload's progress.
 * @param {string} path @param {string} key @param {FormData | undefined} form @param {AbortSignal} signal @param {(sentShare: number) => void} onProgress
 * @returns {Promise<any>}
 */
export function uploadForm(path, key, form, signal, onProgress) {
  return new Promise((resolve, reject) => {
    const request = new XMLHttpRequest();
    request.open("POST", path);
    request.responseType = "json";
    request.setRequestHeader("Authorization", formatAuthorization(getToken()));
    request.setRequestHeader("Idempotency-Key", key);
    Object.entries(missionHeaders).forEach(([name, value]) => request.setRequestHeader(name, value));
    request.upload.onprogress = ({ loaded, total }) => onProgress(total ? loaded / total : 0);
    request.onloadend = () => {
      if (!request.response) reject(new Error("no answer"));
      else if (request.status >= 400) reject(new Problem(request.response));
      else resolve(request.response);
    };
    signal.onabort = () => request.abort();
    request.send(form);
  });
}

/** @param {Record<string, string | number | boolean | undefined>} parameters empty ones are omitted */
export function formatQuery(parameters) {
  return new URLSearchParams(Object.entries(parameters).filter(([, value]) => value !== undefined && value !== "").map(([name, value]) => [name, String(value)])).toString();
}

/** @param {unknown} error */
export const getErrorText = (error) => (error instanceof Error ? error.message : String(error));

/** @param {number} milliseconds @returns {Promise<void>} */
export const sleep = (milliseconds) => new Promise((resolve) => setTimeout(resolve, milliseconds));
