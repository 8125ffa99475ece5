// What the command post knows of the swarm. Polling also keeps the drones' reports subscribed.

import { requestJSON } from "/assets/api.js";
import { setChangeCount } from "/assets/incidents.js";
import { Poller, state } from "/assets/state.js";

const POLL_TIMEOUT_MS = 5000;

export const swarm = {
  /** @type {MapView | null} */
  view: null,
  receivedAt: 0,
  /** When the command post last heard a drone, or 0. */
  heardAt: 0,
  /** @type {Error | null} why the latest request for the view failed */
  error: null,
};

/** Whether the view is recent, and the command post has heard the swarm for long enough to judge it. */
export const isCurrent = () => Boolean(swarm.view && !swarm.error && swarm.view.heard_drone_count && !swarm.view.is_collecting);
/** Returns how much older everything is than the view says. */
export const getViewAgeSeconds = () => (swarm.error ? (Date.now() - swarm.receivedAt) / 1000 : 0);
/** @param {string} time by the command post's clock */
export const getAgeSeconds = (time) => (Date.parse(swarm.view?.time ?? time) - Date.parse(time)) / 1000 + getViewAgeSeconds();

export const countUrgentMessages = () => (swarm.view ? swarm.view.pinned.filter(({ kind }) => kind !== "mayday").length + swarm.view.omitted_message_count : 0);

export const viewPoller = new Poller(() => requestJSON("/v1/console/map", { timeoutMS: POLL_TIMEOUT_MS }).catch((error) => error), (result) => {
  swarm.error = result instanceof Error ? result : null;
  if (!state.basePath) state.error = swarm.error; // until the handheld's own poller runs
  setChangeCount(swarm.error ? -1 : result.incident_revision); // a restart resets the count
  if (!swarm.error) Object.assign(swarm, { view: result, receivedAt: Date.now() });
  if (!swarm.error && result.heard_drone_count) swarm.heardAt = swarm.receivedAt;
});
