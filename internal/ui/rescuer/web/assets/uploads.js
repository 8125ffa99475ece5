// The queue of images that the handheld has not yet accepted as jobs. It outlasts a reload, and each
// entry's key makes its submission idempotent.

import { Problem, createKey, formatQuery, getErrorText, postUntilAnswered, requestJSON } from "./api.js";
import { deleteFile, hasUnsavedFiles, loadFile, saveFile } from "./files.js";
import { isJobOpen, listing, loadJobs, showJob } from "./jobs.js";
import { onChange, state } from "./state.js";
import { loadValue, saveValue } from "./storage.js";
import { enqueueVideos, isVideoOrTelemetry } from "./videos.js";

const MAX_INPUT_BYTES = 16 << 20;
// More parallel uploads than this would only share the handheld's radio and miss their deadlines.
const PARALLEL_JOB_COUNT = 3;
const INPUT_LIFETIME_MS = 24 * 3600_000;
const PERMANENT_REASONS = ["execution_failed", "unknown_kind"];

/**
 * @typedef {object} Upload
 * @property {string} key
 * @property {string} fileKey
 * @property {string} name
 * @property {{retry_of?: string} & Record<string, string | boolean | undefined>} parameters
 * @property {string} [error]
 * @property {boolean} [needsFile]
 */

/** @type {Set<string>} the keys of the uploads and jobs in progress */
const activeKeys = new Set();

/** @returns {Upload[]} oldest first */
export const listUploads = () => loadValue("uploads", []);
/** @returns {Record<string, {fileKey: string, savedAt: number}>} the saved file of each job that may need a retry */
const loadInputs = () => loadValue("inputs", {});
/** @param {Job} job */
export const canRetry = (job) => !isJobOpen(job) && job.state !== "succeeded" && !PERMANENT_REASONS.includes(job.reason ?? "");

/** @param {string} key @param {Upload | null} replacement */
function replaceUpload(key, replacement) {
  saveValue("uploads", listUploads().flatMap((upload) => (upload.key === key ? replacement ?? [] : upload)));
}

/** @param {Upload} upload */
export function discardUpload({ key, fileKey, parameters }) {
  if (!parameters.retry_of) deleteFile(fileKey);
  replaceUpload(key, null);
}

/** @param {Upload} upload @param {File} file @returns {Upload} */
function attachFile(upload, file) {
  if (file.size === 0) return { ...upload, error: "The file is empty." };
  if (file.size > MAX_INPUT_BYTES) return { ...upload, error: `The file has ${(file.size / 2 ** 20).toFixed(1)} MiB, and the limit is 16 MiB.` };
  saveFile(upload.fileKey, file);
  return { ...upload, error: "", needsFile: false };
}

/** @param {File[]} files @param {{kind: string, urgent: boolean}} options */
export function enqueueFiles(files, options) {
  const batch = createKey();
  saveValue("batch", batch);
  enqueueVideos(files.filter(isVideoOrTelemetry), { ...options, batch });
  saveValue("uploads", [...listUploads(), ...files.filter((file) => !isVideoOrTelemetry(file)).map((file) => (
    attachFile({ key: createKey(), fileKey: createKey(), name: file.name, parameters: { ...options, batch, name: [...file.name].slice(0, 60).join("") } }, file)))]);
}

/** Continues an upload whose file was missing. @param {Upload} upload @param {File} file */
export function supplyFile(upload, file) {
  if (upload.parameters.retry_of || file.name === upload.name) replaceUpload(upload.key, attachFile(upload, file));
  else replaceUpload(upload.key, { ...upload, error: `${file.name} is another image.` });
}

/** Submits each job's image again, without a binding deadline. @param {Job[]} jobs */
export function retryJobs(jobs) {
  const added = jobs.filter(canRetry).map(({ id, name = "", urgent }) => (
    { key: `retry-${id}`, fileKey: loadInputs()[id]?.fileKey ?? createKey(), name, parameters: { retry_of: id, urgent, allow_late: true } }));
  saveValue("uploads", [...listUploads().filter((upload) => !added.some(({ key }) => key === upload.key)), ...added]);
}

export async function retryAllJobs() {
  /** @type {string | undefined} */
  let before = "";
  let retryCount = 0;
  while (before !== undefined) {
    const page = await loadJobs("no result", before);
    retryJobs(page.jobs.reverse());
    retryCount += page.jobs.filter(canRetry).length;
    before = page.next_before;
  }
  if (retryCount === 0) throw new Error("these files cannot be scanned, so a retry would fail too");
}

/** @param {Upload} upload @returns {Promise<Job>} */
async function postUpload({ key, fileKey, parameters }) {
  const body = await (await loadFile(fileKey))?.arrayBuffer().catch(() => undefined);
  if (!body && !parameters.retry_of) throw new Problem({ status: 410, code: "input_gone", detail: "" });
  return postUntilAnswered(`${state.basePath}/jobs?${formatQuery(parameters)}`, key, body);
}

/** @param {Upload} upload */
async function submitUpload(upload) {
  try {
    let job = await postUpload(upload);
    const { [upload.parameters.retry_of ?? ""]: _superseded, ...inputs } = loadInputs();
    saveValue("inputs", { ...inputs, [job.id]: { fileKey: upload.fileKey, savedAt: Date.now() } });
    replaceUpload(upload.key, null);
    showJob(job, upload.parameters.retry_of);
    // The wait paces the queue. If it fails, the poller shows the outcome.
    if (isJobOpen(job) && !job.allow_late) showJob((job = await requestJSON(`${state.basePath}/jobs/${job.id}?wait=30s`).catch(() => job)));
    releaseInputs([job]);
  } catch (error) {
    const fileError = error instanceof Problem && { input_gone: "Neither this page nor the handheld has the image any more.", input_mismatch: "That file is another image." }[error.code];
    replaceUpload(upload.key, { ...upload, error: fileError || getErrorText(error), needsFile: Boolean(fileError) });
  }
}

function startUploads() {
  for (const upload of listUploads().filter(({ key, error }) => !error && !activeKeys.has(key)).slice(0, PARALLEL_JOB_COUNT - activeKeys.size)) {
    activeKeys.add(upload.key);
    submitUpload(upload).finally(() => {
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

addEventListener("beforeunload", (event) => {
  if (hasUnsavedFiles() && listUploads().some(({ error }) => !error)) event.preventDefault();
});
onChange(() => {
  startUploads();
  releaseInputs(listing.jobs);
});
