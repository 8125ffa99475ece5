// The layers that the maps of both pages draw. Each function takes a context and the viewport.

import { createLayer, getRoundStep } from "./canvas.js";
import { BACKGROUND_COLOR } from "./map-style.js";

/** @typedef {CanvasRenderingContext2D} Context */
/** @typedef {import("./viewport.js").Viewport} Viewport */

const GRID_COLOR = "#ffffff14";
const HATCH_PERIOD_PIXELS = 9;
// The image of the searched ground is translucent, and this many copies make its stripes almost opaque.
const HATCH_COPY_COUNT = 6;
const SYMBOL_RADIUS_PIXELS = 9;
const LABEL_HEIGHT_PIXELS = 15;
const MAX_LABEL_LENGTH = 40;
const hatchLayer = createLayer();

/** @param {Context} context @param {Pixel} center @param {number} radius */
export function traceCircle(context, [x, y], radius) {
  context.beginPath();
  context.arc(x, y, radius, 0, 2 * Math.PI);
}

/** @param {Viewport} viewport @param {Pixel} pixel */
export function isVisible(viewport, [x, y], margin = 20) {
  return x > -margin && y > -margin && x < viewport.width + margin && y < viewport.height + margin;
}

/** @param {Context} context @param {string} text @param {number} x @param {number} y @param {string} color */
export function drawLabel(context, text, x, y, color, align = "center") {
  Object.assign(context, { textAlign: align, textBaseline: "middle", lineWidth: 3, lineJoin: "round", strokeStyle: BACKGROUND_COLOR, fillStyle: color });
  context.strokeText(text, x, y);
  context.fillText(text, x, y);
}

/** Strokes the present path with a dark edge, so that it shows on any tile. @param {Context} context @param {string} color @param {number} width */
export function strokeWithEdge(context, color, width) {
  for (const style of [{ strokeStyle: BACKGROUND_COLOR, lineWidth: width + 2 }, { strokeStyle: color, lineWidth: width }]) Object.assign(context, style).stroke();
}

/** @param {Context} context @param {Viewport} viewport */
export function drawBackground(context, viewport) {
  context.fillStyle = BACKGROUND_COLOR;
  context.fillRect(0, 0, viewport.width, viewport.height);
}

/** Draws grid lines and a scale bar of one grid step. @param {Context} context @param {Viewport} viewport */
export function drawGrid(context, viewport) {
  const stepMetres = getRoundStep(50 / viewport.scale);
  const step = stepMetres * viewport.scale;
  context.fillStyle = GRID_COLOR;
  for (let x = viewport.toScreenX(0) % step; x < viewport.width; x += step) context.fillRect(Math.round(x), 0, 1, viewport.height);
  for (let y = viewport.toScreenY(0) % step; y < viewport.height; y += step) context.fillRect(0, Math.round(y), viewport.width, 1);
  context.beginPath();
  context.moveTo(viewport.width - 10 - step, viewport.height - 9);
  context.lineTo(viewport.width - 10, viewport.height - 9);
  strokeWithEdge(context, "#ffffff", 2);
  const length = stepMetres < 1000 ? `${stepMetres} m` : `${stepMetres / 1000} km`;
  drawLabel(context, `${length} · north is up`, viewport.width - 10, viewport.height - 20, "#ffffff", "right");
}

/**
 * Over tiles, the ground is also hatched, because a plain green could be a forest.
 * @param {Context} context @param {Viewport} viewport @param {SearchedGround} searched @param {number} hatchOpacity zero without tiles
 */
export function drawSearchedGround(context, viewport, { image, bounds: { left, right, bottom, top } }, hatchOpacity) {
  const drawImage = (/** @type {Context} */ target) => {
    target.imageSmoothingEnabled = (right - left) * viewport.scale < image.width; // a reduction must not skip a narrow gap
    target.drawImage(image, viewport.toScreenX(left), viewport.toScreenY(top), (right - left) * viewport.scale, (top - bottom) * viewport.scale);
  };
  drawImage(context);
  if (!hatchOpacity) return;
  const layer = hatchLayer.begin(context);
  for (let count = 0; count < HATCH_COPY_COUNT; count++) drawImage(layer);
  const fillStripes = (/** @type {GlobalCompositeOperation} */ operation, /** @type {number} */ start, /** @type {number} */ height) => {
    Object.assign(layer, { globalCompositeOperation: operation, fillStyle: BACKGROUND_COLOR });
    for (let y = start; y < viewport.height; y += HATCH_PERIOD_PIXELS) layer.fillRect(0, y, viewport.width, height);
  };
  fillStripes("source-atop", 3, 1);
  fillStripes("destination-out", 4, HATCH_PERIOD_PIXELS - 4);
  hatchLayer.end(context, hatchOpacity);
}

