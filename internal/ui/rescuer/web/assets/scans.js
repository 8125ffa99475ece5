// The scan view: choosing images, and each job's state and result.

import { requestJSON } from "./api.js";
import { askConfirmation } from "./dialog.js";
import { createNode, getElement, getInput, render } from "./dom.js";
import { formatCount, formatTime, joinParts } from "./format.js";
import { findIncident } from "./incidents.js";
import { OUTCOME_GROUPS, getBatch, isJobOpen, listing, selectJobs, showJob, withdrawBatch } from "./jobs.js";
import { createScanPictures, createUnscannedPicture } from "./picture.js";
import { createResponses } from "./responses.js";
import { onChange, state } from "./state.js";
import { awaitsCoverage, canRetry, canRetryUpload, discardUpload, enqueueFiles, listUploads, retryAllJobs, retryJobs, retryUpload, supplyFile } from "./uploads.js";
import { countUnusableVideos, createVideoUploadCards, insertVideoCards } from "./videos.js";
import { createActionButton, createLabel, createPager, createWarnings } from "./widgets.js";

/** @typedef {import("./uploads.js").Upload} Upload */

/** @type {Record<string, string>} the title of a scan that proves nothing, by its verdict */
const UNSUITABLE_TITLES = { not_thermal: "Not scanned: not a thermal image", blank: "Not scanned: the image is blank" };
/** @type {Record<string, string>} */
const CORRECTION_TEXTS = {
  doubted: "A faulty drone scanned this image. Scan it again.",
  recovered: "A drone still had this result. It is not verified.",
  disputed: "Two drones disagree about this image. Scan it again.",
  corrected: "Corrected: the first result for this image was wrong.",
};
/** @type {Record<string, string>} */
const REPORT_STYLES = { blocked: "problem", stored: "stored", delivered: "done" };

/** @type {Upload | null} */
let uploadAwaitingFile = null;

/** No result reads as an all-clear, because the detector can miss a person. @param {Job} job @returns {Label} */
function describeJob({ state: jobState, finding, result, report_withdrawn: isWithdrawn }) {
  const count = finding && result ? result.detections.filter((detection) => !detection?.repeat).length : 0;
  return {
    people: { style: isWithdrawn ? "waiting" : "found", text: (isWithdrawn ? "Withdrawn: " : "") + formatCount(count, "possible survivor") },
    nobody: { style: "stored", text: "Scanned: no person detected" },
    hot_spots: { style: "stored", text: `${formatCount(count, "hot spot")}; not searched for people` },
    no_hot_spots: { style: "stored", text: "No hot spots; not searched for people" },
    not_scanned: { style: "waiting", text: UNSUITABLE_TITLES[result?.verdict ?? ""] ?? "Inconclusive: the scan may have missed people" },
    pending: { style: "waiting", text: "Queued on this handheld" },
    accepted: { style: "stored", text: "Stored on two drones, scanning" },
    succeeded: { style: "stored", text: "Finished" },
    refused: { style: "problem", text: "Not scanned: refused" },
    failed: { style: "problem", text: "Not scanned: failed" },
    unknown: { style: "problem", text: "Outcome unknown" },
  }[finding ?? jobState];
}

/** @param {Job} job */
function createReportStatus(job) {
  if (job.report_withdrawn) return (job.finding !== "nobody" || job.correction) && createLabel({ style: "waiting", text: "Report withdrawn" });
  if (!job.report) return null;
  const withdraw = async () => {
    if (await askConfirmation("Tell the team and the command post that this is a false alarm?")) showJob(await requestJSON(`${state.basePath}/jobs/${job.id}/withdraw`, { method: "POST" }));
  };
  return [
    createLabel({ style: REPORT_STYLES[job.report.state] ?? "waiting", text: job.report.explanation }),
    job.report_message_id && createResponses(findIncident(job.report_message_id)),
    createActionButton("Withdraw the report", withdraw, { key: `withdraw ${job.id}` }),
  ];
}

