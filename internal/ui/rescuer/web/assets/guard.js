// Keeps a tap from hitting a button that has just moved under the finger, as the second half of a double tap
// does when the first has removed an item from a list. It applies to buttons of the class "guarded".

const GUARD_MS = 700;
const MOVEMENT_TOLERANCE_PIXELS = 12;

/** @type {WeakMap<Element, {offset: number, timer: number}>} */
const placements = new WeakMap();

/** Ignores scrolling, which is the user's own doing. @param {Element | null} element @returns {number} */
const getPageOffset = (element) => (element instanceof HTMLElement ? element.offsetTop + element.offsetLeft + getPageOffset(element.offsetParent) : 0);

/** Disables each guarded button that has appeared or moved since the last call, for GUARD_MS. */
export function guardMovedButtons() {
  for (const button of document.querySelectorAll(".guarded")) {
    const [previous, offset] = [placements.get(button), getPageOffset(button)];
    if (previous && Math.abs(offset - previous.offset) < MOVEMENT_TOLERANCE_PIXELS) continue;
    clearTimeout(previous?.timer);
    button.setAttribute("aria-disabled", "true");
    placements.set(button, { offset, timer: setTimeout(() => button.removeAttribute("aria-disabled"), GUARD_MS) });
  }
}

addEventListener("click", (event) => event.target instanceof Element && event.target.closest(".guarded[aria-disabled]") && event.stopPropagation(), { capture: true });
