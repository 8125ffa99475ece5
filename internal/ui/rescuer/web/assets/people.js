// The people of a scan or a survivor report, as both pages show them.

import { formatQuery } from "./api.js";
import { createNode } from "./dom.js";
import { formatOffset, formatProbabilityPercent, formatPosition, formatPositionOwner, isPosition, joinParts } from "./format.js";
import { state } from "./state.js";
import { createLazyImage, createPictureButton, getAttachmentPath } from "./viewer.js";
import { createCoordinates } from "./widgets.js";

/** @param {Person} person */
export const getProbability = ({ probability, confidence }) => probability ?? confidence;

/**
 * Returns each person's crop, probability, frame and ground position.
 * @template {Person} T
 * @param {T[]} people
 * @param {(person: T, index: number) => VirtualNode | "" | undefined} createCrop
 * @param {(position: Position | undefined) => string} getDirection
 */
export function createPeople(people, createCrop, getDirection = () => "", noun = "Person") {
  const hasFrames = people.some(({ frame }) => frame);
  const hasPositions = people.some(({ position, camera }) => isPosition(position ?? camera));
  return createNode(`div.people.${hasPositions ? "located" : ""}`, {}, people.map((person, index) => {
    const crop = createCrop(person, index);
    const details = joinParts(formatProbabilityPercent(getProbability(person)), hasFrames && `frame ${(person.frame ?? 0) + 1}`, person.track && `at ${formatOffset(person.track.best_s)}`);
    return createNode("figure", {},
      crop && createPictureButton("crop", crop, joinParts(`${noun} ${index + 1} of ${people.length}`, details, person.position && formatPosition(person.position))),
      createNode("figcaption", {},
        createNode("strong", {}, joinParts(details, getDirection(person.position))),
        !person.position && person.camera ? createLocation(person.camera, "image", getDirection(person.camera)) : hasPositions && createCoordinates(person.position)));
  }));
}

/**
 * Returns a position with whose it is. Only a direction that leads to the subject is bold.
 * @param {Position | undefined} position
 * @param {string | undefined} source
 * @param {string} direction
 */
export function createLocation(position, source, direction = "", age = "") {
  const isSubject = !source || source === "ground";
  const description = isPosition(position) && joinParts(formatPositionOwner(source), age, direction);
  return [description && createNode(isSubject ? "p.direction" : "p.muted", {}, description), createCoordinates(position)];
}

/** Returns where the sender of a mayday has moved to, ahead of the mayday's own position. @param {Position | undefined} position */
export function createSenderLocation(position, direction = "") {
  return position && [createNode("p.direction", {}, joinParts("Sender's present position", direction)), createCoordinates(position), createNode("p.muted", {}, "Position in the mayday:")];
}

/** Returns the sightings that are not withdrawn, the one with the most probable person first. @param {Incident} incident */
export function listSightings({ sightings = [] }) {
  const getMaximum = (/** @type {Sighting} */ { people }) => Math.max(...people.map(getProbability));
  return sightings.filter(({ withdrawn_at }) => !withdrawn_at).sort((a, b) => getMaximum(b) - getMaximum(a) || b.people.length - a.people.length);
}

/**
 * Returns the path of a person's crop, or "" if there is none. The first person has the thumbnail, which a command
 * post fetches before any crop.
 * @param {Sighting} sighting
 * @param {number} index
 */
export function getCropPath({ people, thumbnail_attachment: thumbnail, crops_attachment: crops, crop_count: cropCount = 0 }, index) {
  if (people[index].picture) return `${state.basePath}/incidents/picture?${formatQuery({ id: people[index].picture })}`;
  if (thumbnail && index === 0) return getAttachmentPath(thumbnail);
  return crops && index < cropCount ? getAttachmentPath(crops, index) : "";
}

/**
 * @param {Sighting} sighting
 * @param {{isPreview?: boolean, getDirection?: (position: Position | undefined) => string}} options a preview has only the first crop
 */
export function createSightingPeople(sighting, { isPreview = false, getDirection } = {}) {
  const people = isPreview ? [{ ...sighting.people[0], position: undefined }] : sighting.people;
  return createPeople(people, (_, index) => getCropPath(sighting, index) && createLazyImage(getCropPath(sighting, index), "Possible survivor"), getDirection);
}
