// Videos: their uploads, and a card for each with the progress and the result of its scan. The handheld selects the
// frames, so the scan continues while the page is closed.

import { createKey, formatQuery, getErrorText, requestJSON, uploadForm } from "./api.js";
import { askConfirmation } from "./dialog.js";
import { createNode } from "./dom.js";
import { formatOffset, formatTime, joinParts } from "./format.js";
import { enqueueWithdrawal, getBatch, isBatchWithdrawn, listUnconfirmedWithdrawals, listing } from "./jobs.js";
import { createVideoPeople } from "./picture.js";
import { SavedQueue } from "./queue.js";
import { Poller, onChange, scheduleRender, state } from "./state.js";
import { createActionButton, createLabel, createWarnings } from "./widgets.js";

const VIDEO_NAME = /\.(mp4|mov|m4v|mkv|webm|avi|ts|mts|m2ts|mpe?g|wmv|flv|3gp)$/i;
const TELEMETRY_NAME = /\.srt$/i;
const MAX_SHOWN_GAPS = 5;
const MAX_LISTED_DETECTIONS = 12; // the API's limit
/** @type {Record<string, string>} no finding looks like an all-clear */
const FINDING_STYLES = { people: "found", nobody: "stored", hot_spots: "stored", no_hot_spots: "stored", not_scanned: "problem" };

/** @typedef {{key: string, name: string, parameters: Record<string, string | boolean>, error?: string}} VideoUpload */

/** @type {Map<string, FormData>} the files of each waiting upload, which are too large for the browser's storage */
const forms = new Map();
/** @type {{key: string, sentShare: number, controller: AbortController} | null} */
let activeUpload = null;
/** @type {Video[]} newest first */
let videos = [];

/** @type {SavedQueue<VideoUpload>} */
const queue = new SavedQueue("videoUploads", ({ key }) => key);
const listUploads = () => queue.listValues();
/** Counts the waiting uploads of all tabs, each of which may take a connection. */
export const countVideoUploads = () => listUploads().filter(({ error }) => !error).length;
/** @param {File} file */
const isVideo = (file) => VIDEO_NAME.test(file.name);
/** @param {File} file */
export const isVideoOrTelemetry = (file) => isVideo(file) || TELEMETRY_NAME.test(file.name);
/** @param {File} file @param {File} other */
const hasSameStem = (file, other) => new Set([file, other].map(({ name }) => name.replace(/\.\w+$/, "").toLowerCase())).size === 1;

/** @param {Job} job @param {Video} video */
const isFrameOf = ({ batch, name = "" }, video) => video.batch === batch && name.startsWith(`${video.name}#t=`);

/** Reports whether video has a frame with people whose withdrawal is as given. @param {Video} video @param {boolean} withdrawn */
async function hasFrameWithPeople(video, withdrawn) {
  for (let before = ""; before !== undefined;) {
    const page = await requestJSON(`${state.basePath}/jobs?${formatQuery({ batch: video.batch, finding: "people", withdrawn, before })}`);
    if (page.jobs.some((/** @type {Job} */ job) => isFrameOf(job, video))) return true;
    before = page.next_before;
  }
  return false;
}

/** The videos whose frames with people were all withdrawn one by one, as of version. */
let framewise = { version: "", withdrawnIDs: /** @type {string[]} */ ([]) };

async function loadVideos() {
  /** @type {{videos: Video[]}} */
  const list = await requestJSON(`${state.basePath}/videos`);
  const candidates = list.videos.filter((video) => listing.summary?.withdrawn_count && video.finding === "people" && !video.withdrawn);
  const version = [listing.summary?.withdrawn_count, getBatch(), ...candidates.map(({ id }) => id)].join();
  if (version === framewise.version) return list;
  const withdrawnIDs = [];
  for (const video of candidates) if (await hasFrameWithPeople(video, true) && !await hasFrameWithPeople(video, false)) withdrawnIDs.push(video.id);
  framewise = { version, withdrawnIDs };
  return list;
}

