// A job's image with its detections. The handheld renders the preview, because browsers cannot show
// a 16-bit TIFF and would show a 16-bit thermal PNG as uniform grey.

import { createNode } from "./dom.js";
import { joinParts } from "./format.js";
import { getDirection } from "./location.js";
import { createPeople } from "./people.js";
import { state } from "./state.js";
import { createPictureButton, getPictureURL } from "./viewer.js";

// Each frame with a detection is a picture of its own, up to this many.
const MAX_SHOWN_FRAMES = 3;
const MAX_HOT_SPOT_CROPS = 12;

/** @param {{id: string}} job */
const getPreviewURL = (job, frame = 0) => getPictureURL(`${state.basePath}/jobs/${job.id}/preview${frame ? `?frame=${frame}` : ""}`);

/** Returns the part viewBox of a frame, with boxes. @param {{id: string}} job @param {Scan} scan @param {Detection[]} boxes @param {number[]} viewBox */
function createAnnotatedImage(job, { width, height }, boxes, viewBox = [0, 0, width, height]) {
  const url = getPreviewURL(job, boxes[0]?.frame);
  const margin = width / 200; // keeps the stroke off a person who is a few pixels wide
  return url && createNode("svg", { viewBox: viewBox.join(" ") },
    createNode("image", { href: url, width, height, preserveAspectRatio: "none" }),
    ["outline", "stroke"].map((style) => boxes.map((box) => createNode(`rect.box.${style}`, {
      x: box.x_min - margin, y: box.y_min - margin, width: box.x_max - box.x_min + 2 * margin, height: box.y_max - box.y_min + 2 * margin,
    }))));
}

/** @param {{id: string}} job @param {Scan} scan @param {Detection} box */
function createCroppedImage(job, scan, box) {
  const side = Math.max(scan.width / 16, 2.5 * (box.x_max - box.x_min), 2.5 * (box.y_max - box.y_min));
  return createAnnotatedImage(job, scan, [box], [(box.x_min + box.x_max - side) / 2, (box.y_min + box.y_max - side) / 2, side, side]);
}

/** Shows each person of a video from the job of their best frame. @param {Scan} scan @param {string} [noun] */
export function createVideoPeople(scan, noun) {
  const boxes = scan.detections.map((box) => ({ ...box, frame: undefined }));
  return boxes.length > 0 && createPeople(boxes, (box) => createCroppedImage({ id: box.track?.job_id ?? "" }, scan, box), getDirection, noun);
}

/** @param {Job} job @param {Scan} scan */
export function createScanPictures(job, scan) {
  const frames = scan.detections.length ? [...new Set(scan.detections.map(({ frame = 0 }) => frame))].slice(0, MAX_SHOWN_FRAMES) : [0];
  const createCrop = (/** @type {Detection} */ box) => createCroppedImage(job, scan, box);
  return [
    frames.map((shownFrame) => {
      const image = createAnnotatedImage(job, scan, scan.detections.filter(({ frame = 0 }) => frame === shownFrame));
      const frameLabel = (scan.frame_count ?? 1) > 1 && `Frame ${shownFrame + 1} of ${scan.frame_count}`;
      return [frameLabel && createNode("p.muted", {}, frameLabel), image && createPictureButton("scan", image, joinParts(job.name ?? "Scanned image", frameLabel))];
    }),
    job.finding === "people" && createPeople(scan.detections.filter(({ repeat }) => !repeat), createCrop, getDirection),
    job.finding === "hot_spots" && createPeople(scan.detections.slice(0, MAX_HOT_SPOT_CROPS), createCrop, getDirection, "Hot spot"),
  ];
}

/** @param {Job} job @param {string} label */
export function createUnscannedPicture(job, label) {
  const url = getPreviewURL(job);
  return url && createNode("div.picture.unscanned", { "data-label": label }, createNode("img", { src: url, alt: "The submitted image" }));
}
