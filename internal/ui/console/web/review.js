// The grid in which the commander judges findings by their crops, most probable first. A tile keeps its position
// until the whole page is judged, so that no key press or tap reaches a finding that was not looked at.

import { formatQuery, getErrorText } from "/assets/api.js";
import { createNode, getElement, render } from "/assets/dom.js";
import { formatCount, formatProbabilityPercent, formatStatus, joinParts } from "/assets/format.js";
import { createIncidentPoller, isOpen } from "/assets/incidents.js";
import { getRoute, leaveRoute, navigate } from "/assets/navigation.js";
import { onChange, scheduleRender } from "/assets/state.js";
import { createLazyImage, isPictureLoaded } from "/assets/viewer.js";
import { createCount } from "/assets/widgets.js";
import { countUnseenCrops, isUncovered, listCropPaths } from "./crops.js";
import { formatNumber } from "./format.js";
import { selectIncident, selection } from "./listing.js";
import { getActionID, getKnownActionID, requestIncident, sendResponse } from "./responses.js";
import { loadSessionValue, saveSessionValue } from "./session.js";
import { swarm } from "./swarm.js";

const TILE_COUNT = 24;
const MAX_TILE_CROPS = 9;
// A tile takes no verdict for this long after somebody else has changed it.
const CHANGE_NOTICE_MS = 1500;
/** @type {Record<string, string>} */
const VERDICT_LABELS = { person: "Person", not_person: "Not a person" };

/** @typedef {{incident: Incident, verdict: string, error?: string, request?: Promise<unknown>, changedAt?: number}} Tile */
/** @typedef {{tile: Tile, before: Incident, after?: Incident}} Judgement the incident before and after a verdict of this page */

const review = {
  /** @type {Tile[]} */
  tiles: [],
  /** @type {Incident[] | null} the first page of the queue, as of the latest poll */
  queue: null,
  matchCount: 0,
  offset: 0, // the number of findings that were skipped
  index: 0, // of the tile that keys act on
  scope: loadSessionValue("review", /** @type {{batch?: string, bounds?: string}} */ ({})),
  /** @type {Judgement[]} the latest ones, for undo */
  history: [],
  turnedAt: -Infinity, // when the page last turned without a verdict of the grid
  isFocusRequested: false, // by the operator; a grid that a reload shows must not get the keys of an interrupted text
};

const isShown = () => getRoute().pane === "review";
const focusGrid = () => getElement("review").focus({ preventScroll: true });

export const reviewPoller = createIncidentPoller(
  () => isShown() && `/v1/console/incidents?${formatQuery({ kind: "survivor", status: "open", verdict: "none", order: "probability", ...review.scope, offset: review.offset, limit: TILE_COUNT })}`,
  ({ incidents, match_count: matchCount }) => {
    Object.assign(review, { queue: incidents, matchCount });
    review.tiles.push(...listWaiting().slice(0, Math.max(0, TILE_COUNT - review.tiles.length)).map((incident) => ({ incident, verdict: "" })));
  });

/** Follows what the details, other operators and the senders do to the findings that have a tile. */
export const tilePoller = createIncidentPoller(
  () => isShown() && review.tiles.length && `/v1/console/incidents?${formatQuery({ message_id: review.tiles.map(({ incident }) => incident.message_ids?.[0]).join() })}`,
  (/** @type {{incidents: Incident[]}} */ { incidents }) => {
    for (const tile of review.tiles) {
      const current = incidents.find(({ id }) => id === tile.incident.id);
      if (current && !tile.request && current.revision !== tile.incident.revision) updateTile(tile, current);
    }
    if (turnFinishedPage()) review.turnedAt = performance.now();
  });

