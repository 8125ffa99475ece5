// The map of both pages: tiles, searched ground, sectors, markers, hazards, the selected spot and the controls. Each page's
// subclass adds its own layers.

import { MAX_FIT_DISTANCE_METRES, growFitBounds } from "./fit-bounds.js";
import { formatQuery } from "./api.js";
import { atlas, atlasPoller, projectPosition, unprojectPoint } from "./atlas.js";
import { beginDrawing } from "./canvas.js";
import { createNode, getElement, render } from "./dom.js";
import { formatCount, isPosition } from "./format.js";
import { createHazardNotes, isHazard, listUnsentHazards, openHazardDialog } from "./hazards.js";
import { createIncidentPoller, requestInTurn } from "./incidents.js";
import { drawAreas, drawBackground, drawFeatures, drawGrid, drawSearchedGround, drawSelection } from "./map-draw.js";
import { INCIDENT_KINDS } from "./map-style.js";
import { memoize, onChange, scheduleRender, state } from "./state.js";
import { TileLayer } from "./tiles.js";
import { getDataURL } from "./viewer.js";
import { Viewport } from "./viewport.js";
import { createCoordinates, createLabel } from "./widgets.js";

const [MAX_MARKER_COUNT, MAX_SECTOR_COUNT] = [300, 1000];
const ZOOM_FACTOR = 1.5;
const FOCUS_SCALE = 0.2;
// Incidents within about this distance on the screen form one cluster.
const CLUSTER_PIXELS = 56;
// A finger or a mouse hits what is within this distance, which is thus the uncertainty of a selected spot.
const HIT_RADIUS_PIXELS = matchMedia("(pointer: coarse)").matches ? 22 : 12;

/** @param {string} id @param {{color: string, label: string, symbol?: string}[]} entries */
export function fillLegend(id, entries, defaultSymbol = "") {
  render(getElement(id), entries.map(({ color, label, symbol = defaultSymbol }) => createNode("li", {}, createNode("span", { style: { color } }, symbol), label)));
}

/** Reports whether the time that TAK has given a marker is over. @param {Incident} incident */
export const isExpired = ({ marker }) => !marker?.archived && Date.parse(marker?.stale_at ?? "") < Date.now();

export class MissionMap {
  canvas = /** @type {HTMLCanvasElement} */ (getElement("map"));
  legend = /** @type {HTMLDetailsElement} */ (getElement("legend"));
  /** @type {Record<string, boolean>} false for a layer that the legend has turned off */
  layers = {};
  tileOpacity = 1;
  /** The height at the bottom that a fit leaves to the controls. */
  footerPixels = 0;
  /** @type {SearchedGround | null} */
  searched = null;
  /** The open markers around the visible area. */
  markers = { incidents: /** @type {Incident[]} */ ([]), match_count: 0 };
  sectors = { incidents: /** @type {Incident[]} */ ([]), match_count: 0 };
  /** @type {{at: Point, radiusMetres: number} | null} where the user has tapped */
  spot = null;
  tiles = new TileLayer(() => this.requestDraw());
  viewport = new Viewport(this.canvas, {
    onChange: () => this.requestDraw(),
    onHover: (pointer) => this.handleHover(pointer),
    onClick: (pointer) => {
      this.setSpot(this.viewport.toWorld(pointer));
      this.handleClick(pointer);
    },
  });
  /** @type {Bounds | null} */
  #bounds = null;
  /** @type {Bounds | null} fitted at the next drawing, when the canvas has its new size */
  #focusedBounds = null;
  #hasOutliers = false;
  #isDrawPending = false;
  /** @type {object | null} */
  #uncoveredSpot = null;
  #requestedBounds = "";
  /** @type {import("./state.js").Poller[]} */
  #areaPollers = [];

