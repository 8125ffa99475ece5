// The map's pan and zoom, by mouse, touch and keyboard.

const FIT_MARGIN_PIXELS = 40;
const MIN_FIT_EXTENT_METRES = 1000;
const [MIN_SCALE, MAX_SCALE] = [0.001, 8];
const CLICK_TOLERANCE_PIXELS = matchMedia("(pointer: coarse)").matches ? 12 : 4;
const KEY_PAN_PIXELS = 80;

export class Viewport {
  center = { x: 0, y: 0 };
  scale = 0.05; // pixels per metre
  // The view fits the swarm until the user moves it.
  isFollowing = true;
  width = 0;
  height = 0;
  /** @type {Map<number, Pixel>} */
  #pointers = new Map();
  #draggedPixels = 0;

  /** @param {HTMLElement} canvas @param {{onChange: () => void, onClick: (pixel: Pixel) => void, onHover: (pixel: Pixel | null) => void}} handlers */
  constructor(canvas, { onChange, onClick, onHover }) {
    this.onChange = onChange;
    new ResizeObserver(() => {
      [this.width, this.height] = [canvas.clientWidth, canvas.clientHeight];
      onChange();
    }).observe(canvas);
    canvas.addEventListener("pointerdown", (event) => {
      canvas.setPointerCapture(event.pointerId);
      this.#pointers.set(event.pointerId, [event.offsetX, event.offsetY]);
      this.#draggedPixels = 0;
    });
    canvas.addEventListener("pointermove", (event) => {
      if (this.#pointers.has(event.pointerId)) this.#drag(event);
      else onHover([event.offsetX, event.offsetY]);
    });
    canvas.addEventListener("lostpointercapture", (event) => this.#pointers.delete(event.pointerId));
    canvas.addEventListener("pointerleave", () => onHover(null));
    canvas.addEventListener("click", (event) => {
      if (this.#draggedPixels <= CLICK_TOLERANCE_PIXELS) onClick([event.offsetX, event.offsetY]);
    });
    canvas.addEventListener("wheel", (event) => {
      event.preventDefault();
      this.zoom(Math.exp(-event.deltaY / 500), [event.offsetX, event.offsetY]);
    }, { passive: false });
    canvas.addEventListener("keydown", (event) => this.#handleKey(event));
  }

  /** @param {number} x */
  toScreenX(x) {
    return this.width / 2 + (x - this.center.x) * this.scale;
  }

  /** @param {number} y */
  toScreenY(y) {
    return this.height / 2 - (y - this.center.y) * this.scale;
  }

  /** @param {Point} point @returns {Pixel} */
  toScreen({ x, y }) {
    return [this.toScreenX(x), this.toScreenY(y)];
  }

  /** @param {Pixel} pixel */
  toWorld([x, y]) {
    return { x: this.center.x + (x - this.width / 2) / this.scale, y: this.center.y - (y - this.height / 2) / this.scale };
  }

  /** Returns the visible area as LEFT,BOTTOM,RIGHT,TOP, widened to multiples of stepMetres. @param {number} stepMetres */
  formatBounds(stepMetres) {
    const [low, high] = [this.toWorld([0, this.height]), this.toWorld([this.width, 0])];
    return [Math.floor(low.x / stepMetres), Math.floor(low.y / stepMetres), Math.ceil(high.x / stepMetres), Math.ceil(high.y / stepMetres)].map((count) => count * stepMetres).join();
  }

  /**
   * Shows the bounds to the right of the first insetPixels of the canvas, and above its last footerPixels.
   * @param {Bounds} bounds @param {number} insetPixels @param {number} footerPixels
   */
  fit({ left, right, bottom, top }, insetPixels, footerPixels) {
    const getScale = (/** @type {number} */ pixels, /** @type {number} */ metres) => (pixels - 2 * FIT_MARGIN_PIXELS) / Math.max(metres, MIN_FIT_EXTENT_METRES);
    this.scale = Math.max(MIN_SCALE, Math.min(getScale(this.width - insetPixels, right - left), getScale(this.height - footerPixels, top - bottom)));
    this.center = { x: (left + right - insetPixels / this.scale) / 2, y: (bottom + top - footerPixels / this.scale) / 2 };
  }

  /** @param {Point} center */
  moveTo(center, scale = this.scale) {
    Object.assign(this, { center, scale, isFollowing: false });
    this.onChange();
  }

  /** @param {number} xPixels @param {number} yPixels */
  pan(xPixels, yPixels) {
    this.moveTo(this.toWorld([this.width / 2 - xPixels, this.height / 2 - yPixels]));
  }

  /**
   * Keeps the position under the screen point anchor fixed.
   * @param {number} factor @param {Pixel} anchor
   */
  zoom(factor, anchor = [this.width / 2, this.height / 2]) {
    const fixed = this.toWorld(anchor);
    this.scale = Math.min(MAX_SCALE, Math.max(MIN_SCALE, this.scale * factor));
    this.pan(anchor[0] - this.toScreenX(fixed.x), anchor[1] - this.toScreenY(fixed.y));
  }

  /** @param {PointerEvent} event */
  #drag({ pointerId, offsetX, offsetY }) {
    const [x, y] = this.#pointers.get(pointerId) ?? [offsetX, offsetY];
    const other = [...this.#pointers].find(([id]) => id !== pointerId)?.[1];
    this.#pointers.set(pointerId, [offsetX, offsetY]);
    this.#draggedPixels += Math.hypot(offsetX - x, offsetY - y);
    if (other) {
      this.zoom(Math.hypot(offsetX - other[0], offsetY - other[1]) / Math.max(1, Math.hypot(x - other[0], y - other[1])), other);
    } else if (this.#draggedPixels > CLICK_TOLERANCE_PIXELS) {
      this.pan(offsetX - x, offsetY - y);
    }
  }

  /** @param {KeyboardEvent} event */
  #handleKey(event) {
    const direction = { ArrowLeft: [1, 0], ArrowRight: [-1, 0], ArrowUp: [0, 1], ArrowDown: [0, -1] }[event.key];
    const factor = { "+": 1.5, "=": 1.5, "-": 1 / 1.5 }[event.key];
    if (event.ctrlKey || event.metaKey || !(direction || factor)) return;
    event.preventDefault();
    if (direction) this.pan(direction[0] * KEY_PAN_PIXELS, direction[1] * KEY_PAN_PIXELS);
    if (factor) this.zoom(factor);
  }
}