/** @param {Tile} tile @param {Incident} current */
function updateTile(tile, current) {
  const isOwnChange = getActionID(current) === getKnownActionID(tile.incident) && current.message_ids?.at(-1) === tile.incident.message_ids?.at(-1);
  Object.assign(tile, { incident: current, verdict: current.verdict ?? "", changedAt: isOwnChange ? tile.changedAt : performance.now() });
  if (isSettled(tile)) tile.error = "";
}

/** @param {Tile} tile */
const isSettled = ({ verdict, request, incident }) => Boolean(verdict) || !request && !isOpen(incident);

/** Loads the next findings if every tile is settled, and returns whether it did. */
function turnFinishedPage() {
  const isFinished = review.tiles.length > 0 && review.tiles.every((tile) => isSettled(tile) && !tile.request && !tile.error);
  if (isFinished) loadPage(review.offset);
  return isFinished;
}

/** @param {{rank?: number, probability?: number}} finding */
const getRank = ({ rank, probability }) => rank ?? probability ?? 0;

/** Returns the findings at the head of the queue that have no tile. */
const listWaiting = () => (review.queue ?? []).filter(({ id }) => !review.tiles.some(({ incident }) => incident.id === id));

function loadPage(offset = 0) {
  Object.assign(review, { tiles: [], queue: null, index: 0, offset });
  document.getElementById("tiles")?.scrollTo(0, 0); // the next page may arrive before the empty list is rendered
  reviewPoller.refresh();
}

/** @param {typeof review.scope} scope */
export function openReview(scope) {
  review.scope = scope;
  saveSessionValue("review", scope);
  navigate({ pane: "review" });
  selectIncident("");
  loadPage();
  getElement("stage").scrollIntoView({ block: "end" });
  review.isFocusRequested = getElement("review").hidden === true; // renderReview focuses a grid that is still hidden
  focusGrid();
}

/** Returns the crops of a tile, and whether they show every person of the incident. @param {Incident} incident */
function selectCrops(incident) {
  const paths = listCropPaths(incident);
  return { paths: paths.filter(Boolean).slice(0, MAX_TILE_CROPS), isComplete: paths.length <= MAX_TILE_CROPS && paths.every(Boolean) };
}

/** Returns why a finding cannot be dismissed yet, or "". @param {Incident} incident */
function findUnseenReason(incident) {
  const { paths, isComplete } = selectCrops(incident);
  if (!isComplete && selection.incident?.message_ids?.at(-1) !== incident.message_ids?.at(-1)) return "The tile does not show every detection. Open it first.";
  const unseenCount = countUnseenCrops(incident);
  if (unseenCount === 0) return "";
  return paths.every(isPictureLoaded) ? `You have not seen ${formatCount(unseenCount, "picture")}. Scroll through its details.` : "Its pictures have not arrived yet.";
}

/** Shows verdict at once, and sends it after the tile's earlier ones. @param {Tile} tile @param {string} verdict @param {() => Promise<Incident>} send */
function setVerdict(tile, verdict, send) {
  const sendVerdict = async () => {
    try {
      tile.incident = await send();
    } catch (error) {
      const current = await requestIncident(tile.incident.id).catch(() => tile.incident);
      if (current.message_ids?.at(-1) !== tile.incident.message_ids?.at(-1)) tile.changedAt = performance.now();
      tile.incident = current;
      tile.error = `Failed: ${getErrorText(error)}`;
    }
    if (tile.request === request) Object.assign(tile, { request: undefined, verdict: tile.incident.verdict ?? "" });
    tilePoller.refresh();
    if (review.tiles.includes(tile)) turnFinishedPage();
  };
  const request = Promise.resolve(tile.request).then(sendVerdict);
  Object.assign(tile, { verdict, request, error: "" });
}

/** Makes a tile the one that keys act on. Details that are open show it too. @param {number} index */
function selectTile(index) {
  review.index = index;
  const incident = review.tiles[index]?.incident;
  if (selection.id && selection.id !== incident?.id) selectIncident(incident?.id ?? "", incident);
}

