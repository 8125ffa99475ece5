// A page's copy of one handheld's state, the polling that keeps it current, and the rendering that follows.

import { sleep } from "./api.js";
import { guardMovedButtons, locateGuardedButtons } from "./guard.js";

export const state = {
  basePath: "",
  /** @type {Status} has an empty address until the handheld first answers */
  status: { id: "", address: "", callsign: "", drones: [], inbox_cursor: 0, inbox_read_cursor: 0 },
  statusReceivedAt: 0,
  /** The name of the person at the console, or "". */
  operator: "",
  /** @type {Error & {status?: number} | null} why the handheld did not answer the latest status request */
  error: null,
  /** @type {Contact[]} */
  contacts: [],
  /** @type {Message[]} newest first */
  outbox: [],
  /** @type {PositionReport[]} */
  positions: [],
  positionsReceivedAt: 0,
  hasInboxGap: false,
};

// Rendering pauses for at most MAX_PRESS_MS while a button is pressed, because the browser fires no
// click on a button that moves away before its release.
const MAX_PRESS_MS = 1000;
// A hidden page gets no animation frames, and must still raise alarms.
const HIDDEN_RENDER_DELAY_MS = 200;
const ACTIVE_POLL_MS = 400;
const IDLE_POLL_MS = 2000;

/** @type {(() => void)[]} */
const renderers = [];
let isRenderScheduled = false;
let pressDeadline = 0;

addEventListener("pointerdown", ({ target }) => (pressDeadline = target instanceof Element && target.closest("button") ? performance.now() + MAX_PRESS_MS : 0));
for (const type of ["pointerup", "pointercancel"]) addEventListener(type, () => (pressDeadline = 0));

/** @param {() => void} renderView */
export function onChange(renderView) {
  renderers.push(renderView);
  scheduleRender();
}

function renderViews() {
  if (!isRenderScheduled) return;
  isRenderScheduled = false;
  if (performance.now() < pressDeadline) return scheduleRender();
  const buttonPositions = locateGuardedButtons();
  for (const renderView of renderers) {
    try {
      renderView();
    } catch (error) {
      reportError(error); // a fault in one view must not hide a mayday in another
    }
  }
  guardMovedButtons(buttonPositions);
}

export function scheduleRender() {
  if (isRenderScheduled) return;
  isRenderScheduled = true;
  requestAnimationFrame(renderViews);
  setTimeout(renderViews, HIDDEN_RENDER_DELAY_MS);
}

/**
 * Returns a function that calls compute only if one of the values of getInputs is another than at the last call.
 * @template T
 * @param {() => unknown[]} getInputs
 * @param {() => T} compute
 */
export function memoize(getInputs, compute) {
  /** @type {{inputs: unknown[], result: T} | undefined} */
  let latest;
  return () => {
    const inputs = getInputs();
    if (!latest || latest.inputs.some((input, index) => input !== inputs[index])) latest = { inputs, result: compute() };
    return latest.result;
  };
}

/** A Poller repeats a request and applies its result, unless a refresh made that result obsolete. */
export class Poller {
  #generation = 0;
  #endPause = () => {};
  #load;
  #apply;

  /**
   * @param {(generation: number) => Promise<any>} load its failures are ignored, because the status poller reports a lost connection
   * @param {(result: any) => boolean | void} apply returns true to repeat sooner
   */
  constructor(load, apply) {
    this.#load = load;
    this.#apply = apply;
  }

  /** Repeats the request as soon as the present one has finished. */
  wake() {
    this.#endPause();
  }

  /** Also discards the result of the present request. */
  refresh() {
    this.#generation++;
    this.wake();
    scheduleRender();
  }

  async start(idleDelayMS = IDLE_POLL_MS) {
    for (;;) {
      const generation = this.#generation;
      const refreshed = new Promise((resolve) => (this.#endPause = () => resolve(null)));
      const isActive = await this.#load(generation).then((result) => generation === this.#generation && this.#apply(result), () => false);
      scheduleRender();
      await Promise.race([refreshed, sleep(isActive ? ACTIVE_POLL_MS : idleDelayMS)]);
    }
  }
}
