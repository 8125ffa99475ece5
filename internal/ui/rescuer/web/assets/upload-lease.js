// The lease that lets one tab at a time upload images. A browser opens at most six connections to one HTTP/1.1
// server, and the uploads of two tabs would leave none for a mayday. Web Locks are missing on a plain-HTTP origin.

import { createKey } from "./api.js";
import { loadValue, saveValue } from "./storage.js";

const RENEWAL_INTERVAL_MS = 1000;
// The timers of a hidden tab may run only once a minute, so two hidden tabs need the longer timeout.
const [VISIBLE_TIMEOUT_MS, HIDDEN_TIMEOUT_MS] = [10_000, 150_000];

const tabID = createKey();
const loadLease = () => loadValue("upload-lease", { tabID: "", renewedAt: 0 });
let controller = new AbortController();
// A closing page can still render after pagehide, and must not take the lease again.
let isUnloading = false;

/**
 * Takes or renews the lease. Returns a signal that aborts once it is lost, or null if another tab holds it.
 * @param {() => void} onTakeover is called if the holder has not released it, so that its requests may still be running
 */
export function acquireLease(onTakeover) {
  const lease = loadLease();
  const [isOwn, ageMS] = [lease.tabID === tabID, Math.abs(Date.now() - lease.renewedAt)];
  if (isUnloading || !isOwn && ageMS < (document.hidden ? HIDDEN_TIMEOUT_MS : VISIBLE_TIMEOUT_MS)) {
    controller.abort();
    return null;
  }
  if (!isOwn && lease.tabID) onTakeover();
  if (ageMS >= RENEWAL_INTERVAL_MS) saveValue("upload-lease", { tabID, renewedAt: Date.now() });
  if (controller.signal.aborted) controller = new AbortController();
  return controller.signal;
}

export function releaseLease() {
  if (loadLease().tabID === tabID) saveValue("upload-lease", null);
}

addEventListener("pagehide", () => {
  isUnloading = true;
  controller.abort();
  releaseLease();
});
addEventListener("pageshow", () => (isUnloading = false));
