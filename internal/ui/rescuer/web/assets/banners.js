// The banners above every view, and the alarms that go with them.

import { setAlarms } from "./alarm.js";
import { formatEndTitle, formatRelease, formatSubject, getClosureAdvice, hasUnseenFindings, listEmergencies, markFindingsSeen, revealAlert } from "./alerts.js";
import { openConversation } from "./chat.js";
import { formatContent, getDeliveryAddress, listUnread } from "./conversations.js";
import { createNode, getElement, render } from "./dom.js";
import { dismissEndings, listEndings } from "./endings.js";
import { formatCaution, formatCount, formatName, formatPosition, formatStatus, formatTime, joinParts } from "./format.js";
import { formatMarkerTitle, getMarkerAlarmID } from "./hazards.js";
import { getEndState, isOpen, isOwnAssignee, isOwnAssignment, log } from "./incidents.js";
import { listUnconfirmedWithdrawals } from "./jobs.js";
import { getDirection } from "./location.js";
import { createOwnMaydayBanner, isMaydayUnanswered, listCancellationNotices, reserveAnswerHeight } from "./mayday.js";
import { selectReports } from "./reports.js";
import { memoize, onChange, state } from "./state.js";
import { loadValue, saveValue } from "./storage.js";
import { isTaskDone, isTaskOpen } from "./task-state.js";
import { dismissVanishedTask, listMarkerTasks, listVanishedTasks } from "./tasks.js";

/** @typedef {import("./alarm.js").Alarm & {style?: string, isMinor?: boolean, open?: () => void, dismiss?: () => void, coveredIDs?: string[]}} Notice */

// It exceeds a mayday and its end for each of 2,500 rescuers.
const MAX_SEEN_IDS = 6000;
// This many unseen maydays, or ends of maydays, share one banner and one tap.
const BURST_COUNT = 3;
// The alerts hold at most this many ended maydays.
const MAX_ENDED_COUNT = 20;
const NO_IDS = /** @type {string[]} */ ([]);
// The alerts view keeps this many answers after they were seen.
const KEPT_ANSWER_COUNT = 20;

const loadSeenIDs = () => loadValue("seen", NO_IDS);
const getSeenIDs = memoize(() => [loadSeenIDs()], () => new Set(loadSeenIDs()));
/** @param {{id: string}} notice */
const isUnseen = ({ id }) => !getSeenIDs().has(id);
let firstNoticeID = "";
// The likely_cursor at which the present banner of findings appeared, or 0 without one.
let findingBannerCursor = 0;

/** Names what an answer is about, so that nobody takes it for the answer to a later mayday. @param {Incident} incident */
function formatTopic(incident) {
  const noun = { mayday: "Mayday", survivor: "Finding", message: "Message", marker: "Marker", sector: "Sector", reference: "" }[incident.kind];
  return noun ? `${noun} of ${formatTime(incident.sent_at)}` : "Other incident";
}

/** @param {Incident} incident */
const isOwnMayday = ({ kind, address }) => kind === "mayday" && address === state.status.address;

/** Whether an answer says no more than the status of a mayday that this person has since cancelled or sent again. @param {Incident} incident */
function isOutdatedAnswer(incident) {
  return isOwnMayday(incident) && !incident.actions?.at(-1)?.text && (incident.state !== "active" || isMaydayUnanswered());
}

/** @param {Incident} incident @returns {Notice} */
function describeAnswer(incident) {
  const { message_id: actionID = "", text: answer } = incident.actions?.at(-1) ?? {};
  const [text, open] = [joinParts(formatSubject(incident), answer), () => revealAlert(`answer-${incident.id}`)];
  if (formatRelease(incident)) {
    const actions = incident.actions ?? [];
    const ending = actions[Math.min(actions.map(isOwnAssignee).lastIndexOf(true) + 1, actions.length - 1)];
    /** @type {Notice} */
    const release = {
      id: getEndState(incident) ? `${incident.id} release` : ending.message_id, title: formatRelease(incident), text: joinParts(formatSubject(incident), ending.text), style: "warning",
    };
    if (ending.message_id === actionID || isUnseen(release)) return release;
  }
  if (!isOwnAssignment(incident)) {
    const title = isOwnMayday(incident) && isMaydayUnanswered() ? "Answer to an earlier mayday" : joinParts(formatTopic(incident), `Command post: ${formatStatus(incident)}`);
    if (getClosureAdvice(incident)) return { id: actionID, title, text: joinParts(answer, getClosureAdvice(incident)), style: "warning" };
    return { id: actionID, title, text: answer ?? text, style: isMaydayUnanswered() || incident.status === "new" ? "neutral" : "good", isMinor: true };
  }
  const { message_id: briefingID = actionID, subject, position, sender_position: senderPosition } = incident.briefing ?? {};
  const title = briefingID === actionID ? "Assigned to you" : joinParts("Assigned to you: new position", getDirection(senderPosition ?? position));
  return { id: briefingID, title, text: joinParts(subject, answer), style: "warning", open };
}

