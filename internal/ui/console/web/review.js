// The grid in which the commander judges findings by their crops, most probable first. A tile keeps its position
// until the whole page is judged, so that no key press or tap reaches a finding that was not looked at.

import { formatQuery, getErrorText, requestJSON } from "/assets/api.js";
import { createNode, getElement, render } from "/assets/dom.js";
import { formatCount, formatProbabilityPercent, formatStatus, joinParts } from "/assets/format.js";
import { createIncidentPoller } from "/assets/incidents.js";
import { getRoute, leaveRoute, navigate } from "/assets/navigation.js";
import { getCropPath, listSightings } from "/assets/people.js";
import { onChange, scheduleRender } from "/assets/state.js";
import { createLazyImage, isPictureLoaded } from "/assets/viewer.js";
import { createCount } from "/assets/widgets.js";
import { formatNumber } from "./format.js";
import { selectIncident, selection, sendResponse } from "./listing.js";
import { loadSessionValue, saveSessionValue } from "./session.js";
import { swarm } from "./swarm.js";

const TILE_COUNT = 24;
const MAX_TILE_CROPS = 9;
/** @type {Record<string, string>} */
const VERDICT_LABELS = { person: "Person", not_person: "Not a person" };

/** @typedef {{incident: Incident, verdict: string, error?: string, request?: Promise<void>}} Tile */

const review = {
  /** @type {Tile[]} */
  tiles: [],
  /** @type {Incident[] | null} the first page of the queue, as of the latest poll */
  queue: null,
  matchCount: 0,
  offset: 0, // the number of findings that were skipped
  index: 0, // of the tile that keys act on
  scope: loadSessionValue("review", /** @type {{batch?: string, bounds?: string}} */ ({})),
  /** @type {Tile[]} the latest judged tiles, for undo */
  history: [],
};

const isShown = () => getRoute().pane === "review";

export const reviewPoller = createIncidentPoller(
  () => isShown() && `/v1/console/incidents?${formatQuery({ kind: "survivor", status: "open", verdict: "none", order: "probability", ...review.scope, offset: review.offset, limit: TILE_COUNT })}`,
  ({ incidents, match_count: matchCount }) => {
    Object.assign(review, { queue: incidents, matchCount });
    review.tiles.push(...listWaiting().slice(0, Math.max(0, TILE_COUNT - review.tiles.length)).map((incident) => ({ incident, verdict: "" })));
  });

/** Returns the findings at the head of the queue that have no tile. */
const listWaiting = () => (review.queue ?? []).filter(({ id }) => !review.tiles.some(({ incident }) => incident.id === id));

function loadPage(offset = 0) {
  Object.assign(review, { tiles: [], queue: null, index: 0, offset });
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
  getElement("stage").focus({ preventScroll: true });
}

/** Returns the crops of a tile, and whether they show every person of the incident. @param {Incident} incident */
function selectCrops(incident) {
  const sightings = listSightings(incident);
  const needed = sightings[0]?.people.length >= (incident.detection_count ?? 0) ? sightings.slice(0, 1) : sightings;
  const paths = needed.flatMap((sighting) => sighting.people.map((_, index) => getCropPath(sighting, index)));
  return { paths: paths.filter(Boolean).slice(0, MAX_TILE_CROPS), isComplete: paths.length <= MAX_TILE_CROPS && paths.length >= (incident.detection_count ?? 0) && paths.every(Boolean) };
}

/** Returns why a finding cannot be dismissed yet, or "". @param {Incident} incident */
function findUnseenReason(incident) {
  const { paths, isComplete } = selectCrops(incident);
  if (selection.id === incident.id || isComplete && paths.every(isPictureLoaded)) return "";
  return isComplete ? "Its pictures have not arrived yet." : "The tile does not show every detection. Open it first.";
}

/** Shows verdict at once, and sends it after the tile's earlier ones. An empty verdict returns the finding to the queue. @param {Tile} tile @param {string} verdict */
function setVerdict(tile, verdict) {
  const sendVerdict = async () => {
    try {
      tile.incident = await sendResponse(tile.incident, { status: verdict === "not_person" ? "closed" : "acknowledged", verdict });
    } catch (error) {
      tile.incident = await requestJSON(`/v1/console/incident?${formatQuery({ id: tile.incident.id })}`).catch(() => tile.incident);
      Object.assign(tile, { verdict: tile.incident.verdict ?? "", error: `Failed: ${getErrorText(error)}` });
    }
    if (tile.request === request) tile.request = undefined;
    if (review.tiles.includes(tile) && review.tiles.every((other) => other.verdict && !other.request && !other.error)) loadPage(review.offset);
    scheduleRender();
  };
  const request = Promise.resolve(tile.request).then(sendVerdict);
  Object.assign(tile, { verdict, request, error: "" });
}

