// Content types, and wording that several views and the console share.

export const TEXT_PREFIX = "text/";
export const IMAGE_PREFIX = "image/";
export const BUILT_IN_PREFIX = "application/vnd.swarmnet.";
export const MAYDAY = `${BUILT_IN_PREFIX}mayday+json`;
export const MARKER = `${BUILT_IN_PREFIX}marker+json`;

export const METRES_PER_DEGREE = 111_195;
// A message that took longer than this to arrive says so.
const DELAY_THRESHOLD_MS = 60_000;
const COMPASS_POINTS = ["N", "NE", "E", "SE", "S", "SW", "W", "NW"];
const timeFormat = new Intl.DateTimeFormat([], { hour: "2-digit", minute: "2-digit", hourCycle: "h23" });
const dateFormat = new Intl.DateTimeFormat([], { month: "short", day: "numeric" });

/** @type {Record<string, string>} whose position a report gives, by its position_source */
const POSITION_OWNERS = {
  ground: "On the ground",
  image: "Camera's position, not the person's",
  handheld: "Sender's position, not the person's",
  phone: "Sender's position, not the person's",
  paired_handheld: "Handheld's position; the phone has no fix",
  last_known: "Last known position",
};

/** @param {number} count @param {string} noun */
export const formatCount = (count, noun) => `${count} ${noun}${count === 1 ? "" : "s"}`;
/** @param {number} fraction */
export const formatPercent = (fraction) => `${Math.round(100 * fraction)}%`;
/** No number of sightings makes a finding certain. @param {number} probability */
export const formatProbabilityPercent = (probability) => formatPercent(Math.min(probability, 0.99));
/** @param {string | undefined} source */
export const formatPositionOwner = (source) => POSITION_OWNERS[source ?? ""] ?? "";
/** @param {string} team */
export const formatTeam = (team) => team.replace(/^(team[-_ ]?)?/i, "Team ");
/** Phones of different handhelds may have the same callsign. @param {{callsign: string, handheld?: string}} person */
export const formatName = ({ callsign, handheld }) => (handheld ? `${callsign} (${handheld})` : callsign);
/** @param {{callsign: string, handheld?: string, operator?: string}} author */
export const formatAuthor = (author) => (author.operator ? `${author.operator} at ${formatName(author)}` : formatName(author));
/** @param {unknown[]} parts */
export const joinParts = (...parts) => parts.filter(Boolean).join(" · ");

/** @param {string} text an RFC 3339 time */
export function formatTime(text) {
  const date = new Date(text);
  if (Number.isNaN(date.getTime())) return "time unknown";
  return (date.toDateString() === new Date().toDateString() ? "" : `${dateFormat.format(date)} `) + timeFormat.format(date);
}

/** @param {number} seconds */
export function formatAge(seconds) {
  if (seconds < 90) return `${Math.max(0, Math.round(seconds))} s ago`;
  return seconds < 5400 ? `${Math.round(seconds / 60)} min ago` : `${Math.round(seconds / 3600)} h ago`;
}

/** @param {Position | undefined} position @returns {position is Position} */
export const isPosition = (position) => Number.isFinite(position?.latitude) && Number.isFinite(position?.longitude);

/** @param {Position} position */
export const formatCoordinates = ({ latitude, longitude }) => `${latitude.toFixed(5)}, ${longitude.toFixed(5)}`;

/** @param {Position | undefined} position */
export function formatPosition(position) {
  if (!isPosition(position)) return "Position unknown";
  return (formatCoordinates(position) + (position.uncertainty_m ? ` ±${Math.ceil(position.uncertainty_m)} m` : "")).replaceAll(" ", "\u00a0");
}

/** Returns undefined if either position is unknown. @param {Position | undefined} origin @param {Position | undefined} target */
export function getOffset(origin, target) {
  if (!isPosition(origin) || !isPosition(target)) return undefined;
  const north = (target.latitude - origin.latitude) * METRES_PER_DEGREE;
  const east = (((target.longitude - origin.longitude + 540) % 360) - 180) * METRES_PER_DEGREE * Math.cos((origin.latitude * Math.PI) / 180);
  return { north, east, metres: Math.hypot(east, north) };
}

/**
 * Returns the distance and compass direction from origin, such as "350 m NE".
 * @param {Position | undefined} origin
 * @param {Position | undefined} target
 */
export function formatDirection(origin, target) {
  const offset = getOffset(origin, target);
  if (!offset) return "";
  const { north, east, metres } = offset;
  if (metres < 15) return "here";
  const distance = metres < 995 ? `${Math.round(metres / 10) * 10} m` : `${(metres / 1000).toFixed(1)} km`;
  return `${distance} ${COMPASS_POINTS.at(Math.round(Math.atan2(east, north) / (Math.PI / 4)))}`;
}

