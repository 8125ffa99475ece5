// The queue of images that the handheld has not yet accepted as jobs. It outlasts a reload, and each
// entry's key makes its submission idempotent.

import { Problem, createKey, formatQuery, getErrorText, postUntilAnswered, requestJSON, sleep } from "./api.js";
import { deleteFile, hasUnsavedFiles, loadFile, saveFile } from "./files.js";
import { enqueueWithdrawal, isBatchWithdrawn, isJobOpen, listing, loadJobs, showJob } from "./jobs.js";
import { SavedQueue } from "./queue.js";
import { onChange, state } from "./state.js";
import { loadValue, saveValue } from "./storage.js";
import { acquireLease, releaseLease } from "./upload-lease.js";
import { countVideoUploads, enqueueVideos, isVideoOrTelemetry } from "./videos.js";

const MAX_INPUT_BYTES = 16 << 20;
// More parallel uploads than this would only share the handheld's radio and miss their deadlines.
const PARALLEL_JOB_COUNT = 3;
const INPUT_LIFETIME_MS = 24 * 3600_000;
const FILE_SAVE_TIMEOUT_MS = 5000;
const PERMANENT_REASONS = ["execution_failed", "unknown_kind"];
const BUILT_IN_KINDS = ["person", "hotspot"];
const OUTAGE_REASONS = ["no_coverage", "no_standby", "restarted"];

/**
 * @typedef {object} Upload
 * @property {string} key
 * @property {string} fileKey
 * @property {string} name
 * @property {{retry_of?: string} & Record<string, string | boolean | undefined>} parameters
 * @property {string} [error]
 * @property {boolean} [needsFile]
 * @property {boolean} [isInvalid] the file is empty or too large
 */

/** @type {SavedQueue<Upload>} */
const queue = new SavedQueue("uploads", ({ key }) => key);
/** @type {Set<string>} the keys of the uploads and jobs in progress */
const activeKeys = new Set();
/** @type {Map<string, Promise<unknown>>} the saving of each file that was chosen in this tab and not yet submitted, by its upload's key */
const fileSaves = new Map();
/** @type {string[]} the keys of the uploads that a frozen tab may still be sending */
let inheritedKeys = [];

function recordTakeover() {
  inheritedKeys = listUploads().filter(({ error }) => !error).slice(0, PARALLEL_JOB_COUNT).map(({ key }) => key);
}

/** Videos, and the requests that a frozen tab cannot abort, also take some of the browser's six connections, and maydays need two. */
function getParallelJobCount() {
  const hasInherited = listUploads().some(({ key, error }) => !error && inheritedKeys.includes(key));
  return hasInherited ? 1 : Math.max(1, PARALLEL_JOB_COUNT - countVideoUploads());
}

/** @returns {Upload[]} oldest first */
export const listUploads = () => queue.listValues();
/** @returns {Record<string, {fileKey: string, savedAt: number, refused?: Job, isRetried?: boolean}>} the saved file of each job that may need a retry */
const loadInputs = () => loadValue("inputs", {});
/** @param {Job} job */
export const canRetry = (job) => !isJobOpen(job) && job.state !== "succeeded" && !PERMANENT_REASONS.includes(job.reason ?? "");

/** Whether the handheld refused an upload whose file this browser has. @param {Upload} upload */
export const canRetryUpload = ({ error, needsFile, isInvalid }) => Boolean(error) && !needsFile && !isInvalid;
/** @param {Upload} upload */
export const retryUpload = ({ key }) => queue.updateValue(key, { error: "" });

/** @param {Upload} upload */
export function discardUpload({ key, fileKey, parameters }) {
  if (!parameters.retry_of) deleteFile(fileKey);
  fileSaves.delete(key);
  queue.deleteValue(key);
}

/** @param {Upload} upload @param {File} file @returns {Upload} */
function attachFile(upload, file) {
  if (file.size === 0) return { ...upload, error: "The file is empty.", isInvalid: true };
  if (file.size > MAX_INPUT_BYTES) return { ...upload, error: `The file has ${(file.size / 2 ** 20).toFixed(1)} MiB, and the limit is 16 MiB.`, isInvalid: true };
  fileSaves.set(upload.key, saveFile(upload.fileKey, file));
  return { ...upload, error: "", needsFile: false, isInvalid: false };
}

