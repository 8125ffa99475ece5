// The setup overlay: what this phone can receive, and the pairing of other phones.

import { isSoundEnabled, playSound, startNotifier } from "./alarm.js";
import { getErrorText, requestJSON } from "./api.js";
import { askConfirmation } from "./dialog.js";
import { createNode, getElement, getInput, render } from "./dom.js";
import { formatTime } from "./format.js";
import { rosterPoller } from "./handheld.js";
import { isOpen, log } from "./incidents.js";
import { describeLocation, isLocationEnabled, updateLocationWatch } from "./location.js";
import { getRoute, leaveRoute, navigate } from "./navigation.js";
import { onChange, scheduleRender, state } from "./state.js";
import { loadValue, saveValue } from "./storage.js";
import { createActionButton, createLabel, runAction } from "./widgets.js";

/** @type {WakeLockSentinel | null} */
let wakeLock = null;
/** @type {{phones: Phone[], revoked?: Phone[]}} */
let phoneList = { phones: [] };
/** @type {Pairing | null} */
let pairing = null;
let notifierFailure = "";

const isWakeLockEnabled = () => loadValue("wake-lock", true);
const isScreenKeptOn = () => wakeLock?.released === false;

/** The browser releases the lock whenever the page is hidden, and Safari grants it only after a tap. */
async function updateWakeLock() {
  if (!isWakeLockEnabled()) await wakeLock?.release();
  else if (!isScreenKeptOn() && !document.hidden) {
    const granted = await navigator.wakeLock?.request("screen").catch(() => null); // the overlay shows a refusal
    if (isScreenKeptOn()) await granted?.release();
    else wakeLock = granted;
  }
  scheduleRender();
}

const updateNotifier = () => startNotifier().catch((error) => (notifierFailure = getErrorText(error)));

export function startSetup() {
  updateWakeLock();
  updateNotifier();
  for (const type of ["visibilitychange", "click"]) document.addEventListener(type, updateWakeLock);
}

/** @returns {Label} */
function describeNotifications() {
  if (notifierFailure) return { style: "problem", text: "Not available. The phone must trust the handheld's certificate." };
  if (!window.Notification) return { style: "waiting", text: "Not available in this browser." };
  return {
    granted: { style: "done", text: "On, while the browser keeps this page running" },
    denied: { style: "problem", text: "Blocked by the browser" },
    default: { style: "waiting", text: "Off" },
  }[Notification.permission];
}

/** @param {string} name of the saved value @param {string} label @param {boolean} checked @param {() => void} apply */
function createSwitch(name, label, checked, apply) {
  const change = (/** @type {{target: HTMLInputElement}} */ { target }) => {
    saveValue(name, target.checked);
    apply();
  };
  return createNode("label", {}, createNode("input", { type: "checkbox", checked, change }), createNode("h3", {}, label));
}

function createPhoneCards() {
  return [
    createNode("p.notice", {}, "A locked phone, or one that shows another app, may get no alarm at all: there is no push service in the field. "
      + "Messages wait on the handheld and appear when you open this page. To hear a mayday, keep it open with the screen on."),
    createNode("article.card", {},
      createNode("h3", {}, "Alarm sound"),
      createLabel(isSoundEnabled ? { style: "done", text: "On, at the phone's media volume" } : { style: "problem", text: "Off until you tap the page" }),
      createNode("button", { click: () => playSound("siren") }, "Test the alarm")),
    createNode("article.card", {},
      createSwitch("wake-lock", "Keep the screen on", isWakeLockEnabled(), updateWakeLock),
      createLabel(isScreenKeptOn() ? { style: "done", text: "The screen stays on" } : { style: "waiting", text: "The screen may lock. Turn off auto-lock in the phone's settings." })),
    createNode("article.card", {}, createSwitch("location", "Share this phone's position", isLocationEnabled(), updateLocationWatch), createLabel(describeLocation())),
    createNode("article.card", {},
      createNode("h3", {}, "Notifications"),
      createLabel(describeNotifications()),
      window.Notification?.permission === "default" && createActionButton("Allow notifications", () => Notification.requestPermission().then(updateNotifier))),
  ];
}

async function loadPhones() {
  phoneList = await requestJSON(`${state.basePath}/phones`);
  rosterPoller.refresh();
}

/** @param {string} callsign @param {boolean} isSamePerson */
async function requestPairing(callsign, isSamePerson) {
  pairing = await requestJSON(`${state.basePath}/phones`, { method: "POST", body: JSON.stringify({ callsign, same_person: isSamePerson }) });
  await loadPhones();
}