/** @param {number} index @param {string} verdict */
function judgeTile(index, verdict) {
  const tile = review.tiles[index];
  if (!tile) return;
  review.index = index;
  scheduleRender();
  if (performance.now() - Math.max(tile.changedAt ?? -Infinity, review.turnedAt) < CHANGE_NOTICE_MS) tile.error = "It has just changed. Check it, then act again.";
  else tile.error = verdict === "not_person" && tile.verdict !== verdict ? findUnseenReason(tile.incident) : "";
  if (tile.error) return;
  if (tile.verdict !== verdict) sendJudgement({ tile, before: tile.incident }, verdict);
  if (selection.id === tile.incident.id) selectIncident("");
  const unsettled = [...review.tiles.keys()].filter((other) => !isSettled(review.tiles[other]));
  review.index = unsettled.find((other) => other > index) ?? unsettled[0] ?? -1;
  turnFinishedPage();
}

/** A verdict that fails leaves nothing to undo. @param {Judgement} judgement @param {string} verdict */
function sendJudgement(judgement, verdict) {
  const { tile } = judgement;
  const seen = tile.incident;
  review.history = [...review.history, judgement].slice(-TILE_COUNT);
  setVerdict(tile, verdict, async () => {
    judgement.before = tile.incident;
    try {
      return (judgement.after = await sendResponse(seen, { status: verdict === "not_person" ? "closed" : "acknowledged", verdict }));
    } catch (error) {
      review.history = review.history.filter((other) => other !== judgement);
      throw error;
    }
  });
}

/** Restores the status and the verdict from before the latest verdict. It fails if somebody else has acted since. */
function undoVerdict() {
  const judgement = review.history.pop();
  if (!judgement) return;
  const tile = review.tiles.find(({ incident }) => incident.id === judgement.before.id) ?? judgement.tile;
  if (!review.tiles.includes(tile)) review.tiles.unshift(tile);
  selectTile(review.tiles.indexOf(tile));
  setVerdict(tile, judgement.before.verdict ?? "", async () => {
    const { before: { status, verdict = "" }, after } = judgement;
    return after ? sendResponse(after, { status: status === "assigned" ? "acknowledged" : status, verdict }) : tile.incident;
  });
  scheduleRender();
}

/** @param {Tile} tile @param {number} index */
function createTile({ incident, verdict, error }, index) {
  const { paths } = selectCrops(incident);
  const count = incident.detection_count ?? 0;
  const showDetails = () => {
    review.index = index;
    selectIncident(incident.id, incident);
  };
  return createNode(`article.tile.${verdict || (isOpen(incident) ? "" : "ended")}`, { key: incident.id, "aria-current": String(index === review.index) },
    createNode("button.picture", { "aria-label": `Details of ${incident.name ?? "the finding"}`, click: showDetails, style: { "--column-count": String(Math.ceil(Math.sqrt(paths.length || 1))) } },
      paths.length ? paths.map((path) => createLazyImage(path, "Possible survivor")) : "No picture"),
    createNode("p.single-line", {}, createNode("strong", {}, formatProbabilityPercent(incident.probability ?? 0)), " ",
      createNode("span.muted", {}, joinParts(incident.state === "withdrawn" ? "Withdrawn" : (incident.assignee || !verdict && !isOpen(incident)) && formatStatus(incident), !!incident.rank && "Recurs", count > 1 && formatCount(count, "detection"), incident.name))),
    createNode("div.row", {}, Object.entries(VERDICT_LABELS).map(([value, label]) => (
      createNode(`button.small.guarded.${value}`, { "aria-pressed": String(verdict === value), click: () => judgeTile(index, value) }, label)))),
    error && createNode("p.state.problem", { role: "alert" }, error));
}

