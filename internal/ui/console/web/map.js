// The interactive map: layers, legend, tooltips and selection.

import { formatQuery } from "/assets/api.js";
import { getTitle } from "/assets/contacts.js";
import { createNode, getElement, render } from "/assets/dom.js";
import { formatAge, formatCount, formatName, formatProbabilityPercent, formatPosition } from "/assets/format.js";
import { getPositionAgeSeconds, isPhoneConnected } from "/assets/handheld.js";
import { createIncidentPoller } from "/assets/incidents.js";
import { leaveRoute } from "/assets/navigation.js";
import { memoize, onChange, scheduleRender, state } from "/assets/state.js";
import { getDataURL } from "/assets/viewer.js";
import { beginDrawing } from "./canvas.js";
import * as draw from "./draw.js";
import { describeDrone, formatHandling, formatPhoneContact, formatReportAge, formatText, formatTitle } from "./format.js";
import { listing, selectIncident, selectIncidents } from "./listing.js";
import { COVERAGE_CLASSES, DRONE_STATES, INCIDENT_KINDS, LINK_CLASSES, PHONE_STATES, SEARCH_CLASSES } from "./style.js";
import { projectPosition, swarm, unprojectPoint } from "./swarm.js";
import { Viewport } from "./viewport.js";

const HIT_RADIUS_PIXELS = 12;
const FOCUS_SCALE = 0.2;
// Findings and markers within about this distance on the screen form one cluster.
const CLUSTER_PIXELS = 56;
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
  /** @type {SearchedGround | null} */
  searched: null,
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

class SwarmMap {
  /** @type {(at: Point, droneID?: string) => void} */
  onClick = () => {};
  selectedDroneID = "";
  #canvas = /** @type {HTMLCanvasElement} */ (getElement("map"));
  #tooltip = getElement("tooltip");
  #legend = /** @type {HTMLDetailsElement} */ (getElement("legend"));
  /** @type {Record<string, boolean>} */
  #layers = {};
  /** @type {Pixel | null} */
  #pointer = null;
  /** @type {Point | null} */
  #focus = null;
  /** @type {Bounds | null} */
  #bounds = null;
  #isDrawPending = false;

  constructor() {
    this.viewport = new Viewport(this.#canvas, {
      onChange: () => this.requestDraw(),
      onHover: (pointer) => this.#showTooltip(pointer),
      onClick: (pointer) => {
        this.#focus = null;
        this.#showTooltip(pointer);
        this.onClick(this.viewport.toWorld(pointer), this.#findNearest(swarm.view?.drones ?? [], pointer)?.id);
        const { incident, cluster } = this.#findIncident(pointer);
        if (incident) selectIncident(incident.id, incident);
        else if (cluster) openCluster(cluster);
        this.requestDraw();
      },
    });
    getElement("zoom-in").onclick = () => this.viewport.zoom(1.5);
    getElement("zoom-out").onclick = () => this.viewport.zoom(1 / 1.5);
    getElement("zoom-fit").onclick = () => {
      this.viewport.isFollowing = true;
      this.#bounds = null;
      this.requestDraw();
    };
    for (const checkbox of this.#legend.querySelectorAll("input")) {
      const updateLayer = () => {
        this.#layers[checkbox.dataset.layer ?? ""] = checkbox.checked;
        this.requestDraw();
      };
      checkbox.onchange = updateLayer;
      updateLayer();
    }
    fillLegend("link-legend", LINK_CLASSES, "━");
    fillLegend("handheld-legend", [...COVERAGE_CLASSES, ...Object.values(PHONE_STATES)], "▪");
    fillLegend("drone-legend", Object.values(DRONE_STATES).map((state) => ({ ...state, symbol: state.isFresh ? "▲" : "△" })));
    fillLegend("incident-legend", Object.values(INCIDENT_KINDS));
    fillLegend("search-legend", SEARCH_CLASSES, "■");
    this.#legend.open = innerWidth >= MIN_LEGEND_WIDTH_PIXELS;
    this.#legend.ontoggle = () => this.requestDraw();
  }

  /** @param {Point} at */
  focus(at) {
    this.#focus = at;
    this.#legend.open &&= innerWidth >= MIN_LEGEND_WIDTH_PIXELS; // beside the details, it would reach the center
    this.viewport.moveTo(at, Math.max(this.viewport.scale, FOCUS_SCALE));
    this.reveal();
  }

  /** Leaves the review, and scrolls a narrow screen to the map. */
  reveal() {
    leaveRoute("pane");
    getElement("stage").scrollIntoView({ block: "end" });
  }