  constructor() {
    for (const checkbox of this.legend.querySelectorAll("input")) {
      const updateLayer = () => {
        this.layers[checkbox.dataset.layer ?? ""] = checkbox.checked;
        this.requestDraw();
        scheduleRender();
      };
      checkbox.onchange = updateLayer;
      updateLayer();
    }
    this.legend.ontoggle = () => this.requestDraw();
    onChange(() => this.#renderControls());
    onChange(memoize(() => [atlas.maps, this.searched, this.markers, this.sectors, listUnsentHazards().length], () => this.requestDraw()));
  }

  // A subclass overrides the next methods.

  /** Draws what lies below the tiles. @param {CanvasRenderingContext2D} _context */
  drawBase(_context) {}
  /** Draws what lies above the searched ground. @param {CanvasRenderingContext2D} _context */
  drawLayers(_context) {}
  /** @returns {(Point | null | undefined)[]} what a fit shows */
  listFitPoints() { return []; }
  /** @returns {(Point | null | undefined)[]} the positions of devices, most of which are in the mission's area */
  listAnchorPoints() { return []; }
  /** @returns {MapArea[]} */
  listAreas() { return this.sectors.incidents.map(({ marker, position, name }) => ({ outline: marker?.outline ?? [], color: INCIDENT_KINDS.sector.color, position, label: name })); }
  /** @param {Pixel} _pointer */
  handleClick(_pointer) {}
  /** @param {Pixel | null} _pointer */
  handleHover(_pointer) {}
  /** @returns {string | false} that of the searched ground, without a query */
  getCoveragePath() { return `${state.basePath}/coverage`; }
  /** @returns {Children} further buttons beside the zoom */
  createButtons() { return null; }
  /** @returns {unknown[]} what the map does not know or show, as sentences */
  listNotes() { return []; }
  /** @returns {Children} the description of the selected spot */
  createSpotDetails() { return createCoordinates(this.getSpotPosition()); }
  /** @returns {Children} what the footer shows while no spot is selected */
  createIdleControls() { return null; }

  /** @param {import("./state.js").Poller[]} areaPollers further ones whose path depends on the visible area */
  start(areaPollers = []) {
    const markerPoller = createIncidentPoller(
      () => this.isShown() && state.basePath && `${state.basePath}/incidents?${formatQuery({ kind: "marker", status: "open", bounds: this.formatVisibleBounds(), limit: MAX_MARKER_COUNT })}`,
      (page) => void (this.markers = page), requestInTurn);
    const groundPoller = createIncidentPoller(
      () => this.isShown() && this.getCoveragePath() && `${this.getCoveragePath()}?bounds=${this.formatVisibleBounds()}`, (searched) => this.#setSearchedGround(searched), requestInTurn);
    const sectorPoller = createIncidentPoller(
      () => state.basePath && `${state.basePath}/incidents?kind=sector&status=open&limit=${MAX_SECTOR_COUNT}`, (page) => void (this.sectors = page), requestInTurn);
    this.#areaPollers = [markerPoller, groundPoller, ...areaPollers];
    [atlasPoller, sectorPoller, ...this.#areaPollers].forEach((poller) => poller.start());
    onChange(memoize(() => [listUnsentHazards().length], () => markerPoller.refresh()));
  }

  /** @param {Omit<SearchedGround, "image"> & {image: string}} searched */
  #setSearchedGround(searched) {
    const image = Object.assign(new Image(), { src: getDataURL(searched.image, "image/png") });
    image.onload = () => {
      this.searched = { ...searched, image };
      scheduleRender();
    };
  }

  isShown() {
    return this.viewport.width > 0 && this.viewport.height > 0 && atlas.origin !== null;
  }

  /** A power of two, so that the requests stay the same during a small zoom or pan. */
  getClusterMetres() {
    return 2 ** Math.round(Math.log2(CLUSTER_PIXELS / this.viewport.scale));
  }

  formatVisibleBounds() {
    return this.viewport.formatBounds(4 * this.getClusterMetres());
  }

  getHitRadiusMetres() {
    return HIT_RADIUS_PIXELS / this.viewport.scale;
  }

  /** @param {Point | null} at */
  setSpot(at) {
    this.spot = at && { at, radiusMetres: this.getHitRadiusMetres() };
    this.requestDraw();
    scheduleRender();
  }

  /** @returns {Position | undefined} */
  getSpotPosition() {
    const position = this.spot && atlas.origin ? { ...unprojectPoint(atlas.origin, this.spot.at), uncertainty_m: Math.ceil(this.spot.radiusMetres) } : undefined;
    return position && Math.abs(position.latitude) <= 90 ? position : undefined;
  }

  /** @param {Point} at */
  focus(at) {
    this.viewport.moveTo(at, Math.max(this.viewport.scale, FOCUS_SCALE));
  }

  /** Adds at to each of features that has a position, and leaves out the others. @template {{position?: Position}} T @param {T[]} features */
  locateFeatures(features) {
    const { origin } = atlas;
    return features.flatMap((feature) => (origin && isPosition(feature.position) ? [{ ...feature, at: projectPosition(origin, feature.position) }] : []));
  }

  /** @param {Outline | undefined} outline @returns {Point[]} */
  locateOutline(outline = []) {
    const { origin } = atlas;
    return origin ? outline.map(([longitude, latitude]) => projectPosition(origin, { latitude, longitude })) : [];
  }

  /** Reports, by the even-odd rule, whether the selected spot is within outline. @param {Outline | undefined} outline */
  hasSpotWithin(outline) {
    const [corners, { x, y } = { x: NaN, y: NaN }] = [this.locateOutline(outline), this.spot?.at];
    return corners.filter((a, index) => {
      const b = corners[(index + 1) % corners.length];
      return a.y <= y !== b.y <= y && x < a.x + ((y - a.y) / (b.y - a.y)) * (b.x - a.x);
    }).length % 2 === 1;
  }

  /** Zooms to an area. @param {Outline | undefined} outline */
  focusOutline(outline) {
    const corners = this.locateOutline(outline);
    const [xs, ys] = [corners.map(({ x }) => x), corners.map(({ y }) => y)];
    this.#focusedBounds = corners.length ? { left: Math.min(...xs), right: Math.max(...xs), bottom: Math.min(...ys), top: Math.max(...ys) } : null;
    this.viewport.moveTo(this.viewport.center);
  }

  /** @returns {MapFeature[]} the hazards, and then the other markers */
  listMarkerFeatures() {
    const unsent = listUnsentHazards().filter(({ data }) => !this.markers.incidents.some(({ marker }) => marker?.uid === data.uid));
    return [
      ...unsent.map(({ data: { name, position } }) => ({ position, style: INCIDENT_KINDS.hazard, label: `${name} · not sent`, isDoubtful: true })),
      ...[...this.markers.incidents].sort((a, b) => Number(isHazard(b)) - Number(isHazard(a))).map((incident) => ({
        incident, position: incident.position, style: INCIDENT_KINDS[isHazard(incident) ? "hazard" : "marker"], label: incident.name, isDoubtful: isExpired(incident),
      })),
    ];
  }

  /** @param {CanvasRenderingContext2D} context @param {MapFeature[]} features */
  drawFeatures(context, features) {
    drawFeatures(context, this.viewport, this.locateFeatures(features));
  }

  requestDraw() {
    if (this.#isDrawPending) return;
    this.#isDrawPending = true;
    requestAnimationFrame(() => {
      this.#isDrawPending = false;
      this.#draw();
    });
  }

  #draw() {
    const { viewport, layers } = this;
    [viewport.width, viewport.height] = [this.canvas.clientWidth, this.canvas.clientHeight]; // the viewport observes a new size only after this frame
    if (!viewport.width || !viewport.height) return;
    const context = beginDrawing(this.canvas);
    drawBackground(context, viewport);
    if (!atlas.origin) return;
    if (viewport.isFollowing) this.#fit();
    else if (this.#focusedBounds) viewport.fit(this.#focusedBounds, 0, this.footerPixels);
    this.#focusedBounds = null;
    this.drawBase(context);
    if (layers.tiles) this.tiles.draw(context, viewport, this.tileOpacity);
    if (layers.searched && this.searched?.has_ground) drawSearchedGround(context, viewport, this.searched, layers.tiles && this.tiles.status.hasTiles ? this.tileOpacity : 0);
    drawGrid(context, viewport);
    if (layers.sectors) drawAreas(context, viewport, this.listAreas().map((area) => ({ ...area, corners: this.locateOutline(area.outline), at: this.locateFeatures([area])[0]?.at })));
    this.drawLayers(context);
    if (this.spot) drawSelection(context, viewport, this.spot.at);
    if (this.#requestedBounds !== this.formatVisibleBounds()) this.#areaPollers.forEach((poller) => poller.wake());
    this.#requestedBounds = this.formatVisibleBounds();
  }

  /** The bounds only grow, so that the view does not shift with every report. Without any point, it shows the origin. */
  #fit() {
    const { bounds, hasOutliers } = growFitBounds(this.#bounds, this.listFitPoints(), this.listAnchorPoints());
    if (hasOutliers !== this.#hasOutliers) scheduleRender();
    [this.#bounds, this.#hasOutliers] = [bounds, hasOutliers];
    const isLegendBeside = this.legend.open && this.viewport.width > 3 * this.legend.offsetWidth;
    this.viewport.fit(this.#bounds ?? { left: -1000, right: 1000, bottom: -1000, top: 1000 }, isLegendBeside ? this.legend.offsetWidth : 0, this.footerPixels);
  }

  startFollowing() {
    this.viewport.isFollowing = true;
    this.#bounds = null;
    this.requestDraw();
  }

  #listTileNotes() {
    const { hasTiles, hasFailed, isLoading } = this.tiles.status;
    return this.layers.tiles && atlas.maps.length ? [hasFailed ? "Some map tiles could not be loaded." : !hasTiles && !isLoading && "The offline map has no tiles here."] : [];
  }

  #createSpotCard() {
    const position = this.getSpotPosition();
    const markSpot = () => position && openHazardDialog(position, "Placed on the map by hand.", "At the selected spot");
    return position && createNode("div.card", { id: "map-card", role: "region", "aria-label": "Selected spot" },
      createNode("div.list", {}, this.createSpotDetails()),
      createNode("div.row", {},
        createNode("button.hazard.grow", { disabled: !state.status.address, click: markSpot }, "Mark a hazard here"),
        createNode("button", { "aria-label": "Clear the selected spot", click: () => this.setSpot(null) }, "✕")));
  }

  #renderControls() {
    if (!this.canvas.offsetParent) return;
    const omittedCount = this.markers.match_count - this.markers.incidents.length;
    const notes = [...this.listNotes(), omittedCount && `Not shown: ${formatCount(omittedCount, "older marker")}, which may be hazards. Zoom in.`, ...atlas.faults, ...this.#listTileNotes(),
      this.viewport.isFollowing && this.#hasOutliers && `Not shown: positions over ${MAX_FIT_DISTANCE_METRES / 1000} km from the mission.`,
      this.sectors.match_count > MAX_SECTOR_COUNT && `Not shown: ${formatCount(this.sectors.match_count - MAX_SECTOR_COUNT, "older sector")}.`];
    const attribution = atlas.maps.length ? [...new Set(atlas.maps.flatMap((map) => map.attribution ?? []))].join(" · ") : atlas.origin && "No offline map is installed.";
    render(getElement("zoom"),
      createNode("button", { id: "zoom-in", "aria-label": "Zoom in", click: () => this.viewport.zoom(ZOOM_FACTOR) }, "+"),
      createNode("button", { id: "zoom-out", "aria-label": "Zoom out", click: () => this.viewport.zoom(1 / ZOOM_FACTOR) }, "−"),
      createNode("button", { id: "zoom-fit", click: () => this.startFollowing() }, "Fit"),
      this.createButtons());
    render(getElement("map-footer"),
      createNode("div", { id: "map-notes", role: "status" }, createHazardNotes(), notes.map((text) => (text ? createLabel({ style: "waiting", text: String(text) }) : null))),
      this.#createSpotCard() || this.createIdleControls(),
      createNode("p", { id: "map-attribution" }, attribution));
    this.#uncoverSpot();
  }

  /** Pans once for each spot that its own card would hide. */
  #uncoverSpot() {
    const card = document.getElementById("map-card")?.getBoundingClientRect();
    if (!card || !this.spot || this.spot === this.#uncoveredSpot) return;
    this.#uncoveredSpot = this.spot;
    const [{ left, top }, [x, y]] = [this.canvas.getBoundingClientRect(), this.viewport.toScreen(this.spot.at)];
    const highest = Math.max(HIT_RADIUS_PIXELS, card.top - getElement("map-notes").offsetHeight - top - 2 * HIT_RADIUS_PIXELS);
    if (y > highest && left + x > card.left && left + x < card.right) this.viewport.pan(0, highest - y);
  }
}