export const videoPoller = new Poller(loadVideos, (list) => {
  videos = list.videos;
  return videos.some((video) => video.state === "scanning");
});

/** @param {File[]} files videos and their subtitle files @param {VideoUpload["parameters"]} parameters */
export function enqueueVideos(files, parameters) {
  const added = files.filter((file) => isVideo(file) || !files.some((other) => isVideo(other) && hasSameStem(file, other))).map((file) => {
    const upload = { key: createKey(), name: file.name, parameters };
    if (!isVideo(file)) return { ...upload, error: "Choose a subtitle file together with the video of the same name." };
    const form = new FormData();
    const telemetry = files.find((other) => !isVideo(other) && hasSameStem(file, other));
    form.set("video", file);
    if (telemetry) form.set("telemetry", telemetry);
    forms.set(upload.key, form);
    return upload;
  });
  added.forEach((upload) => queue.saveValue(upload));
}

/** Removes an upload, or keeps it with its error. @param {string} key */
function endUpload(key, error = "") {
  forms.delete(key);
  if (activeUpload?.key === key) activeUpload.controller.abort();
  if (error) queue.updateValue(key, { error });
  else queue.deleteValue(key);
}

async function sendNextUpload() {
  const upload = listUploads().find(({ key }) => forms.has(key));
  if (!upload || activeUpload) return;
  const { key, parameters } = upload;
  const progress = (activeUpload = { key, sentShare: 0, controller: new AbortController() });
  try {
    const video = await uploadForm(`${state.basePath}/videos?${formatQuery({ ...parameters, report: !isBatchWithdrawn(parameters.batch) })}`, key, forms.get(key), progress.controller.signal, (sentShare) => {
      progress.sentShare = sentShare;
      scheduleRender();
    });
    if (isBatchWithdrawn(parameters.batch)) enqueueWithdrawal(String(parameters.batch));
    videos = [video, ...videos.filter(({ id }) => id !== video.id)];
    endUpload(key);
  } catch (error) {
    endUpload(key, `The upload failed: ${getErrorText(error)}. Choose the video again.`);
  }
  activeUpload = null;
  videoPoller.refresh();
}

/** @param {VideoUpload} upload */
function createUploadCard({ key, name, error }) {
  const isWaiting = forms.has(key);
  const label = isWaiting ? { style: "waiting", text: "Video not yet on the handheld" } : { style: "problem", text: "Not scanned" };
  return createNode(`article.card.video.${label.style}`, { key },
    createLabel(label, "h3"),
    createNode("p.muted", {}, name),
    isWaiting && createNode("progress", { value: activeUpload?.key === key ? activeUpload.sentShare : 0, "aria-label": "Upload" }),
    createNode("p", {}, isWaiting ? "Keep this page open until it is sent." : error ?? "The page was closed during the upload. Choose the video again."),
    createNode("button", { click: () => endUpload(key) }, isWaiting ? "Cancel" : "Dismiss"));
}

/** @param {Video} video @param {string} method */
async function changeVideo({ id }, method, suffix = "") {
  await requestJSON(`${state.basePath}/videos/${id}${suffix}`, { method });
  videoPoller.refresh();
}

/** @param {Video} video */
function createProgress(video) {
  const stopScan = async () => await askConfirmation("Stop, and leave the rest of the video unscanned?") && changeVideo(video, "POST", "/stop");
  return [
    video.duration_s > 0 && createNode("progress", { value: video.progress_s / video.duration_s, "aria-label": "Scan" }),
    createNode("p", {}, `Scanned up to ${formatOffset(video.progress_s)}. Its frames appear below. The scan continues if you close this page.`),
    createActionButton("Stop", stopScan, { key: `stop ${video.id}` }),
  ];
}

/** @param {Video} video */
const isWithdrawn = (video) => video.finding === "people" && !listUnconfirmedWithdrawals().some(({ batch }) => batch === video.batch) && (video.withdrawn || framewise.withdrawnIDs.includes(video.id));

