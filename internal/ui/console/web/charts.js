// Time series of jobs, the share on time, latency, refusals and backlog.

import { beginDrawing, getRoundStep } from "/assets/canvas.js";
import { createNode, getElement, render } from "/assets/dom.js";
import { onChange } from "/assets/state.js";
import { formatNumber } from "./format.js";
import { MUTED_COLOR } from "./style.js";
import { getViewAgeSeconds, isCurrent, swarm } from "./swarm.js";

const MIN_SPAN_MS = 60_000;
const MAX_SPAN_MS = 600_000;
// A longer time between samples, in report intervals, is drawn as a gap.
const MAX_SAMPLE_GAP = 3;
const AXIS_WIDTH = 36;

/** @typedef {[field: string, label: string, color: string][]} Series */
/** @type {{title: string, series: Series}[]} */
const CHARTS = [
  { title: "Jobs per second", series: [["succeeded_per_s", "succeeded", "#4ade80"], ["failed_per_s", "failed", "#ff5c66"]] },
  { title: "Scans on time, %", series: [["on_time_percent", "of all outcomes", "#4ade80"]] },
  { title: "Latency of successes, ms", series: [["p50_ms", "p50", "#7fb7ff"], ["p99_ms", "p99", "#ffb547"]] },
  { title: "Refusals per second", series: [["refused_per_s", "all", "#ff5c66"], ["overloaded_per_s", "overload", "#ffb547"]] },
  { title: "Backlog on drones", series: [["held_message_count", "messages", "#b48cff"], ["held_job_count", "jobs", "#5fd0c0"]] },
];

function renderCharts() {
  if (!getElement("charts").offsetParent) return;
  const { samples: allSamples = [], interval_s = 0 } = swarm.view ?? {};
  const endMS = (allSamples.at(-1)?.time_ms ?? 0) + 1000 * getViewAgeSeconds();
  const samples = allSamples.filter(({ time_ms }) => endMS - time_ms <= MAX_SPAN_MS);
  const latest = isCurrent() ? samples.at(-1) : undefined;
  render(getElement("charts"), CHARTS.map(({ title, series }) => createNode("figure", {},
    createNode("figcaption", {}, title),
    createNode("p", {}, series.map(([field, label, color]) => {
      const value = latest?.[field];
      return createNode("span", { style: { color } }, `${label} ${value == null ? "–" : formatNumber(value)}`);
    })),
    createNode("canvas", { role: "img", "aria-label": title }))));
  getElement("charts").querySelectorAll("canvas").forEach((canvas, index) => drawChart(canvas, CHARTS[index].series, samples, endMS, MAX_SAMPLE_GAP * interval_s * 1000));
}

onChange(renderCharts);

/** @param {HTMLCanvasElement} canvas @param {Series} series @param {Sample[]} samples @param {number} endMS @param {number} maxGapMS */
function drawChart(canvas, series, samples, endMS, maxGapMS) {
  const context = beginDrawing(canvas);
  const [right, top, bottom] = [canvas.clientWidth - 2, 9, canvas.clientHeight - 16];
  const spanMS = Math.max(1, Math.ceil((endMS - (samples[0]?.time_ms ?? endMS)) / MIN_SPAN_MS)) * MIN_SPAN_MS;
  const step = getRoundStep(Math.max(2, ...samples.flatMap((sample) => series.map(([field]) => sample[field] ?? 0))) / 2);
  const toY = (/** @type {number} */ value) => bottom - ((bottom - top) * value) / (2 * step);

  Object.assign(context, { textAlign: "right", textBaseline: "middle" });
  for (const value of [0, step, 2 * step]) {
    context.fillStyle = "#ffffff18";
    context.fillRect(AXIS_WIDTH, Math.round(toY(value)), right - AXIS_WIDTH, 1);
    context.fillStyle = MUTED_COLOR;
    context.fillText(value.toLocaleString("en", { notation: "compact" }), AXIS_WIDTH - 6, toY(value));
  }
  context.fillText("now", right, bottom + 10);
  context.textAlign = "left";
  context.fillText(`−${spanMS / 60_000} min`, AXIS_WIDTH, bottom + 10);

  Object.assign(context, { lineWidth: 1.5, lineJoin: "round", lineCap: "round" });
  for (const [field, , color] of [...series].reverse()) {
    context.beginPath();
    let previousMS = -Infinity;
    for (const sample of samples.filter((candidate) => candidate[field] != null)) {
      /** @type {Pixel} */
      const position = [right - ((right - AXIS_WIDTH) * (endMS - sample.time_ms)) / spanMS, toY(sample[field] ?? 0)];
      if (sample.time_ms - previousMS > maxGapMS) context.moveTo(position[0] - 1, position[1]);
      context.lineTo(...position);
      previousMS = sample.time_ms;
    }
    context.strokeStyle = color;
    context.stroke();
  }
}