/** Shows the cause of a problem, and folds the placement, which is for operators. @param {Job} job @param {boolean} hasProblem */
function createExplanation({ explanation }, hasProblem) {
  const advice = "“Run it late” scans it as soon as a drone can."; // the API's advice is for programs
  const [cause, details] = hasProblem ? explanation.replace(/Retry in [\d.]+ s\./, advice).split(/ (?=Placed through )/) : ["", explanation];
  return [cause && createNode("p", {}, cause), details && createNode("details.muted", {}, createNode("summary", {}, "Details"), details)];
}

/** @param {Job} committed */
function createJobCard(committed) {
  const job = { ...committed, result: committed.correction?.result ?? committed.result };
  const label = describeJob(job);
  const hasNoResult = label.style === "problem";
  const isScanned = job.finding && !UNSUITABLE_TITLES[job.result?.verdict ?? ""];
  return createNode(`article.card.${label.style}`, { key: job.id, "data-state": job.state },
    createLabel(label, "h3"),
    createNode("p.muted", {}, joinParts(job.name, formatTime(job.submitted_at), job.local && (isScanned ? "scanned locally, on the handheld" : "given to the handheld, not to a drone"), job.urgent && "urgent", job.late && "late")),
    job.correction && createLabel({ style: "problem", text: CORRECTION_TEXTS[job.correction.state] }),
    job.finding && job.result?.verdict === "nobody_found" && !job.result.resolution_m && !job.result?.warnings?.some((warning) => warning.startsWith("ground resolution: unknown")) &&
      createNode("p.muted", {}, "The ground resolution is unknown, so a person may have been too small to detect."),
    job.finding && createWarnings(job.result?.warnings),
    isScanned && job.result ? createScanPictures(job, job.result) : createUnscannedPicture(job, isJobOpen(job) || job.state === "unknown" ? "NO RESULT" : "NOT SCANNED"),
    createReportStatus(job),
    createExplanation(job, hasNoResult || isJobOpen(job) && Boolean(job.late || job.reason)),
    awaitsCoverage(job) && createNode("p", {}, "This page submits it again as soon as a drone is in range."),
    canRetry(job) && createNode("button.primary", { click: () => retryJobs([job]) }, "Run it late"));
}

/** @param {Upload} upload */
function createUploadErrorCard(upload) {
  const chooseFile = () => {
    uploadAwaitingFile = upload;
    getElement("scan-missing-file").click();
  };
  return createNode("article.card.problem", { key: upload.key },
    createLabel({ style: "problem", text: "Not scanned" }, "h3"),
    createNode("p.muted", {}, upload.name),
    createNode("p", {}, upload.error),
    upload.needsFile && createNode("button.primary", { click: chooseFile }, "Choose the image again"),
    canRetryUpload(upload) && createNode("button.primary", { click: () => retryUpload(upload) }, "Retry"),
    createNode("button", { click: () => discardUpload(upload) }, "Dismiss"));
}

/** @param {Upload[]} waiting */
function createQueueCard(waiting) {
  return waiting.length && createNode("article.card", { key: "queue" },
    createLabel({ style: "waiting", text: `${formatCount(waiting.length, "image")} not yet on the handheld` }, "h3"),
    createNode("p.muted.single-line", {}, waiting.map(({ name }) => name).join(", ")),
    createNode("p", {}, "They are sent while this page is open."));
}

const listBatchUploads = () => listUploads().filter(({ parameters }) => !getBatch() || parameters.retry_of || parameters.batch === getBatch());
/** Includes the images that the handheld has not accepted and the unusable videos, but not the retries of jobs. @param {JobSummary} summary */
const countImages = (summary) => summary.total + countUnusableVideos() + listBatchUploads().filter(({ parameters }) => !parameters.retry_of).length;