/** Draws the circle within which a position is expected. @param {Context} context @param {Viewport} viewport @param {Point} at @param {number | undefined} metres @param {string} color */
export function drawUncertainty(context, viewport, at, metres, color) {
  const radius = (metres ?? 0) * viewport.scale;
  if (radius <= SYMBOL_RADIUS_PIXELS || !isVisible(viewport, viewport.toScreen(at), radius)) return;
  traceCircle(context, viewport.toScreen(at), radius);
  context.fillStyle = `${color}1c`;
  context.fill();
  strokeWithEdge(context, color, 1);
}

/** @param {Context} context @param {Pixel} center @param {MapFeature} feature */
function drawSymbol(context, [x, y], { style: { color, symbol, glyph = symbol, cornerCount }, isDoubtful }) {
  traceCircle(context, [x, y], SYMBOL_RADIUS_PIXELS);
  if (cornerCount) {
    const radius = SYMBOL_RADIUS_PIXELS / Math.sqrt(Math.cos(Math.PI / cornerCount));
    context.beginPath();
    for (let index = 0; index < cornerCount; index++) context.lineTo(x + radius * Math.sin((2 * Math.PI * index) / cornerCount), y - radius * Math.cos((2 * Math.PI * index) / cornerCount));
    context.closePath();
  }
  strokeWithEdge(context, color, 2);
  context.fillStyle = isDoubtful ? BACKGROUND_COLOR : color;
  context.fill();
  Object.assign(context, { textAlign: "center", textBaseline: "middle", fillStyle: isDoubtful ? color : BACKGROUND_COLOR });
  context.fillText(glyph, x, y + 1);
}

/**
 * Draws the first of features on top. A label that would cover another one or an earlier symbol is left out.
 * @param {Context} context @param {Viewport} viewport @param {(MapFeature & {at: Point})[]} features
 */
export function drawFeatures(context, viewport, features) {
  context.save();
  context.font = "600 12px system-ui, sans-serif";
  for (const { at, position, style } of features) drawUncertainty(context, viewport, at, position?.uncertainty_m, style.color);
  const visible = features.map((feature) => ({ feature, pixel: viewport.toScreen(feature.at) })).filter(({ pixel }) => isVisible(viewport, pixel));
  for (const { feature, pixel } of [...visible].reverse()) drawSymbol(context, pixel, feature);
  /** @type {{x: number, y: number, width: number}[]} */
  const occupied = [];
  for (const { feature: { label = "" }, pixel: [symbolX, symbolY] } of visible) {
    const text = label.length > MAX_LABEL_LENGTH ? `${label.slice(0, MAX_LABEL_LENGTH)}…` : label;
    const { width } = context.measureText(text);
    const x = Math.max(width / 2 + 2, Math.min(symbolX, viewport.width - width / 2 - 2));
    const y = [symbolY + 20, symbolY - 21].find((candidate) => !occupied.some((other) => Math.abs(other.x - x) < (other.width + width) / 2 && Math.abs(other.y - candidate) < LABEL_HEIGHT_PIXELS));
    occupied.push({ x: symbolX, y: symbolY, width: 2 * SYMBOL_RADIUS_PIXELS });
    if (!text || y === undefined) continue;
    occupied.push({ x, y, width: width + 6 });
    context.fillStyle = `${BACKGROUND_COLOR}c8`;
    context.fillRect(x - width / 2 - 3, y - LABEL_HEIGHT_PIXELS / 2 - 1, width + 6, LABEL_HEIGHT_PIXELS + 1);
    Object.assign(context, { textAlign: "center", textBaseline: "middle", fillStyle: "#ffffff" }).fillText(text, x, y);
  }
  context.restore();
}

/**
 * Draws the last of areas on top. One that is narrower than its label gets only the label's first part, or none.
 * @param {Context} context @param {Viewport} viewport @param {(MapArea & {corners: Point[], at?: Point})[]} areas
 */
export function drawAreas(context, viewport, areas) {
  context.save();
  Object.assign(context, { font: "600 12px system-ui, sans-serif", lineJoin: "round" });
  for (const { corners, color, isSelected } of areas) {
    context.beginPath();
    for (const corner of corners) context.lineTo(...viewport.toScreen(corner));
    context.closePath();
    strokeWithEdge(context, color, isSelected ? 3.5 : 1.5);
  }
  for (const { corners, color, at, label = "" } of areas) {
    const columns = corners.map(({ x }) => x * viewport.scale);
    const lines = label.split("\n").filter((line) => line && context.measureText(line).width < Math.max(...columns) - Math.min(...columns));
    if (at && label.startsWith(lines[0]) && isVisible(viewport, viewport.toScreen(at), viewport.width)) {
      lines.forEach((line, index) => drawLabel(context, line, viewport.toScreenX(at.x), viewport.toScreenY(at.y) + (index - (lines.length - 1) / 2) * LABEL_HEIGHT_PIXELS, color));
    }
  }
  context.restore();
}

/** @param {Context} context @param {Viewport} viewport @param {Point} at */
export function drawSelection(context, viewport, at) {
  traceCircle(context, viewport.toScreen(at), 14);
  strokeWithEdge(context, "#ffffff", 1.5);
}