async function pairPhone() {
  const callsign = getInput("pairing-callsign").value.trim();
  const isUsed = (/** @type {Phone[]} */ phones = []) => phones.some((phone) => phone.callsign.toLowerCase() === callsign.toLowerCase());
  const question = `${callsign} was used on this handheld. Pair another person, under a numbered callsign and without the messages of ${callsign}?`
    + `${isUsed(phoneList.phones) ? ` This disconnects the present phone of ${callsign}.` : ""} For the same person, use “New phone” instead.`;
  if ((isUsed(phoneList.phones) || isUsed(phoneList.revoked)) && !await askConfirmation(question)) return;
  await requestPairing(callsign, false);
  getInput("pairing-callsign").value = "";
}

/** @param {string} callsign */
async function replacePhone(callsign) {
  if (await askConfirmation(`Is the new phone for the same ${callsign}? It reads all private messages of ${callsign}, and the earlier phone is disconnected.`)) await requestPairing(callsign, true);
}

/** @param {Phone} phone */
async function revokePhone({ callsign, address }) {
  const hasMayday = log.alerts?.maydays.some((incident) => incident.address === address && isOpen(incident));
  const warning = `${callsign} has an active MAYDAY, and will get no answer to it. It stays active until you cancel it under Alerts. `;
  if (!await askConfirmation(`${hasMayday ? warning : ""}Revoke the phone of ${callsign}?`)) return;
  await requestJSON(`${state.basePath}/phones/${encodeURIComponent(address)}`, { method: "DELETE" });
  pairing = null;
  await loadPhones();
}

/** @param {Pairing} shown */
function createPairingCodes({ callsign, url, qr_code, certificate_qr_code, certificate_sha256 }) {
  return [
    certificate_qr_code && [
      createNode("p", {}, "First install and trust the handheld's certificate, once for each phone:"),
      createNode("img.qr-code", { src: certificate_qr_code, alt: "QR code of the certificate" }),
      createNode("p.muted", {}, `SHA-256 ${certificate_sha256}`),
    ],
    createNode("p", {}, `Scan this code with the phone of ${callsign}. Whoever has it writes as ${callsign}.`),
    createNode("img.qr-code", { src: qr_code, alt: `Pairing code of ${callsign}`, load: ({ target }) => target.scrollIntoView({ block: "center" }) }),
    createNode("p.muted", { id: "pairing-url" }, url),
  ];
}

/** @param {Phone} phone @param {boolean} isRevoked */
function createPhoneRow(phone, isRevoked) {
  const { callsign } = phone;
  return createNode("div.row.wrap", { key: callsign },
    createNode("p.grow", {}, createNode("bdi", {}, callsign), createNode("span.muted", {}, ` · ${isRevoked ? "not paired" : formatTime(phone.paired_at)}`)),
    createActionButton("New phone", () => replacePhone(callsign), { key: `replace ${callsign}`, style: "small" }),
    !isRevoked && createActionButton("Revoke", () => revokePhone(phone), { key: `revoke ${callsign}`, style: "small" }));
}

function createPairingCard() {
  const submit = (/** @type {Event} */ event) => {
    event.preventDefault();
    runAction("Pair", pairPhone);
  };
  return createNode("article.card", { id: "pairing" },
    createNode("h3", {}, "Phones of this handheld"),
    phoneList.phones.map((phone) => createPhoneRow(phone, false)),
    phoneList.revoked?.map((phone) => createPhoneRow(phone, true)),
    createNode("form.row.wrap", { submit },
      createNode("input.grow", { id: "pairing-callsign", placeholder: "Callsign", "aria-label": "Callsign of the new phone", autocomplete: "off" }),
      createActionButton("Pair", pairPhone, { style: "primary" })),
    pairing && createPairingCodes(pairing));
}

function renderSetup() {
  const isOpen = getRoute().overlay === "setup" && Boolean(state.status.address);
  if (isOpen && getElement("setup").hidden && !state.status.phone) loadPhones().catch(() => {}); // the status poller reports a lost connection
  if (!isOpen) pairing = null;
  getElement("setup").hidden = !isOpen;
  render(getElement("setup"), isOpen && [
    createNode("div.controls.row", {}, createNode("h2.grow", {}, "Setup"), createNode("button", { click: () => leaveRoute("overlay") }, "Close")),
    createNode("div.list", {}, createPhoneCards(), !state.status.phone && createPairingCard()),
  ]);
}

getElement("setup-open").addEventListener("click", () => navigate({ overlay: "setup" }));
onChange(renderSetup);