/** Returns the count of each outcome as a button that filters the list. @param {JobSummary} summary */
function createSummary(summary) {
  /** @param {string} group @param {string} style @param {string} text */
  const createFilter = (group, style, text) => createNode(`button.small.${style}`, { key: group, "aria-pressed": String(listing.group === group), click: () => selectJobs({ group }) }, text);
  const uploads = listBatchUploads();
  const { withdrawn_count: withdrawnCount = 0 } = summary;
  const counts = OUTCOME_GROUPS.map(({ text, states = [], findings = [], isWithdrawn, isUpload = () => false }) => (isWithdrawn ? withdrawnCount : [
    ...states.map((name) => summary.states?.[name]), ...findings.map((name) => summary.findings?.[name]),
    isWithdrawn === false ? -withdrawnCount : 0, text === "no result" ? countUnusableVideos() : 0,
  ].reduce((sum, count = 0) => sum + count, uploads.filter((upload) => isUpload(upload) && !upload.parameters.retry_of).length)));
  return [
    createFilter("", "", `All ${countImages(summary)}`),
    OUTCOME_GROUPS.map(({ style, text }, index) => (counts[index] || listing.group === text) && createFilter(text, `state.${style}`, `${counts[index]} ${text}`)),
    createNode("button.small", { "aria-pressed": String(listing.isLatestBatch), click: () => selectJobs({ isLatestBatch: !listing.isLatestBatch }) }, "Latest batch"),
    counts[OUTCOME_GROUPS.findIndex(({ style }) => style === "problem")] && createActionButton("Retry all", retryAllJobs, { style: "small.primary" }),
    getBatch() && summary.findings?.people > Math.max(1, withdrawnCount) && createActionButton("Withdraw all", () => withdrawBatch(getBatch()), { style: "small" }),
  ];
}

/** On a short screen, the controls scroll with the list. */
function scrollToTop() {
  for (const id of ["scan", "scan-list"]) getElement(id).scrollTop = 0;
}

function renderScans() {
  const uploads = listUploads();
  const jobs = listing.jobs.filter(({ id }) => !uploads.some(({ parameters }) => parameters.retry_of === id));
  const list = getElement("scan-list");
  const showPage = (/** @type {string} */ before) => {
    selectJobs({ before });
    scrollToTop();
  };
  render(getElement("scan-summary"), listing.summary && (countImages(listing.summary) > 1 || listing.group || listing.isLatestBatch) && createSummary(listing.summary));
  list.dataset.empty = listing.group ? "No image has this outcome." : "Choose a thermal image or video. A drone scans it, and the boxes appear here.";
  render(list,
    createQueueCard(uploads.filter(({ error }) => !error)),
    (!listing.group || listing.group === "no result") && listBatchUploads().filter(({ error }) => error).map(createUploadErrorCard),
    createVideoUploadCards(listing.group),
    listing.group || listing.before ? jobs.map(createJobCard) : insertVideoCards(jobs, createJobCard),
    createPager(listing, showPage));
}

/** The kind returns to people after each choice, so that a forgotten selection skips no search. @param {File[]} files */
function submitFiles(files) {
  enqueueFiles(files, { kind: getInput("scan-kind").value, urgent: getInput("scan-urgent").checked });
  getInput("scan-kind").value = "person";
  selectJobs({ group: "" });
  scrollToTop();
}

/** @param {string} id @param {(files: File[]) => void} handleFiles */
function onFilesChosen(id, handleFiles) {
  const input = getInput(id);
  input.addEventListener("change", () => {
    if (input.files?.length) handleFiles([...input.files]);
    input.value = "";
  });
}

onFilesChosen("scan-files", submitFiles);
onFilesChosen("scan-missing-file", ([file]) => uploadAwaitingFile && supplyFile(uploadAwaitingFile, file));
getElement("scan-choose").addEventListener("click", () => getElement("scan-files").click());
getElement("scan").addEventListener("dragover", (event) => event.preventDefault());
getElement("scan").addEventListener("drop", (event) => {
  event.preventDefault();
  if (state.status.address) submitFiles([...(event.dataTransfer?.files ?? [])]);
});
onChange(renderScans);
