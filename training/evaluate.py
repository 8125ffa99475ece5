"""Measures the accuracy of `swarmnet scan` on labelled images, and on the test sets derived from them."""

import argparse
import fnmatch
import json
import random
import subprocess
import tempfile
from collections.abc import Iterable, Iterator
from pathlib import Path

import numpy as np
import torch
from PIL import Image

from dataset import load_labels
from derived_sets import GENERATED_SETS, TRANSFORMATIONS, Labels, Sample, load_pixels

# Average precision follows PASCAL VOC. The boxes of generated sets are approximate, and need only identify the person.
PRECISE_IOU, APPROXIMATE_IOU = 0.5, 0.3
ALARM_PROBABILITY = 0.8  # executor.AlarmProbability
PROBABILITY_BIN_STARTS = (0, 0.6, 0.8, 0.9, 0.97)
DETECTION_RECORD = np.dtype([("confidence", float), ("probability", float), ("is_true", bool), ("image_index", int), ("is_image_empty", bool)])


def save_samples(samples: Iterable[Sample], output_directory: Path) -> Labels:
    labels = {}
    for index, (pixels, boxes) in enumerate(samples):
        path = output_directory / f"{index}.tif"
        Image.fromarray(pixels).save(path)
        labels[path] = boxes
    return labels


def match_detections(detections: list[dict], boxes: np.ndarray, min_iou: float) -> Iterator[bool]:
    """Yields whether each detection is the first to match a box."""
    matched_indices = set()
    for detection in detections:
        box = np.array([detection[key] for key in ("x_min", "y_min", "x_max", "y_max")])
        intersections = (np.minimum(box[2:], boxes[:, 2:]) - np.maximum(box[:2], boxes[:, :2])).clip(0).prod(1)
        ious = intersections / ((box[2:] - box[:2]).prod() + (boxes[:, 2:] - boxes[:, :2]).prod(1) - intersections)
        is_match = len(boxes) > 0 and ious.max() >= min_iou and ious.argmax() not in matched_indices
        if is_match:
            matched_indices.add(ious.argmax())
        yield is_match


def scan_images(labels: Labels, command: list[str], min_iou: float) -> np.ndarray:
    """Returns a DETECTION_RECORD for each detection, the most confident first."""
    records = []
    for index, line in enumerate(subprocess.run([*command, *labels], check=True, stdout=subprocess.PIPE).stdout.splitlines()):
        result = json.loads(line)
        detections, boxes = result["detections"], labels[Path(result["file"])]
        for detection, is_true in zip(detections, match_detections(detections, boxes, min_iou)):
            records.append((detection["confidence"], detection.get("probability", 0), is_true, index, len(boxes) == 0))
    return np.array(sorted(records, key=lambda record: -record[0]), DETECTION_RECORD)


def measure_reliability(labels: Labels, command: list[str]) -> str:
    """Compares the detections' probabilities with the share of them that are labelled people."""
    records = scan_images(labels, command, APPROXIMATE_IOU)
    bins, lines = np.digitize(records["probability"], PROBABILITY_BIN_STARTS) - 1, []
    for index in np.unique(bins):
        selected = records[bins == index]
        lines.append(f"probability from {PROBABILITY_BIN_STARTS[index]}: {len(selected)} detections, mean {selected['probability'].mean():.2f}, people {selected['is_true'].mean():.2f}")
    return "\n".join(lines)


def measure_accuracy(name: str, labels: Labels, command: list[str]) -> str:
    records = scan_images(labels, command, PRECISE_IOU if name in TRANSFORMATIONS else APPROXIMATE_IOU)
    is_true, empty_count = records["is_true"], sum(len(boxes) == 0 for boxes in labels.values())
    person_count, figures = sum(map(len, labels.values())), []
    if person_count:
        figures.append(f"recall {is_true.sum() / person_count:.3f}")
    if not name.startswith("real-"):  # these images have further people without a box
        figures.append(f"{(~is_true).sum() / len(labels):.2f} false alarms per image")
    if empty_count:
        for outcome, min_probability in (("a detection", 0), ("an alarm", ALARM_PROBABILITY)):
            image_indices = set(records["image_index"][records["is_image_empty"] & (records["probability"] >= min_probability)])
            figures.append(f"{len(image_indices) / empty_count:.0%} of {empty_count} empty images with {outcome}")
    if name in TRANSFORMATIONS:
        is_true = scan_images(labels, [*command, "--min-confidence", "0.01"], PRECISE_IOU)["is_true"]
        precisions = is_true.cumsum() / np.arange(1, len(is_true) + 1)
        figures.append(f"AP50 {(np.maximum.accumulate(precisions[::-1])[::-1] * is_true).sum() / person_count:.3f}")
    return f"{name} ({len(labels)} images, {person_count} people): {', '.join(figures)}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog=f"Sets: {', '.join([*TRANSFORMATIONS, *GENERATED_SETS])}")
    parser.add_argument("swarmnet", help="path of the swarmnet binary")
    parser.add_argument("labels", type=Path, help="CSV file with the columns file, x_min, y_min, x_max, y_max")
    parser.add_argument("sets", nargs="*", default=["original"], help="names of test sets, with the wildcard *")
    parser.add_argument("--kind", default="person")
    parser.add_argument("--min-confidence", help="the threshold of recall and false alarms; by default that of swarmnet")
    parser.add_argument("--reliability", action="store_true", help="also check the probabilities on the original images")
    arguments = parser.parse_args()
    labels = load_labels(arguments.labels)
    command = [arguments.swarmnet, "scan", "--json", "--kind", arguments.kind]
    if arguments.min_confidence:
        command += ["--min-confidence", arguments.min_confidence]
    if arguments.reliability:
        print(measure_reliability(labels, command))
    for name in (name for pattern in arguments.sets for name in fnmatch.filter([*TRANSFORMATIONS, *GENERATED_SETS], pattern)):
        torch.manual_seed(1)
        if name in TRANSFORMATIONS:
            samples = (TRANSFORMATIONS[name](load_pixels(path), boxes) for path, boxes in labels.items())
        else:
            samples = GENERATED_SETS[name](labels, random.Random(1))
        with tempfile.TemporaryDirectory() as output_directory:
            print(measure_accuracy(name, save_samples(samples, Path(output_directory)), command), flush=True)


if __name__ == "__main__":
    main()
