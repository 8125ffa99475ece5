"""Trains the classifier with which internal/compute/modality tells gray photos from thermal images."""

import argparse
import io
import random
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import torch
import torch.nn.functional as F
from PIL import Image, ImageDraw, ImageFilter, ImageFont
from torch import Tensor, nn
from torch.utils.data import DataLoader, IterableDataset

from augmentation import paste_sprites
from bodies import render_sprites
from dataset import create_terrain, normalize_images
from layers import ACTIVATION_STEP, MAX_ACTIVATION, Convolution, OutputLayer, export_weights
from optimization import optimize_network
from overlays import FONT_PATHS, draw_token, render_overlay

PATCH_SIDE = 128
PAGE_SIDE = 256
MAX_LOGIT = 8
MAX_IMAGE_COUNT = 600  # per directory


def load_pictures(directory: Path) -> list[Image.Image]:
    """Loads the images of a directory, reduced and normalized as the Go package does."""
    paths = sorted(path for path in directory.iterdir() if path.suffix.lower() in (".jpg", ".png"))
    pictures = [Image.open(path).convert("L") for path in random.sample(paths, min(len(paths), MAX_IMAGE_COUNT))]
    pictures = [picture.reduce(max(round(max(picture.size) / 640), 1)) for picture in pictures]
    return [convert_tensor(normalize_images(torch.from_numpy(np.array(picture)).float()[None])[0]) for picture in pictures]


def convert_tensor(image: Tensor) -> Image.Image:
    return Image.fromarray((image.clamp(0, 1) * 255).round().byte().numpy())


def create_synthetic_thermal(count: int) -> list[Image.Image]:
    ground = create_terrain(count).images[:, :PAGE_SIDE, :PAGE_SIDE] * torch.rand(count, 1, 1)
    return [convert_tensor(image) for image in paste_sprites(ground, render_sprites(count, 128, 12), 0.3)[0]]


def render_page() -> Image.Image:
    """Returns a photographed page of dense text."""
    page = Image.new("L", (PAGE_SIDE, PAGE_SIDE), random.randint(150, 255))
    text = "\n".join(" ".join(draw_token(random.Random()).lower() for _ in range(12)) for _ in range(30))
    ImageDraw.Draw(page).multiline_text((-20, -20), text, random.randint(0, 70), ImageFont.truetype(random.choice(FONT_PATHS), random.randint(8, 30)))
    return page


def draw_patch(picture: Image.Image, is_photo: bool) -> np.ndarray:
    """Only thermal images are enlarged and blurred much, so that a soft picture counts as thermal."""
    scale = 2 ** random.uniform(-1, 0.35 if is_photo else random.choice([0.3, 3])) if random.random() < 0.6 else 1
    side = min(round(PATCH_SIDE / scale), *picture.size)
    left, top = (random.randint(0, length - side) for length in picture.size)
    patch = picture.resize((PATCH_SIDE, PATCH_SIDE), random.choice([Image.Resampling.BICUBIC, Image.Resampling.BILINEAR]), (left, top, left + side, top + side))
    patch = patch.transpose(random.choice(list(Image.Transpose)))
    if random.random() < 0.3:
        blur = ImageFilter.GaussianBlur(random.uniform(0.2, 0.5 if is_photo else 1))
        patch = patch.filter(random.choice([blur, ImageFilter.UnsharpMask(1.5, random.randint(30, 120), 0)]))
    pixels = (np.array(patch) / 255) ** (2 ** random.uniform(-0.8, 0.8))
    if not is_photo and random.random() < 0.4:  # black-hot, or the luma of a rainbow palette
        pixels = np.interp(pixels, np.linspace(0, 1, 5), np.random.permutation(5) / 4 if random.random() < 0.25 else np.linspace(1, 0, 5))
    pixels = (pixels - pixels.mean()) * 2 ** random.uniform(-1.3, 0.7) + pixels.mean() + np.random.randn(*pixels.shape) * max(random.uniform(-0.04, 0.025), 0)
    if random.random() < (0.02 if is_photo else 0.08):
        intensity, opacity = render_overlay(PAGE_SIDE, random.randrange(10**6))[:, 64:-64, 64:-64] / 255
        pixels += (intensity - pixels) * opacity
    # The normalization of a dark or flat picture amplifies its compression artifacts.
    encoded, gain = io.BytesIO(), 2 ** max(random.uniform(-2.5, 2.5), 0)
    Image.fromarray((pixels.clip(0, 1) * 255 / gain).astype(np.uint8)).save(encoded, "JPEG", quality=random.randint(65, 100))
    return (np.array(Image.open(encoded))[None] * gain / 2).clip(0, MAX_ACTIVATION).astype(np.uint8)


class Patches(IterableDataset):
    """Yields both classes equally often, and each group of a class by its weight."""

    def __init__(self, thermal_groups: list[tuple[list[Image.Image], float]], photo_groups: list[tuple[list[Image.Image], float]]) -> None:
        self.classes = [thermal_groups, photo_groups]

    def __iter__(self) -> Iterator[tuple[np.ndarray, float]]:
        while True:
            for is_photo, groups in enumerate(self.classes):
                pictures, weights = zip(*groups)
                yield draw_patch(random.choice(random.choices(pictures, weights)[0]), bool(is_photo)), float(is_photo)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output", type=Path, help="the weights file to write")
    parser.add_argument("--thermal", type=Path, nargs="+", required=True, help="directories of thermal images, sampled equally often")
    parser.add_argument("--photos", type=Path, nargs="+", required=True, help="directories of photos")
    parser.add_argument("--minutes", type=float, default=8)
    arguments = parser.parse_args()
    torch.manual_seed(1)
    random.seed(1)
    thermal_groups = [(load_pictures(directory), 1 / len(arguments.thermal)) for directory in arguments.thermal] + [(create_synthetic_thermal(400), 0.3)]
    photo_groups = [([picture for directory in arguments.photos for picture in load_pictures(directory)], 1), ([render_page() for _ in range(60)], 0.05)]
    batches = iter(DataLoader(Patches(thermal_groups, photo_groups), batch_size=64, num_workers=1))
    network = nn.Sequential(
        Convolution(1, 32, 8, 4),
        Convolution(32, 32, 3),
        Convolution(32, 64, 3, 2),
        Convolution(64, 64, 3, 2),
        Convolution(64, 64, 3),
        OutputLayer(64, [0.0], [-MAX_LOGIT], [2 * MAX_LOGIT / MAX_ACTIVATION]),
    )

    def compute_batch_loss(_step: int) -> Tensor:
        patches, is_photo = next(batches)
        with torch.autocast("cpu", torch.bfloat16):
            logits = network(patches * ACTIVATION_STEP).float()
        return F.binary_cross_entropy_with_logits(logits.clamp(-MAX_LOGIT, MAX_LOGIT).mean((1, 2, 3)), is_photo.float())

    optimize_network(network, compute_batch_loss, arguments.minutes * 60, 3e-3)
    export_weights(network, arguments.output)


if __name__ == "__main__":
    main()
