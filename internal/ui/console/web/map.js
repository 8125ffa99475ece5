// The console's map: the swarm's layers, clusters of findings, tooltips and selection.

import { formatQuery } from "/assets/api.js";
import { atlas, projectPosition, unprojectPoint } from "/assets/atlas.js";
import { getTitle } from "/assets/contacts.js";
import { createNode, getElement } from "/assets/dom.js";
import { formatAge, formatCount, formatName, formatProbabilityPercent, formatPosition } from "/assets/format.js";
import { getPositionAgeSeconds, isPhoneConnected } from "/assets/handheld.js";
import { isHazard } from "/assets/hazards.js";
import { createIncidentPoller } from "/assets/incidents.js";
import { MissionMap, fillLegend } from "/assets/map.js";
import { drawSelection, drawUncertainty, strokeWithEdge, traceCircle } from "/assets/map-draw.js";
import { ASSIGNED_COLOR, DONE_COLOR, INCIDENT_KINDS, SEARCH_CLASSES } from "/assets/map-style.js";
import { leaveRoute } from "/assets/navigation.js";
import { memoize, onChange, state } from "/assets/state.js";
import { isTaskDone } from "/assets/task-state.js";
import * as draw from "./draw.js";
import { describeDrone, formatHandling, formatPhoneContact, formatReportAge, formatText, formatTitle } from "./format.js";
import { listing, selectIncident, selectIncidents, selection } from "./listing.js";
import { createDraftCard, getSectorDraft, setSectorDraft } from "./sector-draft.js";
import { COVERAGE_CLASSES, DRONE_STATES, LINK_CLASSES, PHONE_STATES } from "./style.js";
import { swarm } from "./swarm.js";
import { formatAssignee, formatShare, listCountedTasks, work } from "./task-list.js";

// A fit leaves a margin, so clusters of this size place every finding on the screen.
const EXTENT_CELL_METRES = 256;
// On a narrower screen, the open legend would hide much of the map.
const MIN_LEGEND_WIDTH_PIXELS = 1600;

const loaded = {
  /** @type {Cluster[]} */
  clusters: [],
  cell_m: 1,
  /** @type {Cluster[]} the open incidents of the whole mission, which a fit includes */
  extent: [],
};

/** Lists the incidents of a cluster, and selects the most probable one. @param {Cluster} cluster */
function openCluster({ id, at, count }) {
  const [left, bottom] = [at.x, at.y].map((metres) => Math.floor(metres / loaded.cell_m) * loaded.cell_m);
  if (count > 1) selectIncidents({ bounds: [left, bottom, left + loaded.cell_m, bottom + loaded.cell_m].join() });
  selectIncident(id);
}

/** Returns the phones that have reported a position. @param {MapView} view */
function listPhones(view) {
  return state.positions.flatMap((report) => (report.phone && report.position ? [{ report, at: projectPosition(view.origin, report.position), isConnected: isPhoneConnected(report) }] : []));
}

class SwarmMap extends MissionMap {
  /** @type {(at: Point, droneID?: string) => void} */
  onClick = () => {};
  selectedDroneID = "";
  // The swarm's thin links and small symbols need a dark ground.
  tileOpacity = 0.3;
  #tooltip = getElement("tooltip");
  /** @type {Pixel | null} */
  #pointer = null;
  /** @type {Point | null} */
  #focus = null;
  #awaitedID = "";

  constructor() {
    super();
    fillLegend("link-legend", LINK_CLASSES, "━");
    fillLegend("handheld-legend", [...COVERAGE_CLASSES, ...Object.values(PHONE_STATES)], "▪");
    fillLegend("drone-legend", Object.values(DRONE_STATES).map((state) => ({ ...state, symbol: state.isFresh ? "▲" : "△" })));
    fillLegend("incident-legend", Object.values(INCIDENT_KINDS).filter((style) => style !== INCIDENT_KINDS.sector));
    fillLegend("sector-legend", [{ ...INCIDENT_KINDS.sector, label: "not assigned" }, { color: ASSIGNED_COLOR, label: "assigned" }, { color: DONE_COLOR, label: "reported done" }], "▢");
    fillLegend("search-legend", SEARCH_CLASSES, "■");
    this.legend.open = innerWidth >= MIN_LEGEND_WIDTH_PIXELS;
  }