/** @param {Video} video */
function createOutcome(video) {
  const { result, gaps = [], error } = video;
  const gapTexts = gaps.slice(0, MAX_SHOWN_GAPS).map((gap) => `Not scanned from ${formatOffset(gap.start_s)} to ${formatOffset(Math.ceil(gap.end_s))}: ${gap.reason}`);
  if (gaps.length > MAX_SHOWN_GAPS) gapTexts.push(`More parts after ${formatOffset(gaps[MAX_SHOWN_GAPS].start_s)} were not scanned.`);
  return [
    error && gaps.length === 0 && createNode("p", {}, error),
    createWarnings([...gapTexts, ...(result?.warnings ?? []).filter((warning) => !warning.startsWith("not scanned from "))]),
    result && !isWithdrawn(video) && createVideoPeople(result, video.finding === "hot_spots" ? "Hot spot" : undefined),
    !isWithdrawn(video) && result?.detections.length === MAX_LISTED_DETECTIONS && createNode("p.muted", {}, `Only the ${MAX_LISTED_DETECTIONS} most probable are shown here.`),
    createActionButton("Dismiss", () => changeVideo(video, "DELETE"), { key: `dismiss ${video.id}` }),
  ];
}

/** @param {Video} video */
function createVideoCard(video) {
  const label = isWithdrawn(video)
    ? { style: "waiting", text: "Video: its reports are withdrawn" } : { style: FINDING_STYLES[video.finding ?? ""] ?? "waiting", text: `Video: ${video.summary ?? "scanning"}` };
  return createNode(`article.card.video.${label.style}`, { key: video.id, "data-state": video.state },
    createLabel(label, "h3"),
    createNode("p.muted", {}, joinParts(video.name, video.duration_s > 0 && `${formatOffset(video.duration_s)} long`, formatTime(video.submitted_at), video.submitted_by)),
    video.state === "scanning" ? createProgress(video) : createOutcome(video));
}

/** @param {unknown} batch */
const isListed = (batch) => !getBatch() || batch === getBatch();
const listBatchVideos = () => videos.filter(({ batch }) => isListed(batch));
/** Returns the uploads that failed, and the videos without a scanned frame. No job stands for them. */
const listUnusable = () => ({
  failedUploads: listUploads().filter(({ key, parameters }) => isListed(parameters.batch) && !forms.has(key)),
  unreadVideos: listBatchVideos().filter((video) => video.state === "finished" && !video.result),
});
export const countUnusableVideos = () => Object.values(listUnusable()).flat().length;

/** Returns the cards of the waiting uploads, and those that group selects unless insertVideoCards has them. @param {string} group */
export function createVideoUploadCards(group) {
  const { failedUploads, unreadVideos } = listUnusable();
  return [
    listUploads().filter((upload) => forms.has(upload.key) || (!group || group === "no result") && failedUploads.includes(upload)).map(createUploadCard),
    group === "no result" && unreadVideos.map(createVideoCard),
  ];
}

/** Returns the cards of the videos and of jobs, newest first, but each video above its frames. @param {Job[]} jobs @param {(job: Job) => VirtualNode} createJobCard */
export function insertVideoCards(jobs, createJobCard) {
  const findVideo = (/** @type {Job} */ job) => videos.find((video) => isFrameOf(job, video));
  return [
    ...listBatchVideos().map((video) => ({ time: video.state === "scanning" ? Number.MAX_VALUE : Date.parse(video.submitted_at), card: createVideoCard(video) })),
    ...jobs.map((job) => ({ time: Date.parse((findVideo(job) ?? job).submitted_at), card: createJobCard(job) })),
  ].sort((a, b) => (videos.length ? b.time - a.time : 0)).map(({ card }) => card);
}

addEventListener("beforeunload", (event) => {
  if (forms.size > 0) event.preventDefault();
});
onChange(sendNextUpload);
