// What the map and the charts need to draw on a canvas.

/**
 * Returns the smallest of 1, 2 and 5 times a power of ten that is at least minimum.
 * @param {number} minimum
 */
export function getRoundStep(minimum) {
  const magnitude = 10 ** Math.floor(Math.log10(minimum));
  return ([1, 2, 5].find((factor) => factor * magnitude >= minimum) ?? 10) * magnitude;
}

/**
 * Sizes and clears canvas for the display, and returns its context in CSS pixels.
 * @param {HTMLCanvasElement} canvas
 */
export function beginDrawing(canvas) {
  const [width, height] = [canvas.clientWidth, canvas.clientHeight].map((length) => Math.round(length * devicePixelRatio));
  Object.assign(canvas, { width, height }); // also resets the context
  const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
  context.scale(devicePixelRatio, devicePixelRatio);
  context.font = "11px system-ui, sans-serif";
  return context;
}

/** Returns a canvas outside the page, whose content is composed first and then drawn as one image. */
export function createLayer() {
  const canvas = document.createElement("canvas");
  return {
    /** Clears the layer, and returns its context in the coordinates of target. @param {CanvasRenderingContext2D} target */
    begin(target) {
      Object.assign(canvas, { width: target.canvas.width, height: target.canvas.height });
      const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
      context.setTransform(target.getTransform());
      return context;
    },
    /** @param {CanvasRenderingContext2D} target */
    end(target, opacity = 1) {
      target.save();
      target.resetTransform();
      target.globalAlpha = opacity;
      target.drawImage(canvas, 0, 0);
      target.restore();
    },
  };
}
