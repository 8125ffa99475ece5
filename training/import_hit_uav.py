"""Writes train.csv, val.csv and test.csv into the directory normal_json of the HIT-UAV dataset."""

import argparse
import csv
import json
from collections import defaultdict
from pathlib import Path

PERSON_CATEGORY_ID, CAR_CATEGORY_ID = 0, 1
# One sequence labels its people as cars. Only the training split is corrected, so that the scores stay comparable with published ones.
MISLABELLED_PREFIX, MAX_MISLABELLED_LENGTH = "1_130_90_0_040", 22


def convert_split(directory: Path, split: str) -> None:
    labels = json.loads((directory / "annotations" / f"{split}.json").read_text())
    boxes_by_image_id = defaultdict(list)
    corrected_image_ids = {image["id"] for image in labels["images"] if split == "train" and image["filename"].startswith(MISLABELLED_PREFIX)}
    for annotation in labels["annotation"]:
        x, y, width, height = annotation["bbox"]
        is_small_car = annotation["category_id"] == CAR_CATEGORY_ID and max(width, height) <= MAX_MISLABELLED_LENGTH
        if annotation["category_id"] == PERSON_CATEGORY_ID or (is_small_car and annotation["image_id"] in corrected_image_ids):
            boxes_by_image_id[annotation["image_id"]].append([x, y, x + width, y + height])
    with open(directory / f"{split}.csv", "w", newline="") as labels_file:
        writer = csv.writer(labels_file)
        writer.writerow(["file", "x_min", "y_min", "x_max", "y_max"])
        for image in labels["images"]:
            writer.writerows([f"{split}/{image['filename']}", *box] for box in boxes_by_image_id[image["id"]] or [[""] * 4])


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    dataset_directory = parser.parse_args().directory
    for split_name in ("train", "val", "test"):
        convert_split(dataset_directory, split_name)
