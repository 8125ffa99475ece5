// The phone's own GPS. Browsers allow it only over HTTPS or on loopback.

import { requestJSON } from "./api.js";
import { formatDirection, getOffset } from "./format.js";
import { scheduleRender, state } from "./state.js";
import { loadValue } from "./storage.js";

const REPORT_INTERVAL_MS = 10_000;
const FIX_LIFETIME_MS = 60_000;
// The uncertainty of a fix grows at a walking pace once its renewal is overdue.
const WALKING_METRES_PER_MS = 0.0015;

/** @type {{position: Position, measuredAt: number} | null} */
let fix = null;
let watchID = 0;
let reportedAt = -Infinity;
let failure = "";

/** The default is on for a paired phone, which may be far from its handheld, and where the handheld has no fix. */
export const isLocationEnabled = () => loadValue("location", Boolean(state.status.phone || watchID || !state.status.position));

function getPhonePosition() {
  const ageMS = Date.now() - (fix?.measuredAt ?? -Infinity);
  if (!fix || ageMS >= FIX_LIFETIME_MS) return undefined;
  return { ...fix.position, uncertainty_m: (fix.position.uncertainty_m ?? 0) + Math.ceil(Math.max(0, ageMS - 2 * REPORT_INTERVAL_MS) * WALKING_METRES_PER_MS) };
}

const getOwnPosition = () => getPhonePosition() ?? state.status.handheld_position;

/** Returns the position that directions start from, its age, and whether it is the handheld's instead of this browser's. */
export function describeOwnPosition() {
  const isHandheld = !getPhonePosition();
  return { position: getOwnPosition(), isHandheld, ageSeconds: (Date.now() - (isHandheld || !fix ? state.statusReceivedAt : fix.measuredAt)) / 1000 };
}

/** Returns the position for a mayday. A paired phone without a fix may be far from its handheld, and says so. */
export function getMaydayLocation() {
  const position = getOwnPosition();
  return { position, position_source: position && state.status.phone && !getPhonePosition() ? "paired_handheld" : undefined };
}

/** @param {Position | undefined} position */
export const getDirection = (position) => formatDirection(getOwnPosition(), position);

/** Returns metres, or Infinity if either position is unknown. @param {Position | undefined} position */
export const getDistance = (position) => getOffset(getOwnPosition(), position)?.metres ?? Infinity;

/** @returns {Label} */
export function describeLocation() {
  const position = getPhonePosition();
  if (position) return { style: "done", text: `This phone's GPS is accurate to ${position.uncertainty_m} m` };
  const fallback = state.status.handheld_position ? `The position of the handheld${state.status.phone ? "" : " or its TAK device"} is used.` : "A mayday has at most your last known position.";
  return { style: "waiting", text: `${isLocationEnabled() ? failure || "Waiting for a GPS fix." : "Off."} ${fallback}` };
}

/** @param {GeolocationPosition} reading */
function setFix({ coords: { latitude, longitude, accuracy } }) {
  fix = { position: { latitude, longitude, uncertainty_m: Math.ceil(accuracy) }, measuredAt: Date.now() };
  failure = "";
  scheduleRender();
  if (performance.now() - reportedAt < REPORT_INTERVAL_MS / 2) return;
  reportedAt = performance.now();
  requestJSON(`${state.basePath}/position`, { method: "PUT", body: JSON.stringify(fix.position) }).catch(() => {}); // the next fix repeats it
}

/** @param {GeolocationPositionError} error */
function setFailure(error) {
  if (error.code === error.PERMISSION_DENIED) failure = isSecureContext ? "The browser denies this page the location." : "The browser gives the location only over HTTPS.";
  scheduleRender();
}

/** Starts or stops the GPS. A watch reports only movement, so restarting it also renews the fix of a phone at rest. */
export function updateLocationWatch() {
  const isEnabled = isLocationEnabled();
  navigator.geolocation.clearWatch(watchID);
  watchID = isEnabled ? navigator.geolocation.watchPosition(setFix, setFailure, { enableHighAccuracy: true, maximumAge: REPORT_INTERVAL_MS }) : 0;
  if (!isEnabled) fix = null;
}

export function startLocation() {
  if (!navigator.geolocation) return;
  updateLocationWatch();
  const renewWatch = () => (fix ? Date.now() - fix.measuredAt > REPORT_INTERVAL_MS : !watchID) && updateLocationWatch();
  setInterval(renewWatch, REPORT_INTERVAL_MS);
  document.addEventListener("visibilitychange", renewWatch);
}