/** Says what is unusual about the order or the age of a received message, or returns "". @param {Delivery} delivery */
export function formatCaution({ flag, maybe_repeat: mayBeRepeat, resend_of: resendOf, sent_at: sentAt, received_at: receivedAt }) {
  const labels = { late: "Arrived after later messages", early: "Earlier messages are missing", maybe_repeat: "May have been shown before" };
  return joinParts(flag && labels[flag], mayBeRepeat && labels.maybe_repeat, resendOf && "Sent again, may be older than the messages above",
    (resendOf || Date.parse(receivedAt) - Date.parse(sentAt) > DELAY_THRESHOLD_MS) && `Sent at ${formatTime(sentAt)}, arrived at ${formatTime(receivedAt)}`);
}

/** @param {Content} content */
export const formatFile = ({ content_type: contentType = "", bytes }) => `File (${contentType.split(";")[0]}${bytes ? `, ${Math.ceil((bytes.length * 0.75) / 1000)} kB` : ""})`;

/**
 * Describes the state of a message at each phone that it names, once that phone's handheld may have it.
 * @param {Message} message
 * @param {{address: string, callsign: string}[]} expected further phones, which count as unconfirmed without a receipt
 * @returns {Label[]}
 */
export function describePhones({ state, phones = [] }, expected = []) {
  const unconfirmed = expected.filter(({ address }) => !phones.some((phone) => phone.address.toLowerCase() === address.toLowerCase()));
  return state === "rejected" ? [] : [...phones, ...unconfirmed.map((phone) => ({ ...phone, state: /** @type {const} */ ("unconfirmed") }))].map(({ callsign, state: phoneState }) => ({
    received: { style: "done", text: `On the phone of ${callsign}` },
    unconfirmed: { style: "waiting", text: `Not yet confirmed by the phone of ${callsign}` },
    not_paired: { style: "problem", text: `NOT received by ${callsign}: the phone is not paired` },
  })[phoneState]);
}

const NAMED_CARRIER_COUNT = 3;

/** Names contacts, which are the first of count. @param {Contact[]} contacts @param {number} count */
function formatNames(contacts, count) {
  return contacts.map(formatName).join(", ") + (count > contacts.length ? ` and ${count - contacts.length} more` : "");
}

/** Describes how far an outgoing message has come toward its handhelds. @param {Message} message @returns {Label} */
export function describeProgress({ state, is_unsaved: isUnsaved, explanation = "", recipient_count: total = 0, undelivered_count: missingCount = 0, phones = [], carriers = [] }) {
  const carried = carriers.length ? ` · carried by ${formatNames(carriers.slice(0, NAMED_CARRIER_COUNT), carriers.length)}` : "";
  const receipts = total > 1 ? ` · received by ${total - missingCount} of ${total}` : "";
  return {
    delivered: { style: phones.every((phone) => phone.state === "received") ? "done" : "stored", text: total > 1 ? `Delivered to all ${total} handhelds` : "Delivered to the handheld" },
    stored: { style: "stored", text: `Stored on two drones${receipts}` },
    queued: { style: "waiting", text: `Queued on this handheld${receipts}${carried}` },
    rejected: { style: "problem", text: explanation },
    pending: { style: "waiting", text: `Not yet on the handheld${isUnsaved ? ". The browser has not saved it, so keep this page open." : ""}` },
  }[state];
}

/** Names the recipients who do not have a message, or returns "". @param {Message} message */
export function formatMissing({ undelivered = [], undelivered_count: count = 0 }) {
  return count ? `Not yet received by ${formatNames(undelivered, count)}` : "";
}

/** @param {{status: string, assignee?: string, assignee_address?: string, verdict?: string}} handling */
export function formatStatus({ status, assignee = "", assignee_address: address, verdict }) {
  const name = address?.startsWith("team:") ? formatTeam(String(assignee)) : assignee;
  return {
    new: joinParts("Not acknowledged", name && `assigned to ${name}`), assigned: `Assigned to ${name}`,
    acknowledged: verdict === "person" ? "Confirmed as a person" : "Acknowledged", closed: verdict === "not_person" ? "Closed: not a person" : "Closed",
  }[status] ?? "";
}

/** @param {Incident} incident */
export const formatFinding = ({ detection_count: count = 0, verdict }) => (verdict === "person" ? "Confirmed: " : "") + formatCount(count, "possible survivor");

/** @param {Incident} incident */
export function formatProbability({ probability = 0, sightings = [] }) {
  const count = sightings.filter(({ withdrawn_at }) => !withdrawn_at).length;
  return joinParts(`Probability ${formatProbabilityPercent(probability)}`, count > 1 && `${count} sightings`);
}

/** @param {Batch} batch */
export function formatBatch({ incident_count: count, open_count: openCount, likely_count: likelyCount, probability }) {
  if (openCount === 0) return "All closed or withdrawn";
  return joinParts(`${likelyCount || "None"} likely`, openCount < count ? `${openCount} open` : `highest probability ${formatProbabilityPercent(probability)}`);
}

/** Returns a time within a video, as in "61:05". @param {number} seconds */
export const formatOffset = (seconds) => `${Math.floor(seconds / 60)}:${String(Math.floor(seconds % 60)).padStart(2, "0")}`;
