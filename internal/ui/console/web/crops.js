// The crops of a finding, and which of them the operator has had on the screen.

import { getCropPath, getProbability, listSightings } from "/assets/people.js";
import { onChange } from "/assets/state.js";

/** @type {Set<string>} */
const shownPaths = new Set();

/** Whether the center of element is on the screen, with nothing over it. @param {Element} element */
export function isUncovered(element) {
  const { x, y, width, height } = element.getBoundingClientRect();
  return element.contains(document.elementFromPoint(x + width / 2, y + height / 2));
}

function recordShownCrops() {
  for (const image of document.hidden ? [] : document.images) {
    const path = image.dataset.loadedPath;
    if (path && !shownPaths.has(path) && image.naturalWidth > 0 && image.complete && isUncovered(image)) shownPaths.add(path);
  }
}

/**
 * Returns the crop path of every detection, most probable first, and "" for each that has no crop. No detection
 * stands for another, since a person beside a warm object can match its position.
 * @param {Incident} incident
 */
export function listCropPaths(incident) {
  const crops = listSightings(incident).flatMap((sighting) => [
    ...sighting.people.map((person, index) => ({ path: getCropPath(sighting, index), probability: getProbability(person) })),
    ...(sighting.detection_count > sighting.people.length ? [{ path: "", probability: 0 }] : []),
  ]);
  return crops.sort((a, b) => b.probability - a.probability).map(({ path }) => path);
}

/** Returns the number of crops that have not been on the screen in decoded form. @param {Incident} incident */
export function countUnseenCrops(incident) {
  recordShownCrops();
  return listCropPaths(incident).filter((path) => path && !shownPaths.has(path)).length;
}

onChange(() => queueMicrotask(recordShownCrops)); // after every view has rendered
for (const type of ["load", "scroll"]) document.addEventListener(type, recordShownCrops, { capture: true, passive: true });
