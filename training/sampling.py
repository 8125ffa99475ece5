"""Random tensors and image filters that the generators of training data share."""

import math

import torch
import torch.nn.functional as F
from torch import Tensor


def draw_uniform(low: float, high: float, *shape: int) -> Tensor:
    return torch.empty(shape).uniform_(low, high)


def draw_log_uniform(low: float, high: float, *shape: int) -> Tensor:
    return draw_uniform(math.log(low), math.log(high), *shape).exp()


def draw_boolean(probability: float, *shape: int) -> Tensor:
    return torch.rand(shape) < probability


def draw_noise(count: int, side: int, cell_count: int) -> Tensor:
    """Returns smooth noise (count, side, side) with a deviation near 1 and cell_count features per side."""
    return F.interpolate(torch.randn(count, 1, cell_count, cell_count), size=side, mode="bicubic")[:, 0]


def create_grid(side: int) -> Tensor:
    """Returns the pixel centers (side, side, 2) as x and y offsets from the middle of a square."""
    offsets = torch.arange(side) + 0.5 - side / 2
    return torch.stack(torch.meshgrid(offsets, offsets, indexing="xy"), -1)


def blur_images(images: Tensor) -> Tensor:
    """Applies a 3x3 binomial filter to the last two dimensions."""
    padded = F.pad(images, (1, 1, 1, 1), mode="replicate")
    rows = torch.lerp(padded[..., 1:-1], (padded[..., :-2] + padded[..., 2:]) / 2, 0.5)
    return torch.lerp(rows[..., 1:-1, :], (rows[..., :-2, :] + rows[..., 2:, :]) / 2, 0.5)