/** Stops requesting the answers that were seen, except the latest. An unseen one is always requested again. */
function advanceAnswerCursor() {
  const oldestFirst = [...(log.alerts?.answered ?? [])].sort((a, b) => a.cursor - b.cursor);
  const firstKept = oldestFirst.find((incident, index) => index >= oldestFirst.length - KEPT_ANSWER_COUNT || !isOutdatedAnswer(incident) && isUnseen(describeAnswer(incident)));
  if (firstKept && firstKept.cursor - 1 > loadValue("answer-cursor", 0)) saveValue("answer-cursor", firstKept.cursor - 1);
}

function openFindings() {
  markFindingsSeen();
  selectReports({ batch: "" }, "Open");
  revealAlert("reports");
}

/** The ID lasts for as long as the banner does, so a survey flight sounds once. @returns {Notice[]} */
function listFindingNotices() {
  findingBannerCursor = hasUnseenFindings() ? findingBannerCursor || (log.alerts?.likely_cursor ?? 0) : 0;
  const [id, title] = [`findings ${loadValue("seen-alerts", 0)} ${findingBannerCursor}`, formatCount(log.alerts?.likely_count ?? 0, "likely survivor finding")];
  return findingBannerCursor ? [{ id, title, style: "warning", open: openFindings }] : [];
}

/**
 * Returns a suffix for notice IDs that names the latest closure that an action has reversed, and the text of that action.
 * Both are empty if incident was never reopened.
 * @param {Incident} incident
 */
function describeReopening({ actions = [] }) {
  const index = actions.map(({ status }, index) => status !== "closed" && actions[index - 1]?.status === "closed").lastIndexOf(true);
  return index < 0 ? { idSuffix: "", text: "" } : { idSuffix: ` after ${actions[index - 1].message_id}`, text: actions[index].text };
}

/** @param {Incident} incident @returns {Notice} */
function describeMayday(incident) {
  const reopening = describeReopening(incident);
  return {
    id: (incident.message_ids?.at(-1) ?? "") + reopening.idSuffix, title: joinParts(`MAYDAY ${formatName(incident)}`, !incident.position_source && getDirection(incident.position)),
    text: joinParts(incident.text, reopening.text).replaceAll("\n", " · "), isEmergency: true, open: () => revealAlert(incident.id),
  };
}

/** Replaces a burst of unseen notices with one that counts them. @param {Notice[]} notices @param {(count: number) => Partial<Notice>} describeBurst @returns {Notice[]} */
function mergeBurst(notices, describeBurst) {
  return notices.length < BURST_COUNT ? notices : [{ ...notices[0], coveredIDs: notices.map(({ id }) => id), ...describeBurst(notices.length) }];
}

/** A team mate may be on the way to a finding. Its assignee gets a notice of its own. @returns {Notice[]} */
function listWithdrawalNotices() {
  const endings = listEndings("survivor");
  const [first, ...others] = endings.filter((incident) => !incident.actions?.some(isOwnAssignee));
  return first ? [{
    id: `withdrawals ${loadValue("ended-cursor.survivor", 0)}`, title: `${others.length ? `${others.length + 1} findings` : "Finding"} withdrawn as a false alarm`, style: "neutral",
    text: joinParts(formatName(first), first.name, getDirection(first.position), first.position && formatPosition(first.position), others.length && "the others are under Alerts, Latest"), dismiss: () => dismissEndings(endings),
  }] : [];
}

/** Returns the unseen notices of the tasks that are new or changed, and of those that have ended before they were done. @returns {Notice[][]} */
function listTaskNotices() {
  const tasks = listMarkerTasks().filter((task) => !isTaskDone(task));
  const getID = (/** @type {Task} */ { id, marker }) => `task ${id} ${marker?.version}`;
  const open = tasks.filter(isTaskOpen).filter((task) => isUnseen({ id: getID(task) })).map((task) => ({
    id: getID(task), title: isUnseen({ id: `task ${task.id}` }) ? "New task" : "Your task has changed", text: joinParts(task.title, task.text), style: "warning",
    coveredIDs: [getID(task), `task ${task.id}`], open: () => revealAlert(`task-${task.id}`),
  }));
  const ended = tasks.filter((task) => !isTaskOpen(task)).map((task) => ({
    id: `${task.released ? `task ${task.id}` : getID(task)} end`, title: `Stop: ${task.released ? "no longer assigned to you" : "its marker is deleted"}`, text: task.title, style: "warning",
  })).filter(isUnseen);
  const vanished = listVanishedTasks().map(([id, text]) => (
    { id: `task ${id} vanished`, title: "The handheld no longer lists this task. Ask the command post", text, style: "warning", dismiss: () => dismissVanishedTask(id) }));
  return [vanished, mergeBurst(ended, (count) => ({ title: `Stop: ${count} tasks have ended`, text: ended.map(({ text }) => text).join(", ") })), open];
}

