// The console's header and start.

import "/assets/tabs.js";
import "./charts.js";
import "./fleet.js";
import "./operator.js";
import { rewindFindingAlarm } from "./pinned.js";
import "./search.js";
import "./testbed.js";
import "./work.js";
import { isSoundEnabled } from "/assets/alarm.js";
import { isTokenRefused, startSession } from "/assets/api.js";
import { saveUnread } from "/assets/conversations.js";
import { rewindSavedCursors } from "/assets/cursors.js";
import { createNode, getElement, render } from "/assets/dom.js";
import { createEndingPoller, saveFirstCursor } from "/assets/endings.js";
import { MAYDAY, formatAge } from "/assets/format.js";
import { connectHandheld, isPhoneConnected } from "/assets/handheld.js";
import { followInbox } from "/assets/inbox.js";
import { lookupPoller } from "/assets/incidents.js";
import { onChange, state } from "/assets/state.js";
import { formatArea, formatNumber } from "./format.js";
import { listingPoller, selectionPoller } from "./listing.js";
import { clusterPoller, extentPoller, map } from "./map.js";
import { reviewPoller, tilePoller } from "./review.js";
import { DRONE_STATES } from "./style.js";
import { countUrgentMessages, getViewAgeSeconds, swarm, viewPoller } from "./swarm.js";
import { taskPoller } from "./task-list.js";

const POLL_INTERVAL_MS = 1000;
const UNKNOWN = "unknown";
const ON_TIME_WINDOW_SECONDS = 60;
const ON_TIME_TARGET_PERCENT = 99;

/** Returns each figure's ID, label and text, and whether it is an alarm. @param {MapView | null} view @returns {[string, string, unknown, unknown?][]} */
function listFigures(view) {
  const maydayCount = view?.pinned.filter(({ kind }) => kind === "mayday").length;
  const reportingCount = view?.drones.filter((drone) => DRONE_STATES[drone.state].isFresh).length ?? 0;
  const onTimePercent = view?.recent_job_count ? Math.floor((100 * view.on_time_job_count) / view.recent_job_count) : NaN;
  const messageRate = view?.samples.at(-1)?.messages_per_s;
  const heard = view?.heard_drone_count ? view : null;
  const onTime = view?.recent_job_count ? `${onTimePercent}% of ${formatNumber(view.recent_job_count)}` : !view?.is_collecting && "no scans";
  const onTimePeriod = view?.recent_duration_s && view.recent_duration_s < ON_TIME_WINDOW_SECONDS ? `${Math.ceil(view.recent_duration_s)} s` : "minute";
  const { searched } = map;
  const phones = state.positions.filter(({ phone }) => phone);
  return [
    ["drone", "Drones reporting", view && `${formatNumber(reportingCount)} of ${formatNumber(view.drone_count)}`],
    ["handheld", "Handhelds in contact", heard && `${formatNumber(heard.contact_count)} of ${formatNumber(heard.handheld_count)}`],
    ...(phones.length ? [/** @type {[string, string, unknown]} */ (["phone", "Phones connected", heard && `${formatNumber(phones.filter(isPhoneConnected).length)} of ${formatNumber(phones.length)}`])] : []),
    ["mayday", "Open maydays", (heard || maydayCount) && String(maydayCount), maydayCount],
    ["urgent", "Urgent messages", view && (heard || countUrgentMessages()) && String(countUrgentMessages()), view && countUrgentMessages()],
    ["survivor", "Open findings", view && formatNumber(view.open_survivor_count)],
    ["searched", "Ground searched", view && (searched ? `${formatArea(searched.searched_m2)}${searched.weak_m2 ? ` (${formatArea(searched.weak_m2)} seen poorly)` : ""}, gaps ${formatArea(searched.gap_m2)}` : "none reported")],
    ["on-time", `Scans on time, last ${onTimePeriod}`, heard && onTime, heard && onTimePercent < ON_TIME_TARGET_PERCENT],
    ["message", "Messages stored", heard && messageRate != null && `${formatNumber(messageRate)}/s`],
  ];
}

function formatBanner() {
  const { view, error } = swarm;
  if (isTokenRefused(error)) return "No valid access token.";
  if (error) return `No update from the command post: ${error.message}.${view ? ` The last one came ${formatAge(getViewAgeSeconds())}.` : ""}`;
  if (state.status.revoked) return "This command post is revoked. It reaches nobody.";
  if (view?.heard_drone_count === 0) return "The command post hears no drone. Everything shown is the last known state.";
  return !view || view.is_collecting ? "Collecting reports from the drones…" : "";
}

function renderHeader() {
  const maydayCount = swarm.view?.pinned.filter(({ kind }) => kind === "mayday").length;
  render(getElement("summary"), listFigures(swarm.error ? null : swarm.view).map(([id, label, text, isAlarm]) => createNode("div", {},
    createNode("dt", {}, label),
    createNode(`dd.${isAlarm ? "alarm" : ""}.${text ? "" : "unknown"}`, { id: `${id}-summary` }, String(text || UNKNOWN)))));
  render(getElement("banner"), formatBanner());
  getElement("sound").hidden = isSoundEnabled;
  document.body.classList.toggle("stale", Boolean(swarm.error));
  document.title = `${maydayCount ? `MAYDAY (${maydayCount}) · ` : ""}${countUrgentMessages() ? `URGENT (${countUrgentMessages()}) · ` : ""}swarmnet command post`;
}

onChange(renderHeader);
await startSession();
[viewPoller, listingPoller, selectionPoller, reviewPoller, tilePoller, extentPoller, taskPoller].forEach((poller) => poller.start(POLL_INTERVAL_MS));
map.start([clusterPoller]);
await connectHandheld(await new Promise((resolve) => onChange(() => swarm.view && resolve(swarm.view.handheld_id))));
followInbox((deliveries) => {
  saveUnread();
  if (deliveries.some(({ content_type }) => content_type === MAYDAY)) viewPoller.wake();
}, (cursor) => {
  rewindSavedCursors(cursor);
  rewindFindingAlarm(cursor);
});
saveFirstCursor();
[lookupPoller, createEndingPoller("mayday"), createEndingPoller("survivor", ({ assignee, verdict }) => assignee || verdict === "person")].forEach((poller) => poller.start());
