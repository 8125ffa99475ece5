// Draws the layers of the map. Each function takes a context, the viewport and the latest view.

import { formatName } from "/assets/format.js";
import { drawLabel, drawUncertainty, isVisible, strokeWithEdge, traceCircle } from "/assets/map-draw.js";
import { BACKGROUND_COLOR, INCIDENT_KINDS } from "/assets/map-style.js";
import { isLikely } from "./format.js";
import { ADVICE_COLOR, COVERAGE_CLASSES, DRONE_STATES, FINDING_COLORS, LINK_CLASSES, PHONE_STATES } from "./style.js";

/** @typedef {CanvasRenderingContext2D} Context */
/** @typedef {import("/assets/viewport.js").Viewport} Viewport */

// The second color shows through translucent tiles.
const [COVERAGE_COLOR, TILED_COVERAGE_COLOR] = ["#111c28", "#0f2238"];
// Drones and maydays are labelled when at most this many are visible.
const MAX_LABELLED_COUNT = 40;
const [LABEL_OFFSET_PIXELS, LABEL_HEIGHT_PIXELS] = [14, 13];

/** @param {Context} context @param {Viewport} viewport @param {MapView} view @param {boolean} hasTiles */
export function drawCoverage(context, viewport, view, hasTiles) {
  const radius = view.reach_m * viewport.scale;
  context.fillStyle = hasTiles ? TILED_COVERAGE_COLOR : COVERAGE_COLOR;
  for (const { at, state } of view.drones) {
    if (at && DRONE_STATES[state].isFresh && isVisible(viewport, viewport.toScreen(at), radius)) {
      traceCircle(context, viewport.toScreen(at), radius);
      context.fill();
    }
  }
}

/** @param {Context} context @param {Viewport} viewport @param {MapView} view */
export function drawLinks(context, viewport, view) {
  Object.assign(context, view.drones.length <= MAX_LABELLED_COUNT ? { lineWidth: 1.5 } : { lineWidth: 1 / devicePixelRatio, globalAlpha: Math.min(1, 0.65 * devicePixelRatio) });
  let limitSeconds = Infinity;
  for (const linkClass of [...LINK_CLASSES].reverse()) {
    context.strokeStyle = linkClass.color;
    for (const [first, second, lifetime] of view.links) {
      const [from, to] = [view.drones[first].at, view.drones[second].at];
      if (from && to && lifetime >= linkClass.minimumSeconds && lifetime < limitSeconds) {
        context.beginPath();
        context.moveTo(...viewport.toScreen(from));
        context.lineTo(...viewport.toScreen(to));
        context.stroke();
      }
    }
    limitSeconds = linkClass.minimumSeconds;
  }
  context.globalAlpha = 1;
}

/** @param {Context} context @param {Viewport} viewport @param {MapView} view */
export function drawHandhelds(context, viewport, view) {
  const baseSize = view.handhelds.length < 300 ? 4 : Math.min(6, Math.round(1 + viewport.scale * 16));
  COVERAGE_CLASSES.forEach(({ color, isInContact }, selected) => {
    const size = isInContact ? baseSize : baseSize + 1;
    context.fillStyle = color;
    for (const [, x, y, , coverage] of view.handhelds) {
      if (coverage !== selected) continue;
      /** @type {Pixel} */
      const screen = [Math.round(viewport.toScreenX(x) - size / 2), Math.round(viewport.toScreenY(y) - size / 2)];
      if (isVisible(viewport, screen)) context.fillRect(screen[0], screen[1], size, size);
    }
  });
}

/** @param {Context} context @param {Viewport} viewport @param {{at: Point, isConnected: boolean}[]} phones */
export function drawPhones(context, viewport, phones) {
  for (const { at, isConnected } of phones.filter((phone) => isVisible(viewport, viewport.toScreen(phone.at)))) {
    Object.assign(context, { strokeStyle: PHONE_STATES[isConnected ? "connected" : "silent"].color, lineWidth: 1.5 });
    traceCircle(context, viewport.toScreen(at), 3.5);
    context.stroke();
  }
}

/**
 * Draws an arrow along each drone's course, or a square for a fixed one. A drone that no longer reports is hollow.
 * @param {Context} context @param {Viewport} viewport @param {MapView} view
 */
export function drawDrones(context, viewport, view) {
  const visible = view.drones.filter(({ at }) => at && isVisible(viewport, viewport.toScreen(at)));
  const size = Math.max(3.5, Math.min(8, viewport.scale * 130));
  for (const { id, at, velocity, state, is_fixed: isFixed } of visible) {
    if (!at) continue;
    const [x, y] = viewport.toScreen(at);
    const { color, isFresh } = DRONE_STATES[state];
    const course = Math.atan2(velocity.x, velocity.y);
    context.beginPath();
    for (const [angle, length] of isFixed ? [1, 3, 5, 7].map((eighth) => [eighth * Math.PI / 4, 1]) : [[0, 1], [2.45, 1], [Math.PI, 0.35], [-2.45, 1]]) {
      context.lineTo(x + size * length * Math.sin(course + angle), y - size * length * Math.cos(course + angle));
    }
    context.closePath();
    Object.assign(context, { fillStyle: color, strokeStyle: color, lineWidth: 1.25 });
    if (isFresh) context.fill();
    else context.stroke();
    if (visible.length <= MAX_LABELLED_COUNT) drawLabel(context, id, x, y + size + 9, color);
  }
}