/** @param {File[]} files @param {{kind: string, urgent: boolean}} options */
export function enqueueFiles(files, options) {
  const batch = createKey();
  saveValue("batch", batch);
  acquireLease(recordTakeover); // before another tab sees entries whose files are not yet saved
  enqueueVideos(files.filter(isVideoOrTelemetry), { ...options, batch });
  for (const file of files.filter((other) => !isVideoOrTelemetry(other))) {
    queue.saveValue(attachFile({ key: createKey(), fileKey: createKey(), name: file.name, parameters: { ...options, batch, scan_on: files.length > 1 ? "any" : undefined, name: [...file.name].slice(0, 60).join("") } }, file));
  }
}

/** Continues an upload whose file was missing. @param {Upload} upload @param {File} file */
export function supplyFile(upload, file) {
  if (upload.parameters.retry_of || file.name === upload.name) queue.saveValue(attachFile(upload, file));
  else queue.updateValue(upload.key, { error: `${file.name} is another image.` });
}

/** @param {string | boolean | undefined} kind */
const canScanLocally = (kind) => Boolean(state.status.scan_core_count) && BUILT_IN_KINDS.includes(String(kind));

/** Submits each job's image again, without a binding deadline. @param {Job[]} jobs @param {string} [target] the API's scan_on */
export function retryJobs(jobs, target) {
  for (const { id, name = "", urgent } of jobs.filter(canRetry)) {
    queue.saveValue({ key: `retry-${id}`, fileKey: loadInputs()[id]?.fileKey ?? createKey(), name, parameters: { retry_of: id, urgent, allow_late: true, scan_on: target } });
  }
}

export async function retryAllJobs() {
  /** @type {string | undefined} */
  let before = "";
  const refused = listUploads().filter(canRetryUpload);
  let retryCount = refused.length;
  refused.forEach(retryUpload);
  while (before !== undefined) {
    const page = await loadJobs("no result", before);
    retryJobs(page.jobs.reverse());
    retryCount += page.jobs.filter(canRetry).length;
    before = page.next_before;
  }
  if (retryCount === 0) throw new Error("these files cannot be scanned, so a retry would fail too");
}

/** Waits until the file is saved, so that a file that is missing after a reload has no job. @param {Upload} upload @param {AbortSignal} signal @returns {Promise<Job>} */
async function postUpload({ key, fileKey, parameters }, signal) {
  const fileSave = fileSaves.get(key);
  if (fileSave) await Promise.race([fileSave, sleep(FILE_SAVE_TIMEOUT_MS)]);
  const body = await (await loadFile(fileKey))?.arrayBuffer().catch(() => undefined);
  if (!body && !parameters.retry_of) throw new Problem({ status: 410, code: "input_gone", detail: "" });
  const job = await postUntilAnswered(`${state.basePath}/jobs?${formatQuery({ ...parameters, report: !isBatchWithdrawn(parameters.batch) })}`, key, body, { signal, isUpload: true });
  const batch = parameters.batch ?? job.batch; // a retry inherits its batch
  if (isBatchWithdrawn(batch)) enqueueWithdrawal(String(batch)); // it marks the job as withdrawn, and an earlier attempt may have asked for a report
  return job;
}

/** @param {Upload} upload @param {AbortSignal} signal */
async function submitUpload(upload, signal) {
  try {
    let job = await postUpload(upload, signal);
    fileSaves.delete(upload.key);
    const { [upload.parameters.retry_of ?? ""]: _superseded, ...inputs } = loadInputs();
    saveValue("inputs", { ...inputs, [job.id]: { fileKey: upload.fileKey, savedAt: Date.now() } });
    queue.deleteValue(upload.key);
    showJob(job, upload.parameters.retry_of);
    // The wait paces the queue. If it fails, the poller shows the outcome.
    if (isJobOpen(job) && !job.allow_late) showJob((job = await requestJSON(`${state.basePath}/jobs/${job.id}?wait=30s`).catch(() => job)));
    releaseInputs([job]);
    retryAfterOutage([job]);
  } catch (error) {
    if (signal.aborted) return; // the tab that holds the lease repeats the upload with the same key
    const code = error instanceof Problem ? error.code : "";
    if (code === "local_scan_unavailable") return queue.updateValue(upload.key, { parameters: { ...upload.parameters, scan_on: "any" } });
    fileSaves.delete(upload.key);
    const fileError = error instanceof Problem && { input_gone: "Neither this page nor the handheld has the image any more.", input_mismatch: "That file is another image." }[error.code];
    queue.updateValue(upload.key, { error: fileError || getErrorText(error), needsFile: Boolean(fileError) });
  }
}

