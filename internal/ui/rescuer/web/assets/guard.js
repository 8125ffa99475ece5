// Keeps a tap from hitting a button that has just moved under the finger, as the second half of a double tap
// does when the first has removed an item from a list. It applies to buttons of the class "guarded".

const GUARD_MS = 700;
const MOVEMENT_TOLERANCE_PIXELS = 12;

/** @type {WeakMap<Element, {offset: number, timer: number}>} */
const placements = new WeakMap();

/** Ignores scrolling, which is the user's own doing. @param {Element | null} element @returns {number} */
const getPageOffset = (element) => (element instanceof HTMLElement ? element.offsetTop + element.offsetLeft + getPageOffset(element.offsetParent) : 0);

/** @param {Element} button */
function getScreenPosition(button) {
  const { x, y } = button.getBoundingClientRect();
  return { x, y };
}

/** Returns where each guarded button is on the screen. A rendering can scroll a list, for example by shortening it. */
export const locateGuardedButtons = () => new Map([...document.querySelectorAll(".guarded")].map((button) => [button, getScreenPosition(button)]));

/**
 * Disables each guarded button for GUARD_MS that has appeared or moved in its page since the last call, or on the screen since positions.
 * @param {Map<Element, Point>} [positions] those from just before a rendering, so that the user's own scrolling does not count
 */
export function guardMovedButtons(positions) {
  for (const [button, { x, y }] of locateGuardedButtons()) {
    const [previous, offset, before = { x, y }] = [placements.get(button), getPageOffset(button), positions?.get(button)];
    if (previous && Math.max(Math.abs(offset - previous.offset), Math.hypot(x - before.x, y - before.y)) < MOVEMENT_TOLERANCE_PIXELS) continue;
    clearTimeout(previous?.timer);
    button.setAttribute("aria-disabled", "true");
    placements.set(button, { offset, timer: setTimeout(() => button.removeAttribute("aria-disabled"), GUARD_MS) });
  }
}

addEventListener("click", (event) => {
  if (!(event.target instanceof Element && event.target.closest(".guarded[aria-disabled]"))) return;
  event.stopPropagation();
  event.preventDefault();
}, { capture: true });
