// The alerts, the advice and the table of the fleet's health.

import { createNode, getElement, render } from "/assets/dom.js";
import { formatCount, formatName, formatPosition, joinParts } from "/assets/format.js";
import { isPhoneConnected } from "/assets/handheld.js";
import { onChange, state as pageState } from "/assets/state.js";
import { createCount } from "/assets/widgets.js";
import { formatNumber, formatReportAge } from "./format.js";
import { map } from "./map.js";
import { ADVICE_COLOR, DRONE_STATES, FINDING_COLORS } from "./style.js";
import { isCurrent, swarm } from "./swarm.js";

const LOW_BATTERY_PERCENT = 30;
const LOW_STORE_MIB = 128;
const MAX_NAMED_PHONES = 50;

/** @param {Finding} finding @param {string} color */
function createFinding({ text, names, at, position, age_s }, color, prefix = "") {
  return createNode("article.entry", { style: { "--entry-color": color } },
    at ? createNode("button.link", { click: () => map.focus(at) }, prefix + text) : createNode("strong", {}, text),
    names && createNode("p", {}, names),
    position && createNode("p.muted", {}, joinParts(formatPosition(position), formatReportAge(age_s))));
}

function createPhoneAlert() {
  const phones = pageState.positions.filter((report) => report.phone && !isPhoneConnected(report));
  const names = phones.slice(0, MAX_NAMED_PHONES).map(formatName).join(", ") + (phones.length > MAX_NAMED_PHONES ? ` and ${phones.length - MAX_NAMED_PHONES} more` : "");
  return isCurrent() && phones.length && createNode("article.entry", { style: { "--entry-color": "var(--warning)" } },
    createNode("strong", {}, `${formatCount(phones.length, "phone")} ${phones.length === 1 ? "is" : "are"} not connected`), createNode("p", {}, names));
}

function renderFindings() {
  const { findings = [], advice = [] } = swarm.view ?? {};
  getElement("findings").dataset.empty = isCurrent() ? "None." : "Not known: no current reports.";
  getElement("advice").dataset.empty = isCurrent() ? "No position stands out." : "Not known: no current reports.";
  render(getElement("findings"), findings.map((finding) => createFinding(finding, FINDING_COLORS[finding.kind])), createPhoneAlert());
  render(getElement("advice"), isCurrent() && advice.map((finding, index) => createFinding({ ...finding, names: "" }, ADVICE_COLOR, `${index + 1}. `)));
}

/** @param {Drone[]} drones */
function findCommonVersion(drones) {
  /** @type {Map<string, number>} */
  const counts = new Map();
  drones.forEach(({ version }) => version && counts.set(version, (counts.get(version) ?? 0) + 1));
  return [...counts].sort((a, b) => b[1] - a[1])[0]?.[0] ?? "unknown";
}

/** Returns each cell's text, and whether it needs attention. @param {Drone} drone @returns {[string, boolean][]} */
function listCells({ state, at, is_fixed: isFixed, battery_percent: battery, free_store_mib: freeMiB }) {
  return [
    [DRONE_STATES[state].label, state !== "reporting" && state !== "landed"],
    [battery === undefined ? "unknown" : `${battery}%`, battery !== undefined && battery <= LOW_BATTERY_PERCENT],
    [isFixed ? "mast or truck" : at ? "fix" : "no fix", !at],
    [freeMiB < 1024 ? `${freeMiB} MiB` : `${formatNumber(freeMiB / 1024)} GiB`, freeMiB < LOW_STORE_MIB],
  ];
}

/** @param {Drone} drone @param {string} commonVersion */
function describeRow(drone, commonVersion) {
  const cells = listCells(drone);
  const isOld = !DRONE_STATES[drone.state].isFresh || Boolean(swarm.error);
  const note = joinParts(drone.faults, drone.version && drone.version !== commonVersion && `version ${drone.version}`, isOld && formatReportAge(drone.age_s));
  return { drone, cells, note, needsAttention: Boolean(drone.faults) || cells.some(([, isAlarm]) => isAlarm) };
}

/** @param {MapView} view */
function formatTelemetry({ samples, budget_bytes_per_s: budget, interval_s: interval }) {
  return `Drones report every ${interval} s, which takes ${formatNumber((samples.at(-1)?.bytes_per_s ?? 0) / 1000)} of ${formatNumber(budget / 1000)} KB/s.`;
}

function renderFleet() {
  const { drones = [], unheard_drones: unheardIDs = [] } = swarm.view ?? {};
  const commonVersion = findCommonVersion(drones);
  const rows = drones.map((drone) => describeRow(drone, commonVersion)).sort((a, b) => Number(b.needsAttention) - Number(a.needsAttention));
  render(getElement("fleet-count"), isCurrent() && createCount(rows.filter(({ needsAttention }) => needsAttention).length + unheardIDs.length));
  if (!getElement("fleet").offsetParent) return;
  render(getElement("fleet"),
    createNode("p.muted", {}, isCurrent() ? `Version ${commonVersion}, unless a row names another.` : "No current reports. This is the last known state."),
    isCurrent() && swarm.view && createNode("p.muted", {}, formatTelemetry(swarm.view)),
    createNode("table", {},
      createNode("thead", {}, createNode("tr", {}, ["Drone", "State", "Battery", "GPS", "Free disk"].map((name) => createNode("th", {}, name)))),
      unheardIDs.map((id) => createNode("tbody", { key: id }, createNode("tr", {}, createNode("th", {}, id), createNode("td.alarm", { colspan: 4 }, "never reported")))),
      rows.map(({ drone: { id, at }, cells, note }) => createNode("tbody", { key: id },
        createNode("tr", {},
          createNode("th", {}, createNode("button.link", { click: () => at && map.focus(at) }, id)),
          cells.map(([text, isAlarm]) => createNode(isAlarm ? "td.alarm" : "td", {}, text))),
        note && createNode("tr", {}, createNode("td", {}), createNode("td.alarm", { colspan: 4 }, note))))));
}

onChange(renderFindings);
onChange(renderFleet);