  /** @param {Pixel} pointer */
  handleClick(pointer) {
    const [draft, position] = [getSectorDraft(), this.getSpotPosition()];
    if (draft) {
      if (position) setSectorDraft({ ...draft, outline: [...draft.outline, [position.longitude, position.latitude]] });
      return this.setSpot(null);
    }
    this.#focus = null;
    this.handleHover(pointer);
    this.onClick(this.viewport.toWorld(pointer), this.#findNearest(swarm.view?.drones ?? [], pointer)?.id);
    const { incident, cluster } = this.#findIncident(pointer);
    if (incident) selectIncident(incident.id, incident);
    else if (cluster) openCluster(cluster);
    if (incident || cluster) this.setSpot(null);
  }

  /** @param {Point} at */
  focus(at) {
    this.#focus = at;
    this.legend.open &&= innerWidth >= MIN_LEGEND_WIDTH_PIXELS; // beside the details, it would reach the center
    super.focus(at);
    this.reveal();
  }

  /** @param {Incident} sector */
  openSector(sector) {
    selectIncident(sector.id, sector);
    this.focusSelection();
  }

  /** Moves to the selected incident once that has loaded. */
  focusSelection() {
    this.#awaitedID = selection.id;
    this.reveal();
  }

  applyAwaitedFocus() {
    const { id, incident } = selection;
    if (!incident || id !== this.#awaitedID) return;
    this.#awaitedID = "";
    this.setSpot(null);
    if (incident.kind === "sector") this.focusOutline(incident.marker?.outline);
    else if (incident.at) this.focus(incident.at);
  }

  listAreas() {
    const getRank = (/** @type {MapArea} */ { color, isSelected }) => (isSelected ? 3 : [DONE_COLOR, ASSIGNED_COLOR].indexOf(color) + 1);
    return this.sectors.incidents.map((sector) => {
      const tasks = listCountedTasks(sector);
      const active = tasks.filter((task) => !isTaskDone(task));
      const color = active.length ? ASSIGNED_COLOR : tasks.length ? DONE_COLOR : INCIDENT_KINDS.sector.color;
      const label = [sector.name, active.length ? active.map(formatAssignee).join(", ") : tasks.length && "done", formatShare(sector, true)].filter(Boolean).join("\n");
      return { outline: sector.marker?.outline ?? [], position: sector.position, color, label, isSelected: sector.id === selection.id };
    }).sort((a, b) => getRank(a) - getRank(b));
  }

  createSpotDetails() {
    return [super.createSpotDetails(), createNode("div.row.wrap", {}, this.sectors.incidents.filter(({ marker }) => this.hasSpotWithin(marker?.outline)).map((sector) => (
      createNode("button.small", { key: sector.id, click: () => this.openSector(sector) }, formatTitle(sector)))))];
  }

  createIdleControls() {
    return createDraftCard();
  }

  /** @param {CanvasRenderingContext2D} context */
  #drawDraft(context) {
    const pixels = this.locateOutline(getSectorDraft()?.outline).map((corner) => this.viewport.toScreen(corner));
    context.beginPath();
    pixels.forEach((pixel) => context.lineTo(...pixel));
    context.closePath();
    strokeWithEdge(context, INCIDENT_KINDS.sector.color, 2);
    for (const pixel of pixels) {
      traceCircle(context, pixel, 3);
      strokeWithEdge(context, INCIDENT_KINDS.sector.color, 2);
    }
  }

  /** Leaves the review, and scrolls a narrow screen to the map. */
  reveal() {
    leaveRoute("pane");
    getElement("stage").scrollIntoView({ block: "end" });
  }

  getCoveragePath() {
    return Boolean(swarm.view?.footprint_count || this.searched) && "/v1/console/coverage";
  }

  /** @param {CanvasRenderingContext2D} context */
  drawBase(context) {
    if (swarm.view && this.layers.coverage) draw.drawCoverage(context, this.viewport, swarm.view, this.layers.tiles && atlas.maps.length > 0);
  }

  /** @param {CanvasRenderingContext2D} context */
  drawLayers(context) {
    const [{ view }, { viewport, layers }, { incident }] = [swarm, this, selection];
    if (!view) return;
    if (layers.links) draw.drawLinks(context, viewport, view);
    if (layers.handhelds) draw.drawHandhelds(context, viewport, view);
    if (layers.handhelds) draw.drawPhones(context, viewport, listPhones(view));
    if (layers.drones) draw.drawDrones(context, viewport, view);
    if (incident?.at && incident.kind === "survivor") drawUncertainty(context, viewport, incident.at, incident.position?.uncertainty_m, INCIDENT_KINDS.survivor.color);
    if (layers.incidents) this.drawFeatures(context, this.listMarkerFeatures().filter(({ style }) => style === INCIDENT_KINDS.hazard));
    if (layers.incidents) draw.drawClusters(context, viewport, this.#listClusters());
    draw.drawFindings(context, viewport, view);
    if (layers.incidents) draw.drawIncidents(context, viewport, view.pinned);
    for (const at of [this.#focus, view.drones.find(({ id }) => id === this.selectedDroneID)?.at]) {
      if (at) drawSelection(context, viewport, at);
    }
    this.#drawDraft(context);
    this.handleHover(this.#pointer);
  }

  listFitPoints() {
    const { view } = swarm;
    const corners = this.sectors.incidents.flatMap(({ marker }) => this.locateOutline(marker?.outline));
    return view ? [...this.listAnchorPoints(), ...corners, ...[...view.pinned, ...loaded.extent].map((item) => item.at)] : [];
  }

  listAnchorPoints() {
    const { view } = swarm;
    return view ? [view.command_post, ...view.drones.map(({ at }) => at), ...view.handhelds.map(([, x, y]) => ({ x, y }))] : [];
  }

  /** Leaves out the clusters of hazards, which have their own symbols. */
  #listClusters() {
    const getCell = (/** @type {Point | undefined} */ at) => at && [at.x, at.y].map((metres) => Math.floor(metres / loaded.cell_m)).join();
    const hazardCells = this.markers.incidents.filter(isHazard).map(({ at }) => getCell(at));
    return loaded.clusters.filter((cluster) => !isHazard(cluster) || cluster.count > hazardCells.filter((cell) => cell === getCell(cluster.at)).length);
  }

  /**
   * @template {{at?: Point | null}} T
   * @param {T[]} items @param {Pixel} pointer
   */
  #findNearest(items, pointer) {
    const { x, y } = this.viewport.toWorld(pointer);
    let nearest;
    let limit = this.getHitRadiusMetres();
    for (const item of items) {
      const { at } = item;
      const distance = at ? Math.hypot(at.x - x, at.y - y) : Infinity;
      if (distance < limit) [nearest, limit] = [item, distance];
    }
    return nearest;
  }

  /** @param {Pixel} pointer */
  #findIncident(pointer) {
    if (!this.layers.incidents) return {};
    const cluster = this.#findNearest(this.#listClusters(), pointer);
    return { incident: this.#findNearest(swarm.view?.pinned ?? [], pointer) ?? (cluster ? undefined : this.#findNearest(this.markers.incidents.filter(isHazard), pointer)), cluster };
  }

  /** @param {MapView} view @param {Pixel} pointer */
  #describeAt(view, pointer) {
    const { incident, cluster } = this.#findIncident(pointer);
    if (incident) return [formatTitle(incident), formatText(incident), formatPosition(incident.position), formatHandling(incident)];
    if (cluster) return cluster.kind === "marker" ? [formatCount(cluster.count, "marker")] : [formatCount(cluster.count, "finding"), `Highest probability ${formatProbabilityPercent(cluster.probability)}`];
    const drone = this.layers.drones && this.#findNearest(view.drones, pointer);
    if (drone) return [`Drone ${drone.id}`, ...describeDrone(drone)];
    const phone = this.layers.handhelds && this.#findNearest(listPhones(view), pointer)?.report;
    if (phone) return [formatName(phone), formatPhoneContact(phone), formatPosition(phone.position), `position from ${formatAge(getPositionAgeSeconds(phone))}`];
    const handheld = this.layers.handhelds && this.#findNearest(view.handhelds.map((entry) => ({ entry, at: { x: entry[1], y: entry[2] } })), pointer);
    if (!handheld) return [];
    const [index, , , age, coverage] = handheld.entry;
    return [getTitle(`h${index}`), `handheld ${COVERAGE_CLASSES[coverage].label}`, formatPosition(unprojectPoint(view.origin, handheld.at)), formatReportAge(age)];
  }

  /** @param {Pixel | null} pointer */
  handleHover(pointer) {
    const tooltip = this.#tooltip;
    this.#pointer = pointer;
    tooltip.textContent = pointer && swarm.view ? this.#describeAt(swarm.view, pointer).filter(Boolean).join("\n") : "";
    tooltip.hidden = !tooltip.textContent;
    if (!pointer || tooltip.hidden) return;
    tooltip.style.left = "0";
    tooltip.style.left = `${Math.max(0, Math.min(pointer[0] + 14, this.viewport.width - tooltip.offsetWidth - 2))}px`;
    tooltip.style.top = `${Math.max(0, Math.min(pointer[1] + 14, this.viewport.height - tooltip.offsetHeight))}px`;
  }
}

export const map = new SwarmMap();

// The map shows the open incidents that match the list's filter.
export const clusterPoller = createIncidentPoller(() => {
  const { q, batch, min_probability } = listing.filter;
  return map.isShown() && `/v1/console/clusters?${formatQuery({ status: "open", q, batch, min_probability, bounds: map.formatVisibleBounds(), cell_m: map.getClusterMetres() })}`;
}, (result) => Object.assign(loaded, result));

export const extentPoller = createIncidentPoller(
  () => map.viewport.isFollowing && `/v1/console/clusters?status=open&cell_m=${EXTENT_CELL_METRES}`, ({ clusters }) => (loaded.extent = clusters));

onChange(() => map.applyAwaitedFocus());
onChange(memoize(() => [swarm.view, loaded.clusters, loaded.extent, selection.incident, work.tasks, work.shares, getSectorDraft()], () => map.requestDraw()));
