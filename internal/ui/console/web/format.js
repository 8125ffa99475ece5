// Wording that the map and the lists share.

import { formatAge, formatAuthor, formatCount, formatFinding, formatName, formatPercent, formatProbability, formatStatus, formatTime, joinParts } from "/assets/format.js";
import { getContactAgeSeconds, isPhoneConnected } from "/assets/handheld.js";
import { formatMarkerTitle } from "/assets/hazards.js";
import { DRONE_STATES } from "./style.js";
import { getAgeSeconds, getViewAgeSeconds, swarm } from "./swarm.js";

// A report that took longer than this to arrive also shows when it was sent.
const DELAY_THRESHOLD_SECONDS = 30;
// More lines of earlier maydays would push the latest text and the position out of sight.
const MAX_EARLIER_LINES = 3;

/** @param {number} value */
export const formatNumber = (value) => value.toLocaleString("en", { maximumFractionDigits: value < 10 ? 1 : 0 });
/** @param {{callsign: string, handheld?: string, team?: string}} contact */
export const formatSender = ({ callsign, handheld, team }) => formatName({ callsign, handheld: [handheld, team].filter(Boolean).join(", ") });
/** @param {number} seconds as the view gives it */
export const formatReportAge = (seconds) => `reported ${formatAge(seconds + getViewAgeSeconds())}`;
/** @param {{probability?: number, verdict?: string}} finding */
export const isLikely = ({ probability = 0, verdict }) => verdict === "person" || probability >= (swarm.view?.alarm_probability ?? 0);
/** @param {number} squareMetres */
export const formatArea = (squareMetres) => (squareMetres < 1e6 ? `${formatNumber(squareMetres / 1e4)} ha` : `${formatNumber(squareMetres / 1e6)} km²`);

/** @param {PositionReport | undefined} report that of a phone */
export function formatPhoneContact(report) {
  if (report && isPhoneConnected(report)) return "phone connected";
  return `phone NOT connected${report?.contact_age_ms === undefined ? "" : `, last heard ${formatAge(getContactAgeSeconds(report))}`}`;
}

/** @param {Incident} incident */
export function formatTitle(incident) {
  return {
    mayday: `Mayday from ${formatSender(incident)}`,
    message: `Urgent from ${formatSender(incident)}`,
    survivor: formatFinding(incident),
    reference: "",
    sector: `Sector ${incident.name ?? ""}`,
    marker: `${formatMarkerTitle(incident)} from ${formatSender(incident)}`,
  }[incident.kind];
}

/** @param {Incident} incident */
export function formatText(incident) {
  const { kind, text = "", latest_text: latest = text } = incident;
  const earlierCount = text.split("\n").length - latest.split("\n").length;
  const shownText = earlierCount > MAX_EARLIER_LINES ? `${latest}\n(${earlierCount} earlier lines are in the details)` : text;
  if (kind !== "survivor") return [shownText, ...(incident.warnings ?? [])].filter(Boolean).join("\n");
  return joinParts(formatProbability(incident), formatSender(incident), incident.name, ...(incident.warnings ?? []));
}

/** Returns the incident's status or end, and its age. @param {Incident} incident */
export function formatHandling(incident) {
  const latest = incident.maydays?.at(-1) ?? incident;
  const [received, sent] = [latest.received_at, latest.sent_at].map(getAgeSeconds);
  const age = `received ${formatAge(received)}${sent - received > DELAY_THRESHOLD_SECONDS ? `, sent ${formatAge(sent)}` : ""}`;
  const end = incident.state !== "active" && (incident.removed_by ? `Removed by ${formatAuthor(incident.removed_by)}` : incident.state[0].toUpperCase() + incident.state.slice(1))
    + (incident.ended_at ? ` at ${formatTime(incident.ended_at)}` : "");
  return joinParts(end || !incident.marker && formatStatus(incident), age, (incident.maydays?.length ?? 0) > 1 && `first ${formatAge(getAgeSeconds(incident.received_at))}`);
}

/** @param {Incident} incident */
export const formatPositionAge = ({ position_source, position_at }) => (position_source === "last_known" && position_at ? formatAge(getAgeSeconds(position_at)) : "");

/** @param {Drone} drone */
const formatFlightHealth = ({ at, battery_percent: battery }) => joinParts(`Battery ${battery === undefined ? "unknown" : `${battery}%`}`, at ? "GPS fix" : "no GPS fix");

/** @param {Drone} drone @returns {string[]} */
export function describeDrone(drone) {
  return [
    joinParts(DRONE_STATES[drone.state].label, formatReportAge(drone.age_s)),
    joinParts(drone.is_fixed ? "Fixed mast or truck" : formatFlightHealth(drone), `${formatNumber(drone.free_store_mib / 1024)} GiB free`),
    `${formatCount(drone.core_count, "core")}, ${formatPercent(drone.utilization)} busy, holds ${formatCount(drone.held_job_count, "job")} and ${formatCount(drone.held_message_count, "message")}`,
    drone.faults ?? "",
  ].filter(Boolean);
}
