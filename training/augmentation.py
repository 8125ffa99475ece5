"""Composes training crops from scenes, sprites and overlays. All tensors stay on the default device."""

import math
import random
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from multiprocessing import get_context

import numpy as np
import torch
import torch.nn.functional as F
from torch import Tensor

from bodies import Sprites, join_sprites, reduce_sprites, render_sprites
from dataset import SCENE_HEIGHT, SCENE_WIDTH, Scenes, create_terrain, join_scenes, select_largest_boxes, zoom_out
from layers import MAX_ACTIVATION
from overlays import render_overlay
from sampling import blur_images, create_grid, draw_boolean, draw_log_uniform, draw_uniform

MAX_OCCLUDED_COUNT = 12  # people per crop
REVISITED_FRACTION = 0.25  # of the crops, which return to an earlier false alarm
MIN_ALARM_WEIGHT = 1e-9
MAX_ALARM_CONFIDENCE = 0.5  # caps the weight of a false alarm, because the most confident ones are people without a label

# The side of a sprite, the least length of its body, the fraction of the crops that get such sprites,
# and the fraction of the tiles that they fill there. The larger bodies belong to coarser pyramid levels,
# and teach the network not to report their heads and limbs.
SPRITE_LAYERS = ((256, 100, 0.02, 1.0), (128, 50, 0.04, 0.5), (64, 13, 0.3, 0.25))


def render_overlays(count: int, side: int) -> Tensor:
    with ProcessPoolExecutor(min(torch.get_num_threads(), 14), get_context("fork")) as pool:
        return torch.as_tensor(np.stack(list(pool.map(partial(render_overlay, side), random.sample(range(10**6), count), chunksize=32))))


def draw_views(count: int) -> Tensor:
    """Returns rows of a scale, an angle in radians, and a polarity (1 for black-hot, otherwise 0)."""
    scales = torch.where(draw_boolean(0.3, count), draw_log_uniform(0.45, 2.3, count), draw_log_uniform(0.85, 1.18, count))
    scales = torch.where(draw_boolean(0.04, count), draw_log_uniform(2.2, 8, count), scales)
    return torch.stack([scales, draw_uniform(-math.pi, math.pi, count) * draw_boolean(0.28, count), draw_boolean(0.18, count).float()], 1)


