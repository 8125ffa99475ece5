// Sound, vibration and notifications. The sound comes from an audio element, because an iPhone's silent
// switch mutes Web Audio and iPhones do not vibrate. Browsers play it only after a first tap or key press.

import { scheduleRender } from "./state.js";

const SAMPLES_PER_SECOND = 16_000;
const TONE_SECONDS = 0.25;
const REPEAT_INTERVAL_MS = 3000;
const VIBRATION_PATTERN_MS = [300, 100, 300, 100, 300];

/** Returns the URL of an 8-bit WAV file with one tone for each frequency. @param {number[]} frequencies */
function createSoundURL(frequencies) {
  const toneLength = SAMPLES_PER_SECOND * TONE_SECONDS;
  const samples = Uint8Array.from({ length: frequencies.length * toneLength }, (_, index) => (
    128 + 120 * Math.sin((2 * Math.PI * frequencies[Math.floor(index / toneLength)] * index) / SAMPLES_PER_SECOND)));
  // The format chunk: its length, PCM and one channel, the sample and byte rates, the block size and 8 bits.
  const format = Uint32Array.of(16, 0x0001_0001, SAMPLES_PER_SECOND, SAMPLES_PER_SECOND, 0x0008_0001);
  const parts = ["RIFF", Uint32Array.of(36 + samples.length), "WAVEfmt ", format, "data", Uint32Array.of(samples.length), samples];
  return URL.createObjectURL(new Blob(parts, { type: "audio/wav" }));
}

/** @param {string} id @param {number[]} frequencies */
const createAudio = (id, frequencies) => document.body.appendChild(Object.assign(new Audio(createSoundURL(frequencies)), { id }));

// Each sound has its own element, because WebKitGTK can deadlock when a source is replaced while it loads.
const sounds = { siren: createAudio("siren", [880, 1320, 880, 1320, 880, 1320]), chime: createAudio("chime", [1320, 1760]) };
/** @type {Set<string>} */
const announcedIDs = new Set();
/** @type {ServiceWorkerRegistration | undefined} */
let notifier;
let repeatTimer = 0;
let hasUserInput = false;

export let isSoundEnabled = false;

/** @param {HTMLAudioElement} audio */
async function startAudio(audio) {
  if (navigator.audioSession) navigator.audioSession.type = "playback";
  isSoundEnabled = await audio.play().then(() => true, (error) => error.name === "AbortError");
  scheduleRender();
}

/** @param {keyof typeof sounds} name */
export function playSound(name) {
  startAudio(sounds[name]);
  if (hasUserInput) navigator.vibrate?.(VIBRATION_PATTERN_MS);
}

/** Safari lets an element play later only if it was once started during a tap. */
function unlockSounds() {
  if (hasUserInput && isSoundEnabled) return;
  hasUserInput = true;
  for (const audio of Object.values(sounds).filter(({ paused }) => paused)) {
    startAudio(audio);
    audio.pause();
    audio.currentTime = 0; // on a busy processor, the audio thread can advance between the two calls
  }
}

for (const type of ["click", "keydown"]) addEventListener(type, unlockSounds, { capture: true });

/** Android and iOS show notifications only through a service worker. */
export async function startNotifier() {
  if (window.Notification?.permission === "granted") notifier = await navigator.serviceWorker?.register("/assets/notifier.js");
}

/** @typedef {{id: string, title: string, text?: string, isEmergency?: boolean}} Alarm */

/**
 * Announces each alarm once. The siren repeats for as long as an emergency is among alarms.
 * @param {Alarm[]} alarms those that the user has not seen
 */
export function setAlarms(alarms) {
  const added = alarms.filter(({ id }) => !announcedIDs.has(id));
  const hasEmergency = alarms.some(({ isEmergency }) => isEmergency);
  added.forEach(({ id }) => announcedIDs.add(id));
  if (!hasEmergency && repeatTimer) {
    clearInterval(repeatTimer);
    repeatTimer = 0;
    sounds.siren.pause();
  }
  if (hasEmergency) repeatTimer ||= setInterval(() => playSound("siren"), REPEAT_INTERVAL_MS);
  if (added.length === 0) return;
  playSound(hasEmergency ? "siren" : "chime");
  const [{ id, title, text = "", isEmergency }] = added;
  const heading = added.length > 1 ? `${title} (+${added.length - 1} more)` : title;
  if (document.hidden && notifier?.active) notifier.showNotification(heading, { body: text, tag: id, requireInteraction: isEmergency }).catch(console.warn);
}
