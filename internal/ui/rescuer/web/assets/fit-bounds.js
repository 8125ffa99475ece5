// The area that a map's fit shows. No stray position, such as a wrong GPS fix, can move the mission out of it.

export const MAX_FIT_DISTANCE_METRES = 100_000;

/** Returns the median by distance from the mission's origin, or the nearer of two. @param {Point[]} points @returns {Point | undefined} */
const findMedian = (points) => [...points].sort((a, b) => Math.hypot(a.x, a.y) - Math.hypot(b.x, b.y))[(points.length - 1) >> 1];

/** @param {(Point | null | undefined)[]} points */
const listKnownPoints = (points) => points.flatMap((at) => (at ? [at] : []));

/**
 * Extends previous by the points within MAX_FIT_DISTANCE_METRES of the median of anchorPoints, or of points if there are none.
 * @param {Bounds | null} previous @param {(Point | null | undefined)[]} points @param {(Point | null | undefined)[]} anchorPoints
 */
export function growFitBounds(previous, points, anchorPoints) {
  const known = listKnownPoints(points);
  const anchor = findMedian(listKnownPoints(anchorPoints)) ?? findMedian(known);
  if (!anchor) return { bounds: previous, hasOutliers: false };
  const isNear = (/** @type {Point} */ { x, y }) => Math.max(Math.abs(x - anchor.x), Math.abs(y - anchor.y)) <= MAX_FIT_DISTANCE_METRES;
  const corners = previous ? [{ x: previous.left, y: previous.bottom }, { x: previous.right, y: previous.top }] : [];
  const bounds = { left: anchor.x, right: anchor.x, bottom: anchor.y, top: anchor.y };
  for (const { x, y } of [...(corners.every(isNear) ? corners : []), ...known.filter(isNear)]) {
    Object.assign(bounds, { left: Math.min(bounds.left, x), right: Math.max(bounds.right, x), bottom: Math.min(bounds.bottom, y), top: Math.max(bounds.top, y) });
  }
  return { bounds, hasOutliers: !known.every(isNear) };
}