/** Another tab cannot read a file that only this one has, and may have reported it as missing. */
function startUploads() {
  const localUploads = listUploads().filter(({ key, needsFile, isInvalid }) => needsFile && !isInvalid && fileSaves.has(key));
  if (activeKeys.size === 0 && localUploads.length === 0 && listUploads().every(({ error }) => error)) return releaseLease();
  const signal = acquireLease(recordTakeover);
  if (!signal) return;
  localUploads.forEach(({ key }) => queue.updateValue(key, { error: "", needsFile: false }));
  for (const upload of listUploads().filter(({ key, error }) => !error && !activeKeys.has(key)).slice(0, Math.max(0, getParallelJobCount() - activeKeys.size))) {
    activeKeys.add(upload.key);
    submitUpload(upload, signal).finally(() => {
      activeKeys.delete(upload.key);
      startUploads();
    });
  }
}

/** Deletes the saved files of those of jobs that need no retry, and all that have expired. @param {Job[]} jobs */
function releaseInputs(jobs) {
  const finishedIDs = jobs.filter((job) => !isJobOpen(job) && !canRetry(job)).map(({ id }) => id);
  for (const [id, { fileKey, savedAt }] of Object.entries(loadInputs())) {
    if (!finishedIDs.includes(id) && Date.now() - savedAt < INPUT_LIFETIME_MS) continue;
    const { [id]: _released, ...kept } = loadInputs();
    saveValue("inputs", kept);
    deleteFile(fileKey);
  }
}

/** Whether this browser submits the image of job again once a drone is in range. @param {Job} job */
export const awaitsCoverage = ({ id }) => Boolean(loadInputs()[id]?.refused);

/** Has the handheld scan the image of each of jobs that this browser has submitted and the swarm has refused. @param {Job[]} jobs */
function scanRefusedLocally(jobs) {
  for (const job of jobs.filter(({ state: jobState, kind }) => jobState === "refused" && canScanLocally(kind))) {
    const { refused: _awaited, ...input } = loadInputs()[job.id] ?? { isRetried: true };
    if (input.isRetried) continue;
    retryJobs([job], "handheld");
    saveValue("inputs", { ...loadInputs(), [job.id]: { ...input, isRetried: true } });
  }
}

/** Records those of jobs that an outage has refused, and retries each recorded one once, as soon as a drone is in range. @param {Job[]} jobs */
function retryAfterOutage(jobs) {
  scanRefusedLocally(jobs);
  for (const job of jobs.filter(({ state: jobState, reason = "" }) => jobState === "refused" && OUTAGE_REASONS.includes(reason))) {
    const input = loadInputs()[job.id];
    if (input && !input.refused && !input.isRetried) saveValue("inputs", { ...loadInputs(), [job.id]: { ...input, refused: job } });
  }
  if (state.error || state.status.drones.length === 0) return;
  for (const [id, { refused, ...input }] of Object.entries(loadInputs())) {
    if (!refused) continue;
    retryJobs([refused]);
    saveValue("inputs", { ...loadInputs(), [id]: { ...input, isRetried: true } });
  }
}

addEventListener("beforeunload", (event) => {
  if (listUploads().some(({ key, error }) => !error && (hasUnsavedFiles() || !queue.isSaved(key)))) event.preventDefault();
});
onChange(() => {
  startUploads();
  releaseInputs(listing.jobs);
  retryAfterOutage(listing.jobs);
});
