// The rescuer page's header and start.

import "./tabs.js";
import "./banners.js";
import "./scans.js";
import { isSoundEnabled } from "./alarm.js";
import { markerPoller } from "./alerts.js";
import { isTokenRefused, requestJSON, startSession } from "./api.js";
import { saveUnread } from "./conversations.js";
import { rewindSavedCursors } from "./cursors.js";
import { createNode, getElement, getInput, render } from "./dom.js";
import { createEndingPoller, saveFirstCursor } from "./endings.js";
import { formatCount, formatName } from "./format.js";
import { connectHandheld } from "./handheld.js";
import { followInbox } from "./inbox.js";
import { alertPoller, lookupPoller } from "./incidents.js";
import { jobPoller } from "./jobs.js";
import { startLocation } from "./location.js";
import { startMap } from "./map-view.js";
import { maydayPoller } from "./mayday.js";
import { reportPoller } from "./reports.js";
import { startSetup } from "./setup.js";
import { onChange, state } from "./state.js";
import { loadValue, saveValue } from "./storage.js";
import { taskPoller } from "./tasks.js";
import { videoPoller } from "./videos.js";
import { createLabel } from "./widgets.js";

/** @returns {Label} */
function describeCoverage() {
  const { address, drones, revoked, gateway, nearby_count: nearbyCount, carried_count: carriedCount } = state.status;
  if (state.error) return { style: "problem", text: isTokenRefused(state.error) ? "Not paired" : "Handheld not connected" };
  if (!address) return { style: "waiting", text: "Connecting" };
  if (revoked) return { style: "problem", text: "Handheld revoked" };
  if (gateway) return { style: "done", text: `Drone through ${formatName(gateway)}` };
  if (drones.length) return { style: "done", text: `${formatCount(drones.length, "drone")} in range` };
  if (carriedCount) return { style: "problem", text: `No drone · carrying ${formatCount(carriedCount, "urgent message")}` };
  return { style: "problem", text: nearbyCount ? `No drone · ${formatCount(nearbyCount, "handheld")} near by` : "No drone in range" };
}

function renderHeader() {
  const { address, callsign, team } = state.status;
  render(getElement("callsign"), callsign || "swarmnet", team && createNode("small", {}, ` · ${team}`));
  render(getElement("coverage"), createLabel(describeCoverage()));
  render(getElement("sound-hint"), address && !isSoundEnabled && "Tap anywhere to turn on the alarm sound");
  for (const id of ["mayday-open", "scan-choose", "setup-open"]) getInput(id).disabled = !address;
  if (address) document.title = `${callsign} · swarmnet`;
}

/** Shows a selector if the process hosts several handhelds, as in the testbed. */
async function loadHandheldSelector() {
  /** @type {{handhelds: Status[]}} */
  const { handhelds } = await requestJSON("/v1/handhelds");
  const select = getInput("handheld-select");
  const others = handhelds.filter(({ id }) => id !== state.status.id);
  render(select, createNode("option", { value: "" }, "⇄\u2003Act as"), others.map(({ id, callsign }) => createNode("option", { value: id }, callsign)));
  select.hidden = others.length === 0;
  select.addEventListener("change", () => location.assign(`?as=${select.value}`));
}

onChange(renderHeader);
await startSession();
await connectHandheld(new URLSearchParams(location.search).get("as") || "default");
saveFirstCursor();
saveValue("answer-cursor", Math.min(loadValue("answer-cursor", state.status.inbox_read_cursor), state.status.inbox_cursor));
followInbox(() => {
  saveUnread();
  alertPoller.wake();
}, rewindSavedCursors);
[alertPoller, maydayPoller, jobPoller, videoPoller, reportPoller, markerPoller, taskPoller, lookupPoller, createEndingPoller("survivor")].forEach((poller) => poller.start());
startLocation();
startMap();
startSetup();
if (!state.status.phone) loadHandheldSelector().catch(() => {}); // the page works without it