class BatchSampler:
    """Draws crops with random content, geometry and intensity."""

    def __init__(self, labelled: Scenes, backgrounds: Scenes, batch_size: int, side: int) -> None:
        self.labelled, self.backgrounds, self.batch_size, self.side = labelled, backgrounds, batch_size, side
        self.overlays = render_overlays(2000 + 16 * batch_size, side)
        self.scene_size = torch.tensor([SCENE_WIDTH, SCENE_HEIGHT])
        self.grid = create_grid(self.side)
        # A ring of the scene index, position, view and sampling weight of the worst false alarm in each recent crop.
        capacity = 400 * batch_size
        self.alarm_scene_indices, self.alarm_positions = torch.zeros(capacity, dtype=torch.long), torch.zeros(capacity, 2)
        self.alarm_views = torch.tensor([1.0, 0.0, 0.0]).repeat(capacity, 1)
        self.alarm_weights, self.alarm_cursor = torch.full((capacity,), MIN_ALARM_WEIGHT), 0
        self.regenerate()

    def regenerate(self) -> None:
        """Replaces the synthetic scenes and sprites, so that the network cannot memorize them."""
        count = max(2 * self.batch_size, 96)
        half = zoom_out(self.labelled, count)
        quarter, terrain = zoom_out(half, count), create_terrain(count)
        weighted_groups = [
            (self.labelled, 0.68),
            (half, 0.11),
            (quarter, 0.06),
            (zoom_out(quarter, count), 0.02),
            (self.backgrounds, 0.05),
            (zoom_out(self.backgrounds, self.batch_size), 0.01),
            (terrain, 0.07),
        ]
        self.scenes = join_scenes([group for group, _ in weighted_groups])
        self.scene_weights = torch.cat([torch.full((len(group.images),), weight / len(group.images)) for group, weight in weighted_groups])
        # Most of the misplaced boxes are in crowds, so an image with many people is drawn more often.
        crowd_weights = (4 + (self.labelled.boxes[..., 2] > 0).sum(1)).sqrt()
        self.scene_weights[: len(crowd_weights)] *= crowd_weights / crowd_weights.mean()
        full_size = (self.labelled, self.backgrounds, terrain)
        self.is_zoomed_out = torch.cat([torch.full((len(group.images),), all(group is not other for other in full_size)) for group, _ in weighted_groups])
        self.sprites = [render_sprites(self.batch_size * 2**18 // side**2, side, min_length) for side, min_length, _, _ in SPRITE_LAYERS]
        reduced = [reduce_sprites(sprites, SPRITE_LAYERS[-1][0]) for sprites in self.sprites[:-1]]
        self.sprites[-1] = join_sprites([self.sprites[-1], *reduced, *reduced])

    def draw_batch(self) -> tuple[Tensor, Tensor]:
        """Returns crops (crop, 1, side, side) of integers up to MAX_ACTIVATION, and their unclipped boxes."""
        crops, boxes, is_inside = self.draw_crops()
        occluded = torch.randperm(self.batch_size)[: math.ceil(self.batch_size / 6)]
        boxes = select_visible_boxes(boxes, self.side, self.side // 3)
        crops[occluded], boxes[occluded, :MAX_OCCLUDED_COUNT] = occlude_people(crops[occluded], boxes[occluded, :MAX_OCCLUDED_COUNT], self.grid)
        all_boxes = [boxes]
        for sprites, (_, _, crop_fraction, tile_fraction) in zip(self.sprites, SPRITE_LAYERS):
            count = int(crop_fraction * self.batch_size + random.random())
            if count == 0:
                continue
            indices = torch.randperm(self.batch_size)[:count]
            crops[indices], is_painted, sprite_boxes = paste_sprites(crops[indices], sprites, tile_fraction)
            is_inside[indices] |= is_painted
            all_boxes.append(torch.zeros(self.batch_size, *sprite_boxes.shape[1:]).index_copy(0, indices, sprite_boxes))
        crops, boxes = self.paste_overlays(distort_intensity(crops), select_visible_boxes(torch.cat(all_boxes, 1), self.side, self.side // 3))
        crops = torch.where(self.views[:, 2, None, None] > 0, 1 - crops, crops)
        crops = crops * (is_inside | draw_boolean(0.5, self.batch_size, 1, 1))
        return (crops.clamp(0, 1) * MAX_ACTIVATION).round()[:, None], boxes

    def get_coarse_mask(self) -> Tensor:
        """Returns whether each crop of the last batch stands for a coarse pyramid level."""
        return self.is_zoomed_out[self.scene_indices]

    def record_false_alarms(self, confidences: Tensor) -> None:
        """Takes the confidences (crop, row, column) of the last batch's cells, with zeros near people."""
        worst, cell_indices = confidences.flatten(1).max(1)
        step = self.side // confidences.shape[1]
        slots = slice(self.alarm_cursor, self.alarm_cursor + self.batch_size)
        self.alarm_scene_indices[slots], self.alarm_weights[slots] = self.scene_indices, worst.clamp(max=MAX_ALARM_CONFIDENCE) ** 4 + MIN_ALARM_WEIGHT
        self.alarm_positions[slots] = self.scene_positions[:, ::step, ::step].flatten(1, 2)[torch.arange(self.batch_size), cell_indices]
        self.alarm_views[slots] = self.views
        self.alarm_cursor = slots.stop % len(self.alarm_weights)

    def draw_crops(self) -> tuple[Tensor, Tensor, Tensor]:
        """Returns crops of scenes, their boxes, and the mask of the pixels that lie inside the scene."""
        count = self.batch_size
        indices = torch.multinomial(self.scene_weights, count, replacement=True)
        alarm_indices = torch.multinomial(self.alarm_weights, round(REVISITED_FRACTION * count))
        self.alarm_weights.index_fill_(0, alarm_indices, MIN_ALARM_WEIGHT)
        revisited = slice(count - len(alarm_indices), None)
        indices[revisited] = self.alarm_scene_indices[alarm_indices]
        boxes = self.scenes.boxes[indices]
        self.views = draw_views(count)
        self.views[revisited] = self.alarm_views[alarm_indices]  # the object may resemble a person only at that scale, angle and polarity
        scale = self.views[:, :1] * draw_log_uniform(0.92, 1.08, count, 2)
        center = self.draw_center(boxes, scale)
        center[revisited] = self.alarm_positions[alarm_indices] + draw_uniform(-0.3, 0.3, len(alarm_indices), 2) * self.side / scale[revisited]
        scale[:, 0] *= torch.where(draw_boolean(0.5, count), -1, 1)
        angles = self.views[:, 1] * scale[:, 0].sign()
        rotation = torch.stack([angles.cos(), -angles.sin(), angles.sin(), angles.cos()], 1).view(count, 2, 2)

        inverse = (rotation / scale[:, None])[:, None, None]
        grid = self.grid[..., :1] * inverse[..., 0, :] + self.grid[..., 1:] * inverse[..., 1, :]
        self.scene_indices, self.scene_positions = indices, grid + center[:, None, None]
        grid = self.scene_positions * (2 / self.scene_size) - 1
        images = self.scenes.images[indices, None]
        crops = F.grid_sample(images, grid, mode="bicubic", padding_mode="border", align_corners=False)[:, 0]
        is_inside = (grid.abs() <= 1).all(-1)
        crops = torch.where(is_inside, crops, images.mean((2, 3))[..., None])

        # The ellipse inside a box follows a rotated person more closely than the box's corners do.
        forward = (rotation * scale[:, None])[:, None]
        box_centers = (forward * ((boxes[..., :2] + boxes[..., 2:]) / 2 - center[:, None])[:, :, None]).sum(-1) + self.side / 2
        radii = (forward * ((boxes[..., 2:] - boxes[..., :2]) / 2)[:, :, None]).square().sum(-1).sqrt()

        gain = torch.where(draw_boolean(0.18, count, 1, 1), draw_log_uniform(0.22, 1, count, 1, 1), 1)
        is_empty = ~(radii > 0).any((1, 2))[:, None, None]
        gain = torch.where(is_empty & draw_boolean(0.12, count, 1, 1), draw_log_uniform(0.03, 0.5, count, 1, 1), gain)
        crops = crops * gain + (1 - gain) * torch.rand(count, 1, 1).square()
        return crops, torch.cat([box_centers - radii, box_centers + radii], -1), is_inside

    def draw_center(self, boxes: Tensor, scale: Tensor) -> Tensor:
        """Returns crop centers in scene pixels; 60% are near a person if the scene has one."""
        count = self.batch_size
        is_person = boxes[..., 2] > boxes[..., 0]
        anchor = boxes[torch.arange(count), (torch.rand(is_person.shape) + is_person).argmax(1), :2]
        near_person = anchor + draw_uniform(-0.4, 0.4, count, 2) * self.side / scale
        center = torch.where(draw_boolean(0.6, count, 1) & is_person.any(1, keepdim=True), near_person, torch.rand(count, 2) * self.scene_size)
        margin = torch.minimum(0.42 * self.side / scale, self.scene_size / 2)
        return center.clamp(margin, self.scene_size - margin)

    def paste_overlays(self, crops: Tensor, boxes: Tensor) -> tuple[Tensor, Tensor]:
        """Covers a twelfth of the crops with an overlay, and removes the boxes of the people whom it hides."""
        count = math.ceil(self.batch_size / 12)
        intensity, opacity = (self.overlays[torch.randint(len(self.overlays), (count,))] / 255).unbind(1)
        pasted = torch.lerp(crops[:count].clamp(0, 1), intensity, opacity)
        crops[:count] = torch.lerp(pasted, blur_images(pasted), draw_uniform(-1, 1, count, 1, 1).clamp(min=0))
        centers = (boxes[:count, None, :, :2] + boxes[:count, None, :, 2:]) / self.side - 1
        coverage = F.grid_sample(F.avg_pool2d(opacity[:, None], 8), centers, align_corners=False)
        boxes[:count] *= coverage[:, 0, 0, :, None] < 0.5
        return crops, boxes


def select_visible_boxes(boxes: Tensor, crop_side: int, count: int) -> Tensor:
    """Returns the count largest boxes that intersect each crop, padded with empty boxes."""
    is_in_crop = ((boxes[..., 2:] > 0) & (boxes[..., :2] < crop_side)).all(-1, keepdim=True)
    return select_largest_boxes(boxes * is_in_crop, count)


def occlude_people(crops: Tensor, boxes: Tensor, grid: Tensor) -> tuple[Tensor, Tensor]:
    """Hides 30% to 55% of every second person behind ground. Returns the crops and the boxes of what stays visible."""
    side = crops.shape[1]
    shape = (*boxes.shape[:2], 1, 1)
    centers, radii = (boxes[..., :2] + boxes[..., 2:] - side) / 2, (boxes[..., 2:] - boxes[..., :2]) / 2
    x, y = ((grid[..., axis] - centers[..., axis, None, None]) / radii[..., axis, None, None].clamp(min=1e-3) for axis in range(2))
    box_distances = torch.maximum(x.abs(), y.abs())
    # The edge crosses the longer side of the box, at a slant.
    is_tall = (radii[..., 1] > radii[..., 0]).view(shape)
    signs, edges = torch.where(draw_boolean(0.5, *shape), 1, -1), draw_uniform(-0.1, 0.4, *shape)
    is_selected = draw_boolean(0.5, *shape) & (radii.amax(-1) > 6).view(shape)
    slanted = torch.where(is_tall, y, x) * signs + torch.where(is_tall, x, y) * 0.2 * torch.randn(shape)
    is_occluded = (box_distances < 1.15) & (slanted > edges) & is_selected
    is_around = (box_distances > 1.15) & (box_distances < 1.7)
    ground = (crops[:, None] * is_around).sum((2, 3), keepdim=True) / is_around.sum((2, 3), keepdim=True).clamp(min=1)
    opacity = is_occluded.any(1).float()
    texture = (crops - blur_images(blur_images(crops))).roll((side // 3, side // 3), (1, 2)).clamp(-0.03, 0.03)
    covered = torch.lerp(crops, (ground * is_occluded).amax(1) + texture * torch.rand(len(crops), 1, 1), opacity)
    covered = torch.lerp(covered, blur_images(covered), (4 * blur_images(opacity)).clamp(max=1) * draw_uniform(-0.3, 1, len(crops), 1, 1).clamp(min=0))
    is_moved = torch.cat([~is_tall & (signs < 0), is_tall & (signs < 0), ~is_tall & (signs > 0), is_tall & (signs > 0)], 2) & is_selected
    return covered, torch.where(is_moved[..., 0], (centers + side / 2 + radii * (signs * edges)[..., 0]).repeat(1, 1, 2), boxes)


def paste_sprites(crops: Tensor, sprites: Sprites, tile_fraction: float) -> tuple[Tensor, Tensor, Tensor]:
    """Pastes sprites on a randomly shifted grid. Returns the crops, the mask of the painted pixels and the boxes."""
    (count, crop_side, _), side = crops.shape, sprites.opacity.shape[1]
    tile_count = math.ceil(crop_side / side) + 1
    padding = tile_count * side - crop_side
    left, top = random.randrange(side), random.randrange(side)
    canvas = F.pad(crops, (left, padding - left, top, padding - top), mode="replicate")
    tiles = canvas.view(count, tile_count, side, tile_count, side).transpose(2, 3)
    shape = (count, tile_count, tile_count)
    indices, is_used = torch.randint(len(sprites.boxes), shape), draw_boolean(tile_fraction, *shape, 1, 1)
    opacity, heat = sprites.opacity[indices] * is_used, sprites.heat[indices] * is_used

    def compute_mean(values: Tensor) -> Tensor:
        return (values * opacity).sum((3, 4), keepdim=True) / opacity.sum((3, 4), keepdim=True).clamp(min=1e-3)

    ground = compute_mean(tiles)
    contrast = draw_log_uniform(0.2, 0.9, *shape, 1, 1) + 1.5 * compute_mean((tiles - ground).abs())
    contrast = torch.where(ground > 0.75, -contrast, contrast)  # sunlit ground is warmer than a body
    tiles = torch.lerp(tiles, ground, opacity) + heat * contrast / heat.amax((3, 4), keepdim=True).clamp(min=0.3)
    origins = (create_grid(tile_count) + (tile_count - 1) / 2) * side
    origins[..., 0] -= left
    origins[..., 1] -= top
    boxes = (sprites.boxes[indices] + origins.repeat(1, 1, 2)) * is_used[..., 0]
    pasted, is_painted = (layer.transpose(2, 3).reshape(canvas.shape)[:, top : top + crop_side, left : left + crop_side] for layer in (tiles, opacity > 0.05))
    return pasted, is_painted, boxes.flatten(1, 2)


def distort_intensity(crops: Tensor) -> Tensor:
    """Imitates other cameras: sharpness, tone curve, gain, pixel noise and column noise."""
    count = len(crops)

    def draw_strength(low: float, high: float, probability: float) -> Tensor:
        return draw_uniform(low, high, count, 1, 1) * draw_boolean(probability, count, 1, 1)

    crops = torch.lerp(crops, blur_images(blur_images(crops)), draw_strength(-1.2, 1, 0.25))
    crops = crops.clamp(0, 1) ** draw_log_uniform(0.8, 1.25, count, 1, 1)
    crops = (crops - 0.5) * draw_log_uniform(0.8, 1.25, count, 1, 1) + draw_uniform(0.42, 0.58, count, 1, 1)
    return crops + torch.randn_like(crops) * (draw_strength(0, 0.02, 0.2) + draw_strength(0, 0.008, 0.7)) + torch.randn(count, 1, crops.shape[2]) * draw_strength(0, 0.012, 0.08)