/** @param {Context} context @param {Viewport} viewport @param {MapView} view */
export function drawFindings(context, viewport, view) {
  for (const { kind, at, radius_m, handheld_count } of view.findings) {
    if (kind === "partition" || !at) continue; // a partition's drones and handhelds have their own color
    const screen = viewport.toScreen(at);
    const radius = radius_m * viewport.scale + 13;
    const color = FINDING_COLORS[kind];
    traceCircle(context, screen, radius);
    Object.assign(context, { fillStyle: `${color}22`, strokeStyle: color, lineWidth: 1.5 });
    context.fill();
    context.stroke();
    const label = { gap: `${handheld_count} out of contact`, overload: "overloaded" }[kind] ?? kind;
    drawLabel(context, label, screen[0], screen[1] - radius - 8, color);
  }
  view.advice.forEach(({ at }, index) => {
    if (!at) return;
    const [x, y] = viewport.toScreen(at);
    Object.assign(context, { strokeStyle: ADVICE_COLOR, lineWidth: 1.5 });
    context.setLineDash([4, 3]);
    traceCircle(context, [x, y], 17);
    context.stroke();
    context.setLineDash([]);
    drawLabel(context, `add drone ${index + 1}`, x, y + 27, ADVICE_COLOR);
  });
  if (view.command_post) {
    const [x, y] = viewport.toScreen(view.command_post);
    Object.assign(context, { fillStyle: "#ffffff", textAlign: "center", textBaseline: "middle" });
    context.fillRect(x - 11, y - 8, 22, 16);
    context.fillStyle = BACKGROUND_COLOR;
    context.fillText("CP", x, y + 1);
  }
}

/**
 * Draws the most probable last. A cluster of several incidents shows their number.
 * @param {Context} context @param {Viewport} viewport @param {Cluster[]} clusters
 */
export function drawClusters(context, viewport, clusters) {
  Object.assign(context, { textAlign: "center", textBaseline: "middle" });
  for (const cluster of clusters.filter(({ at }) => isVisible(viewport, viewport.toScreen(at))).reverse()) {
    const { color, symbol } = INCIDENT_KINDS[cluster.kind === "survivor" && !isLikely(cluster) ? "unlikely" : cluster.kind];
    const [x, y] = viewport.toScreen(cluster.at);
    const label = cluster.count === 1 ? symbol : cluster.count < 1000 ? String(cluster.count) : `${Math.floor(cluster.count / 1000)}k`;
    traceCircle(context, [x, y], 5 + 2.2 * label.length);
    strokeWithEdge(context, color, 1);
    context.fillStyle = color;
    context.fill();
    context.fillStyle = BACKGROUND_COLOR;
    context.fillText(label, x, y + 1);
  }
}

/**
 * Draws maydays last, so that nothing covers them.
 * @param {Context} context @param {Viewport} viewport @param {Incident[]} incidents
 */
export function drawIncidents(context, viewport, incidents) {
  /** @type {{name: string, x: number, y: number}[]} */
  const labels = [];
  for (const selected of ["message", "mayday"]) {
    const { color, symbol } = INCIDENT_KINDS[selected];
    const isMayday = selected === "mayday";
    const isLabelled = isMayday && incidents.filter(({ at }) => at && isVisible(viewport, viewport.toScreen(at))).length <= MAX_LABELLED_COUNT;
    for (const { kind, at, callsign, handheld, position } of incidents) {
      if (kind !== selected || !at || !isVisible(viewport, viewport.toScreen(at))) continue;
      drawUncertainty(context, viewport, at, position?.uncertainty_m, color);
      const [x, y] = viewport.toScreen(at);
      traceCircle(context, [x, y], isMayday ? 10 : 7);
      Object.assign(context, { fillStyle: color, textAlign: "center", textBaseline: "middle" });
      context.fill();
      context.fillStyle = isMayday ? "#ffffff" : BACKGROUND_COLOR;
      context.fillText(symbol, x, y + 1);
      if (isLabelled) labels.push({ name: formatName({ callsign, handheld }), x, y });
    }
  }
  drawMaydayLabels(context, viewport, labels);
}

/**
 * A label that would overlap an earlier one is counted in that one instead.
 * @param {Context} context @param {Viewport} viewport @param {{name: string, x: number, y: number}[]} labels
 */
function drawMaydayLabels(context, viewport, labels) {
  /** @type {{name: string, x: number, y: number, left: number, right: number, isLeftAligned: boolean, coveredCount: number}[]} */
  const placed = [];
  for (const { name, x: symbolX, y } of labels) {
    const [isLeftAligned, { width }] = [symbolX < viewport.width / 2, context.measureText(`MAYDAY ${name} and 99 more`)];
    const x = symbolX + (isLeftAligned ? LABEL_OFFSET_PIXELS : -LABEL_OFFSET_PIXELS);
    const [left, right] = isLeftAligned ? [symbolX, x + width] : [x - width, symbolX];
    const covering = placed.find((other) => other.left <= right && left <= other.right && Math.abs(other.y - y) < LABEL_HEIGHT_PIXELS);
    if (covering) covering.coveredCount++;
    else placed.push({ name, x, y, left, right, isLeftAligned, coveredCount: 0 });
  }
  for (const { name, x, y, isLeftAligned, coveredCount } of placed) {
    drawLabel(context, `MAYDAY ${name}${coveredCount ? ` and ${coveredCount} more` : ""}`, x, y, "#ffd7d9", isLeftAligned ? "left" : "right");
  }
}
