// One page of this rescuer's jobs, and their summary.

import { createKey, formatQuery, getErrorText, postUntilAnswered, requestJSON, sleep } from "./api.js";
import { askConfirmation } from "./dialog.js";
import { SavedQueue } from "./queue.js";
import { Poller, onChange, state } from "./state.js";
import { loadValue, saveValue } from "./storage.js";

const PAGE_LENGTH = 30;
const MAX_WITHDRAWN_BATCHES = 100;
const WITHDRAWAL_RETRY_MS = 5000;

/**
 * The groups that the summary counts and the filter selects. isUpload selects the images that are not yet jobs.
 * @type {(Label & {states?: string[], findings?: string[], isWithdrawn?: boolean, isUpload?: (upload: {error?: string}) => boolean})[]}
 */
export const OUTCOME_GROUPS = [
  { style: "found", text: "with people", findings: ["people"], isWithdrawn: false },
  { style: "waiting", text: "withdrawn", findings: ["people"], isWithdrawn: true },
  { style: "stored", text: "nobody detected", findings: ["nobody"] },
  { style: "stored", text: "hot spot scans", findings: ["hot_spots", "no_hot_spots"] },
  { style: "waiting", text: "unsuitable", findings: ["not_scanned"] },
  { style: "problem", text: "no result", states: ["refused", "failed", "unknown"], isUpload: ({ error }) => Boolean(error) },
  { style: "waiting", text: "in progress", states: ["pending", "accepted"], isUpload: ({ error }) => !error },
];

export const listing = {
  /** @type {Job[]} newest first */
  jobs: [],
  /** @type {JobSummary | null} */
  summary: null,
  group: "",
  isLatestBatch: false,
  before: "",
  nextBefore: "",
};

/** @param {Job} job */
export const isJobOpen = (job) => job.state === "pending" || job.state === "accepted";
export const getBatch = () => (listing.isLatestBatch ? loadValue("batch", "") : "");

/** @param {string} groupName @param {string} before @returns {Promise<{jobs: Job[], next_before?: string}>} */
export function loadJobs(groupName, before) {
  const { states, findings, isWithdrawn } = OUTCOME_GROUPS.find(({ text }) => text === groupName) ?? {};
  const query = { limit: PAGE_LENGTH, before, batch: getBatch(), state: states?.join(), finding: findings?.join(), withdrawn: isWithdrawn, superseded: false };
  return requestJSON(`${state.basePath}/jobs?${formatQuery(query)}`);
}

export const jobPoller = new Poller(
  () => Promise.all([loadJobs(listing.group, listing.before), requestJSON(`${state.basePath}/jobs/summary?${formatQuery({ batch: getBatch() })}`)]),
  ([page, summary]) => {
    Object.assign(listing, { jobs: page.jobs, nextBefore: page.next_before ?? "", summary });
    return listing.jobs.some(isJobOpen);
  });

/** @param {Partial<typeof listing>} changes */
export function selectJobs(changes) {
  Object.assign(listing, { before: "", ...changes });
  jobPoller.refresh();
}

/** Shows a job that the handheld has just returned, ahead of the next poll. @param {Job} job @param {string} [supersededID] */
export function showJob(job, supersededID) {
  const jobs = listing.jobs.filter(({ id }) => id !== supersededID);
  if (jobs.some(({ id }) => id === job.id)) listing.jobs = jobs.map((other) => (other.id === job.id ? job : other));
  else listing.jobs = listing.group || listing.before ? jobs : [job, ...jobs];
  jobPoller.refresh();
}

/** @param {string} batch */
const getWithdrawalPath = (batch) => `${state.basePath}/jobs/withdraw?${formatQuery({ batch })}&shared=false`; // a shared job's finding is on another batch's card
/** @type {SavedQueue<{batch: string, key: string, error?: string}>} the withdrawals that the handheld has not confirmed */
const withdrawals = new SavedQueue("withdrawals", ({ batch }) => batch);
export const listUnconfirmedWithdrawals = () => withdrawals.listValues();

/** Withdraws what has reached the handheld by now. The request is repeated until the handheld confirms it, also after a reload. @param {string} batch the label of the jobs */
export const enqueueWithdrawal = (batch) => withdrawals.saveValue({ batch, key: createKey() });

let isWithdrawing = false;

async function sendWithdrawals() {
  if (isWithdrawing || !state.status.address) return;
  isWithdrawing = true;
  for (const { batch, key } of listUnconfirmedWithdrawals()) {
    // A batch that is not found has nothing on the handheld yet.
    const error = await postUntilAnswered(getWithdrawalPath(batch), key, undefined).then(() => "", (cause) => (cause.code === "not_found" ? "" : getErrorText(cause)));
    if (error) {
      withdrawals.updateValue(batch, { error });
      await sleep(WITHDRAWAL_RETRY_MS);
    } else if (withdrawals.findValue(batch)?.key === key) {
      withdrawals.deleteValue(batch);
    }
    jobPoller.refresh();
  }
  isWithdrawing = false;
}

const loadWithdrawnBatches = () => loadValue("withdrawn-batches", /** @type {string[]} */ ([]));
/** @param {unknown} batch */
export const isBatchWithdrawn = (batch) => loadWithdrawnBatches().includes(String(batch));

/** Also covers the images and videos that are still in the browser, which ask isBatchWithdrawn. @param {string} batch the label of the jobs */
export async function withdrawBatch(batch) {
  if (!await askConfirmation("Tell the team and the command post that every report of this batch is a false alarm? This includes images that you have not seen, or that are still being scanned.")) return;
  saveValue("withdrawn-batches", [...loadWithdrawnBatches(), batch].slice(-MAX_WITHDRAWN_BATCHES));
  enqueueWithdrawal(batch);
}

onChange(sendWithdrawals);