function renderReview() {
  render(getElement("review-count"), createCount(swarm.view?.likely_count ?? 0));
  const grid = getElement("review");
  const isFocusDue = review.isFocusRequested || grid.contains(document.activeElement);
  grid.hidden = !isShown();
  if (isShown()) review.isFocusRequested = false;
  document.body.classList.toggle("reviewing", isShown());
  getElement("review-open").setAttribute("aria-pressed", String(isShown()));
  const unjudged = review.tiles.filter((tile) => !isSettled(tile));
  const betterCount = listWaiting().filter((waiting) => unjudged.some(({ incident }) => getRank(incident) < getRank(waiting))).length;
  const scope = review.scope.batch ? " in one batch" : review.scope.bounds ? " in one area" : "";
  render(grid, isShown() && [
    createNode("div.controls.row.wrap", {},
      createNode("h2.grow", {}, review.queue ? `${formatNumber(review.matchCount)} to review${scope}` : "Review"),
      createNode("button.small", { disabled: !betterCount && !review.offset, click: () => loadPage() }, "Best first"),
      createNode("button.small", { disabled: review.offset + unjudged.length >= review.matchCount, click: () => loadPage(review.offset + unjudged.length) }, "Skip page"),
      createNode("button.small", { disabled: review.history.length === 0, click: undoVerdict }, "Undo"),
      createNode("button.small", { click: () => leaveRoute("pane") }, "Map")),
    createNode("p.muted.keys", {}, "Keys, after a click on this grid: P person · N not a person · U undo · arrows move · Enter details"),
    createNode("div.list", { id: "tiles", "data-empty": !review.queue || swarm.error ? "Loading…" : review.matchCount ? "Only skipped findings are left." : "Nothing is left to review." },
      review.tiles.map(createTile)),
  ]);
  // A focused button that is removed or disabled would take the keys with it.
  if (isShown() && isFocusDue && (!grid.contains(document.activeElement) || document.activeElement?.matches(":disabled"))) focusGrid();
}

/** A key only reveals a tile that is out of sight, or whose details are not the open ones. @param {string} verdict */
function judgeCurrentTile(verdict) {
  const picture = getElement("tiles").children[review.index]?.firstElementChild;
  if (picture && isUncovered(picture) && (!selection.id || selection.id === review.tiles[review.index]?.incident.id)) judgeTile(review.index, verdict);
  else selectTile(review.index);
}

/** Gets only the keys that are pressed while the grid has the focus. @param {KeyboardEvent} event */
function handleKey(event) {
  const target = /** @type {Element} */ (event.target);
  if (!isShown() || getRoute().overlay || event.ctrlKey || event.metaKey || event.altKey || event.key === "Enter" && target.closest("button")) return;
  const columnCount = getComputedStyle(getElement("tiles")).gridTemplateColumns.split(" ").length;
  const step = { ArrowLeft: -1, ArrowRight: 1, ArrowUp: -columnCount, ArrowDown: columnCount }[event.key];
  const current = review.tiles[review.index]?.incident;
  const action = {
    p: () => judgeCurrentTile("person"), n: () => judgeCurrentTile("not_person"), u: undoVerdict,
    enter: () => (current && selection.id !== current.id ? selectIncident(current.id, current) : selectIncident("")),
  }[event.key.toLowerCase()];
  if (!step && !action) return;
  event.preventDefault();
  focusGrid(); // Enter must not press a button of the tile that was current before
  if (step && review.tiles[review.index + step]) selectTile(review.index + step);
  if (!event.repeat) action?.();
  getElement("tiles").children[review.index]?.scrollIntoView({ block: "nearest" });
  scheduleRender();
}

getElement("review-open").addEventListener("click", () => (isShown() && !review.scope.batch && !review.scope.bounds ? leaveRoute("pane") : openReview({})));
getElement("review").addEventListener("keydown", handleKey);
// A clicked button gives up the focus, so that Enter and Space do not repeat it. One that a key has pressed has no click count.
getElement("review").addEventListener("click", ({ detail: clickCount }) => clickCount > 0 && focusGrid(), { capture: true });
onChange(renderReview);