/** Returns the notices of each kind. */
function listNotices() {
  const emergencies = listEmergencies();
  const maydays = emergencies.filter(isOpen).map(describeMayday);
  const ends = emergencies.filter((incident) => !isOpen(incident) && (incident.cursor > loadValue("first-cursor", 0) || incident.sender === state.status.id))
    .map((incident) => ({ id: `${incident.id} end${describeReopening(incident).idSuffix}`, title: formatEndTitle(incident), style: "good" }));
  const urgent = listUnread().filter((delivery) => delivery.urgent).reverse().map((delivery) => ({
    id: delivery.id, title: `Urgent from ${formatName(delivery.from)}`, text: joinParts(formatCaution(delivery), formatContent(delivery)), open: () => openConversation(getDeliveryAddress(delivery)),
  }));
  const casevacs = (log.alerts?.casevacs ?? []).map((incident) => ({
    id: getMarkerAlarmID(incident), title: `${formatMarkerTitle(incident)} from ${formatName(incident)}`, text: incident.text?.replaceAll("\n", " · "), open: () => revealAlert(incident.id),
  })).filter(isUnseen);
  const answers = (log.alerts?.answered ?? []).filter((incident) => !isOutdatedAnswer(incident)).map(describeAnswer).filter(isUnseen)
    .sort((a, b) => Number(a.isMinor ?? false) - Number(b.isMinor ?? false));
  const unseenMaydays = maydays.filter(isUnseen);
  const endSuffix = (log.alerts?.maydays ?? []).filter((incident) => !isOpen(incident)).length >= MAX_ENDED_COUNT ? " or more" : "";
  return {
    maydays: [...mergeBurst(unseenMaydays, (count) => ({ title: `${count} new MAYDAYS`, text: `Nearest: ${unseenMaydays[0].title}` })), ...maydays.filter((notice) => !isUnseen(notice))],
    others: [listCancellationNotices().filter(isUnseen), casevacs, urgent, answers, ...listTaskNotices()],
    minor: [listFindingNotices(), listWithdrawalNotices(), mergeBurst(ends.filter(isUnseen), (count) => ({ title: `${count}${endSuffix} maydays have ended` }))],
  };
}

/** Returns one banner for the first of notices. @param {Notice[]} notices */
function createBanner([notice, ...others]) {
  if (!notice) return null;
  const acknowledge = () => {
    if (notice.dismiss) notice.dismiss();
    else saveValue("seen", [...loadSeenIDs(), ...notice.coveredIDs ?? [notice.id]].slice(-MAX_SEEN_IDS));
    notice.open?.();
  };
  return createNode(`div.banner.row.${notice.style ?? ""}.${notice.isEmergency && isUnseen(notice) ? "unseen" : ""}`, { key: (notice.coveredIDs?.length ?? 0) >= BURST_COUNT ? `burst ${notice.style}` : notice.id },
    createNode("div.grow", {},
      createNode("h3", {}, notice.title, others.length && ` (+${others.length} more)`),
      notice.text && createNode(notice.open ? "p.single-line" : "p.text", {}, notice.text)),
    createNode("button.guarded", { click: acknowledge }, notice.open ? "Open" : "OK"));
}

function listWarnings() {
  const { revoked, recovering, faults = {} } = state.status;
  return [
    state.error && (state.error.status ? state.error.message : "The handheld does not answer. What you see may be out of date; what you send waits here."),
    revoked && "This handheld is revoked. It reaches nobody, not even with a mayday. Use another one.",
    recovering && "The handheld is recovering after a restart. The states of earlier scans may still change.",
    ...Object.entries(faults).map(([name, detail]) => `Handheld fault (${name.replaceAll("_", " ")}): ${detail}`),
    ...(log.alerts?.faults ?? []),
    ...listUnconfirmedWithdrawals().map(({ error }) => joinParts("A batch is not yet withdrawn: the handheld has not confirmed it. Keep this page open", error)),
    state.hasInboxGap && "Some received messages are no longer on the handheld.",
  ];
}

/** What is unhandled comes first: a mayday that was opened follows the unread urgent messages and answers. */
function renderBanners() {
  const { maydays = [], others = [], minor = [] } = state.status.address ? listNotices() : {};
  const hasUnseenMayday = maydays.some(isUnseen);
  render(getElement("own-banner"), createOwnMaydayBanner());
  reserveAnswerHeight();
  render(getElement("other-banners"),
    hasUnseenMayday && createBanner(maydays),
    others.map(createBanner),
    !hasUnseenMayday && createBanner(maydays),
    listWarnings().map((warning) => warning && createNode("p.banner.warning", {}, warning)),
    minor.map(createBanner));
  const unseen = [maydays, ...others, ...minor].flat().filter(isUnseen);
  if (hasUnseenMayday || unseen.length && unseen[0].id !== firstNoticeID) getElement("other-banners").scrollTop = 0;
  firstNoticeID = unseen[0]?.id;
  setAlarms(unseen);
  advanceAnswerCursor();
}

onChange(renderBanners);