  requestDraw() {
    if (this.#isDrawPending) return;
    this.#isDrawPending = true;
    requestAnimationFrame(() => {
      this.#isDrawPending = false;
      if (this.viewport.width) this.#draw();
    });
  }

  #draw() {
    const [view, viewport, layers] = [swarm.view, this.viewport, this.#layers];
    const context = beginDrawing(this.#canvas);
    draw.drawBackground(context, viewport);
    if (!view) return;
    if (viewport.isFollowing) this.#fit(view);
    if (layers.coverage) draw.drawCoverage(context, viewport, view);
    if (layers.searched && loaded.searched) draw.drawSearchedGround(context, viewport, loaded.searched);
    draw.drawGrid(context, viewport);
    if (layers.links) draw.drawLinks(context, viewport, view);
    if (layers.handhelds) draw.drawHandhelds(context, viewport, view);
    if (layers.handhelds) draw.drawPhones(context, viewport, listPhones(view));
    if (layers.drones) draw.drawDrones(context, viewport, view);
    if (layers.incidents) draw.drawClusters(context, viewport, loaded.clusters);
    draw.drawFindings(context, viewport, view);
    if (layers.incidents) draw.drawIncidents(context, viewport, view.pinned);
    for (const at of [this.#focus, view.drones.find(({ id }) => id === this.selectedDroneID)?.at]) {
      if (at) draw.drawSelection(context, viewport, at);
    }
    this.#showTooltip(this.#pointer);
  }

  /**
   * The bounds only grow, so that the view does not shift with every report.
   * @param {MapView} view
   */
  #fit(view) {
    const include = (/** @type {number} */ x, /** @type {number} */ y) => {
      const { left, right, bottom, top } = this.#bounds ?? { left: x, right: x, bottom: y, top: y };
      this.#bounds = { left: Math.min(left, x), right: Math.max(right, x), bottom: Math.min(bottom, y), top: Math.max(top, y) };
    };
    for (const at of [view.command_post, ...[...view.drones, ...view.pinned, ...loaded.extent].map((item) => item.at)]) if (at) include(at.x, at.y);
    for (const [, x, y] of view.handhelds) include(x, y);
    const isLegendBeside = this.#legend.open && this.viewport.width > 3 * this.#legend.offsetWidth;
    if (this.#bounds) this.viewport.fit(this.#bounds, isLegendBeside ? this.#legend.offsetWidth : 0);
  }

  /**
   * @template {{at?: Point | null}} T
   * @param {T[]} items @param {Pixel} pointer
   */
  #findNearest(items, pointer) {
    const { x, y } = this.viewport.toWorld(pointer);
    let nearest;
    let limit = HIT_RADIUS_PIXELS / this.viewport.scale;
    for (const item of items) {
      const { at } = item;
      const distance = at ? Math.hypot(at.x - x, at.y - y) : Infinity;
      if (distance < limit) [nearest, limit] = [item, distance];
    }
    return nearest;
  }

  /** @param {Pixel} pointer */
  #findIncident(pointer) {
    return this.#layers.incidents ? { incident: this.#findNearest(swarm.view?.pinned ?? [], pointer), cluster: this.#findNearest(loaded.clusters, pointer) } : {};
  }

  /** @param {MapView} view @param {Pixel} pointer */
  #describeAt(view, pointer) {
    const { incident, cluster } = this.#findIncident(pointer);
    if (incident) return [formatTitle(incident), formatText(incident), formatPosition(incident.position), formatHandling(incident)];
    if (cluster) return cluster.kind === "marker" ? [formatCount(cluster.count, "marker")] : [formatCount(cluster.count, "finding"), `Highest probability ${formatProbabilityPercent(cluster.probability)}`];
    const drone = this.#layers.drones && this.#findNearest(view.drones, pointer);
    if (drone) return [`Drone ${drone.id}`, ...describeDrone(drone)];
    const phone = this.#layers.handhelds && this.#findNearest(listPhones(view), pointer)?.report;
    if (phone) return [formatName(phone), formatPhoneContact(phone), formatPosition(phone.position), `position from ${formatAge(getPositionAgeSeconds(phone))}`];
    const handheld = this.#layers.handhelds && this.#findNearest(view.handhelds.map((entry) => ({ entry, at: { x: entry[1], y: entry[2] } })), pointer);
    if (!handheld) return [];
    const [index, , , age, coverage] = handheld.entry;
    return [getTitle(`h${index}`), `handheld ${COVERAGE_CLASSES[coverage].label}`, formatPosition(unprojectPoint(view.origin, handheld.at)), formatReportAge(age)];
  }

  /** @param {Pixel | null} pointer */
  #showTooltip(pointer) {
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

/** @param {string} id @param {{color: string, label: string, symbol?: string}[]} entries */
function fillLegend(id, entries, defaultSymbol = "") {
  render(getElement(id), entries.map(({ color, label, symbol = defaultSymbol }) => createNode("li", {}, createNode("span", { style: { color } }, symbol), label)));
}

export const map = new SwarmMap();

/** A power of two, so that the clusters stay the same during a small zoom or pan. */
const getClusterMetres = () => 2 ** Math.round(Math.log2(CLUSTER_PIXELS / map.viewport.scale));
const formatVisibleBounds = () => map.viewport.formatBounds(4 * getClusterMetres());

// The map shows the open incidents that match the list's filter.
export const clusterPoller = createIncidentPoller(() => {
  const { q, batch, min_probability } = listing.filter;
  return map.viewport.width && `/v1/console/clusters?${formatQuery({ status: "open", q, batch, min_probability, bounds: formatVisibleBounds(), cell_m: getClusterMetres() })}`;
}, (result) => Object.assign(loaded, result));

export const extentPoller = createIncidentPoller(
  () => map.viewport.isFollowing && `/v1/console/clusters?status=open&cell_m=${EXTENT_CELL_METRES}`, ({ clusters }) => (loaded.extent = clusters));

export const searchedGroundPoller = createIncidentPoller(
  () => map.viewport.width && (swarm.view?.footprint_count ?? 0) && `/v1/console/coverage?bounds=${formatVisibleBounds()}`,
  (searched) => {
    const image = Object.assign(new Image(), { src: getDataURL(searched.image, "image/png") });
    image.onload = () => {
      loaded.searched = { ...searched, image };
      scheduleRender();
    };
  });

export const getSearchedGround = () => loaded.searched;

onChange(memoize(() => [swarm.view, loaded.clusters, loaded.extent, loaded.searched], () => map.requestDraw()));
