// The connection to the handheld: its status, roster, outbox and positions.

import { formatQuery, getToken, isTokenRefused, requestJSON, setMission, setToken } from "./api.js";
import { createNode, getDialog, getInput, render } from "./dom.js";
import { Poller, onChange, state } from "./state.js";
import { selectMission } from "./storage.js";

const [INITIAL_OUTBOX_LIMIT, MAX_OUTBOX_LIMIT] = [200, 1000];
const STATUS_TIMEOUT_MS = 6000;
const POSITION_POLL_MS = 5000;
const ROSTER_POLL_MS = 30_000;
// A handheld reports its phones every 15 s, so a connected phone outlasts two lost reports.
const PHONE_SILENCE_SECONDS = 60;
// Receipts are polled quickly for this long after a message was sent.
const RECEIPT_WINDOW_MS = 10_000;

let outboxLimit = INITIAL_OUTBOX_LIMIT;
let lastSentAt = -Infinity;

/** A page of the listing is limited in bytes, so photos can make it take several. */
async function loadOutbox() {
  /** @type {Message[]} */
  const messages = [];
  for (let hasMore = true; hasMore && messages.length < outboxLimit;) {
    const page = await requestJSON(`${state.basePath}/messages?${formatQuery({ limit: outboxLimit - messages.length, before: messages.at(-1)?.id })}`);
    messages.push(...page.messages);
    hasMore = page.more;
  }
  return messages;
}

export const outboxPoller = new Poller(loadOutbox, (messages) => {
  state.outbox = messages;
  return performance.now() - lastSentAt < RECEIPT_WINDOW_MS && state.outbox.some((message) => message.undelivered_count);
});
export const rosterPoller = new Poller(() => requestJSON("/v1/roster"), ({ contacts }) => void (state.contacts = contacts));
const positionPoller = new Poller(() => requestJSON(`${state.basePath}/positions`), ({ positions }) => {
  Object.assign(state, { positions, positionsReceivedAt: Date.now() });
});

/** Shows a message that the handheld has just accepted. @param {Message} message */
export function addToOutbox(message) {
  state.outbox = [message, ...state.outbox.filter(({ id }) => id !== message.id)];
  lastSentAt = performance.now();
  outboxPoller.refresh();
}

export const hasEarlierOutbox = () => outboxLimit < MAX_OUTBOX_LIMIT && state.outbox.length >= outboxLimit;

export async function loadEarlierOutbox() {
  if (!hasEarlierOutbox()) return;
  outboxLimit = MAX_OUTBOX_LIMIT;
  outboxPoller.refresh();
  state.outbox = await loadOutbox();
}

/** Returns an age that keeps growing while the handheld does not answer. @param {PositionReport} report */
export const getPositionAgeSeconds = (report) => (report.age_ms + Date.now() - state.positionsReceivedAt) / 1000;

/** Returns the time since a phone's last known request to its handheld, or Infinity. @param {PositionReport} report */
export const getContactAgeSeconds = (report) => ((report.contact_age_ms ?? Infinity) + Date.now() - state.positionsReceivedAt) / 1000;
/** @param {PositionReport} report */
export const isPhoneConnected = (report) => getContactAgeSeconds(report) < PHONE_SILENCE_SECONDS;

/** @param {SubmitEvent} event */
function submitToken(event) {
  event.preventDefault();
  setToken(getInput("token-text").value.trim());
  location.reload();
}

function renderTokenDialog() {
  const dialog = getDialog("token-dialog");
  if (!isTokenRefused(state.error)) return dialog.close();
  render(dialog, createNode("form", { submit: submitToken },
    createNode("h2", { id: "token-title" }, "This page needs a token"),
    createNode("p", {}, "Scan the pairing code on your team's handheld, open the address that swarmnet printed, or enter the token."),
    getToken() && createNode("p.state.problem", { role: "alert" }, "The handheld refused the token. It is wrong, revoked, or not valid for this page."),
    createNode("input", { id: "token-text", type: "password", "aria-label": "Token", pattern: "\\s*[!-~]+\\s*", autocomplete: "off", required: true }),
    createNode("button.primary", {}, "Connect")));
  if (!dialog.open) dialog.showModal();
}

onChange(renderTokenDialog);

/**
 * Starts the pollers, and resolves when the handheld first answers.
 * @param {string} name of the handheld
 */
export async function connectHandheld(name) {
  state.basePath = `/v1/handhelds/${encodeURIComponent(name)}`;
  await new Promise((resolve) => {
    const loadStatus = () => requestJSON(state.basePath, { timeoutMS: STATUS_TIMEOUT_MS }).catch((error) => error);
    new Poller(loadStatus, (result) => {
      state.error = result instanceof Error ? result : null;
      if (state.error) return;
      state.statusReceivedAt = Date.now();
      const { address, mission = result.mission } = state.status;
      if (address && (address !== result.address || mission !== result.mission)) return location.reload(); // another handheld or mission has taken over this URL
      if (!address) selectMission(result.mission);
      setMission(result.mission);
      resolve((state.status = result));
    }).start();
  });
  outboxPoller.start();
  positionPoller.start(POSITION_POLL_MS);
  rosterPoller.start(ROSTER_POLL_MS);
}