/** @param {number} index @param {string} verdict */
function judgeTile(index, verdict) {
  const tile = review.tiles[index];
  if (!tile || tile.verdict === verdict) return;
  tile.error = verdict === "not_person" ? findUnseenReason(tile.incident) : "";
  review.index = index;
  scheduleRender();
  if (tile.error) return;
  setVerdict(tile, verdict);
  review.history = [...review.history.filter((other) => other !== tile), tile].slice(-TILE_COUNT);
  const unjudged = [...review.tiles.keys()].filter((other) => !review.tiles[other].verdict);
  review.index = unjudged.find((other) => other > index) ?? unjudged[0] ?? -1;
}

function undoVerdict() {
  const tile = review.history.pop();
  if (!tile) return;
  if (!review.tiles.includes(tile)) review.tiles.unshift(tile);
  review.index = review.tiles.indexOf(tile);
  setVerdict(tile, "");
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
  return createNode(`article.tile.${verdict}`, { key: incident.id, "aria-current": String(index === review.index) },
    createNode("button.picture", { "aria-label": `Details of ${incident.name ?? "the finding"}`, click: showDetails, style: { "--column-count": String(Math.ceil(Math.sqrt(paths.length || 1))) } },
      paths.length ? paths.map((path) => createLazyImage(path, "Possible survivor")) : "No picture"),
    createNode("p.single-line", {}, createNode("strong", {}, formatProbabilityPercent(incident.probability ?? 0)), " ",
      createNode("span.muted", {}, joinParts(incident.assignee && formatStatus(incident), count > 1 && formatCount(count, "detection"), incident.name))),
    createNode("div.row", {}, Object.entries(VERDICT_LABELS).map(([value, label]) => (
      createNode(`button.small.guarded.${value}`, { "aria-pressed": String(verdict === value), click: () => judgeTile(index, value) }, label)))),
    error && createNode("p.state.problem", { role: "alert" }, error));
}

function renderReview() {
  render(getElement("review-count"), createCount(swarm.view?.likely_count ?? 0));
  getElement("review").hidden = !isShown();
  document.body.classList.toggle("reviewing", isShown());
  getElement("review-open").setAttribute("aria-pressed", String(isShown()));
  const unjudged = review.tiles.filter(({ verdict }) => !verdict);
  const betterCount = listWaiting().filter(({ probability = 0 }) => unjudged.some(({ incident }) => (incident.probability ?? 0) < probability)).length;
  const scope = review.scope.batch ? " in one batch" : review.scope.bounds ? " in one area" : "";
  render(getElement("review"), isShown() && [
    createNode("div.controls.row.wrap", {},
      createNode("h2.grow", {}, review.queue ? `${formatNumber(review.matchCount)} to review${scope}` : "Review"),
      createNode("button.small", { disabled: !betterCount && !review.offset, click: () => loadPage() }, "Best first"),
      createNode("button.small", { disabled: review.offset + unjudged.length >= review.matchCount, click: () => loadPage(review.offset + unjudged.length) }, "Skip page"),
      createNode("button.small", { disabled: review.history.length === 0, click: undoVerdict }, "Undo"),
      createNode("button.small", { click: () => leaveRoute("pane") }, "Map")),
    createNode("p.muted.keys", {}, "Keys: P person · N not a person · U undo · arrows move · Enter details"),
    createNode("div.list", { id: "tiles", "data-empty": !review.queue || swarm.error ? "Loading…" : review.matchCount ? "Only skipped findings are left." : "Nothing is left to review." },
      review.tiles.map(createTile)),
  ]);
}

/** @param {KeyboardEvent} event */
function handleKey(event) {
  const target = /** @type {Element} */ (event.target);
  if (!isShown() || getRoute().overlay || event.ctrlKey || event.metaKey || event.altKey || target.closest(`input, textarea, select${event.key === "Enter" ? ", button" : ""}`)) return;
  const columnCount = getComputedStyle(getElement("tiles")).gridTemplateColumns.split(" ").length;
  const step = { ArrowLeft: -1, ArrowRight: 1, ArrowUp: -columnCount, ArrowDown: columnCount }[event.key];
  const current = review.tiles[review.index]?.incident;
  const action = {
    p: () => judgeTile(review.index, "person"), n: () => judgeTile(review.index, "not_person"), u: undoVerdict,
    enter: () => (current && selection.id !== current.id ? selectIncident(current.id, current) : selectIncident("")),
  }[event.key.toLowerCase()];
  if (!step && !action) return;
  event.preventDefault();
  if (step && review.tiles[review.index + step]) review.index += step;
  if (!event.repeat) action?.();
  getElement("tiles").children[review.index]?.scrollIntoView({ block: "nearest" });
  scheduleRender();
}

getElement("review-open").addEventListener("click", () => (isShown() && !review.scope.batch && !review.scope.bounds ? leaveRoute("pane") : openReview({})));
addEventListener("keydown", handleKey);
onChange(renderReview);
