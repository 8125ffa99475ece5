"""Renders sprites of articulated bodies, and of warm objects that are not people."""

import math
from dataclasses import dataclass

import torch
import torch.nn.functional as F
from torch import Tensor

from sampling import blur_images, create_grid, draw_boolean, draw_log_uniform, draw_noise, draw_uniform

# Ranges in degrees. Abduction moves a limb sideways, and flexion moves it forwards. A yaw of 90 is a
# side view, and a pitch of 90 looks along the spine.
ANGLE_NAMES = ("arm abduction", "arm flexion", "elbow", "leg abduction", "leg flexion", "knee", "spine", "yaw", "pitch")
POSTURES = {
    "straight": ((2, 35), (-15, 25), (0, 50), (0, 12), (-10, 20), (0, 30), (-5, 10), (-40, 40), (-35, 35)),
    "spread": ((25, 170), (-20, 30), (0, 60), (4, 42), (-10, 25), (0, 40), (-5, 10), (-25, 25), (-35, 35)),
    "curled": ((0, 25), (20, 110), (30, 130), (0, 15), (50, 125), (60, 140), (10, 50), (60, 120), (-30, 30)),
    "sitting": ((0, 40), (0, 80), (0, 100), (0, 35), (70, 125), (0, 130), (0, 30), (-180, 180), (10, 65)),
    "walking": ((2, 20), (-35, 45), (0, 80), (0, 8), (-25, 35), (0, 50), (0, 15), (-180, 180), (0, 60)),
    "irregular": ((0, 160), (-30, 130), (0, 130), (0, 35), (-15, 90), (0, 110), (-10, 35), (-180, 180), (-35, 35)),
}


@dataclass
class Sprites:
    opacity: Tensor  # (sprite, side, side), in [0, 1]
    heat: Tensor  # (sprite, side, side), multiplied by the opacity; 0 is the ground and 1 is bare skin
    boxes: Tensor  # (sprite, 4); empty if the sprite is not a person


def compute_direction(abduction: Tensor, flexion: Tensor) -> Tensor:
    """Returns the unit vectors of limbs; x is sideways, y is towards the feet and z is forwards."""
    return torch.stack([abduction.sin(), abduction.cos() * flexion.cos(), abduction.cos() * flexion.sin()], -1)


def rotate_points(points: Tensor, angles: Tensor, first_axis: int, second_axis: int) -> Tensor:
    cosine, sine = angles.cos()[:, None], angles.sin()[:, None]
    rotated = points.clone()
    rotated[..., first_axis] = points[..., first_axis] * cosine - points[..., second_axis] * sine
    rotated[..., second_axis] = points[..., first_axis] * sine + points[..., second_axis] * cosine
    return rotated


def draw_capsules(posture_indices: Tensor) -> tuple[Tensor, Tensor, Tensor]:
    """Returns the end points (body, capsule, 2, 3), radii and heat of bodies whose height is 1."""
    count = len(posture_indices)
    ranges = torch.tensor(list(POSTURES.values())).float().deg2rad()[posture_indices]

    def draw_angle(name: str) -> Tensor:
        return torch.lerp(*ranges[:, ANGLE_NAMES.index(name)].unbind(-1), torch.rand(count))

    def draw_length(mean: float) -> Tensor:
        return mean * draw_uniform(0.85, 1.15, count, 1)

    spine = -compute_direction(torch.randn(count) * 0.08, -draw_angle("spine"))
    neck, girth = spine * draw_length(0.3), draw_log_uniform(0.8, 1.45, count)
    head = neck + (spine + torch.randn(count, 3) * 0.2) * draw_length(0.115)
    skin = draw_uniform(0.75, 1.1, count)
    jacket, trousers = draw_uniform(0.25, 1, count), draw_uniform(0.4, 1, count)
    sleeves = torch.where(draw_boolean(0.3, count), skin, jacket)
    capsules = [
        (head, head + spine * 0.015, draw_uniform(0.052, 0.08, count), torch.where(draw_boolean(0.2, count), jacket, skin)),
        (neck, head, draw_uniform(0.01, 0.04, count), skin),
        (neck * 0.1, neck * 0.85, 0.07 * girth, jacket),
    ]
    shoulder_width, hip_width, limb_girth = draw_length(0.105), draw_length(0.052), girth * draw_log_uniform(0.8, 1.25, count)
    for sign in (-1, 1):
        sideways = torch.tensor([sign, 0.0, 0.0])
        shoulder, hip = neck * 0.93 + sideways * shoulder_width * girth[:, None].sqrt(), sideways * hip_width
        abduction, flexion = draw_angle("arm abduction") * sign, draw_angle("arm flexion")
        elbow = shoulder + compute_direction(abduction, flexion) * draw_length(0.18)
        forearm = compute_direction(abduction + torch.randn(count) * abduction.abs().clamp(0.2, 0.7), flexion + draw_angle("elbow"))
        wrist = elbow + forearm * draw_length(0.14)
        abduction, flexion = draw_angle("leg abduction") * sign, draw_angle("leg flexion")
        knee = hip + compute_direction(abduction, flexion) * draw_length(0.24)
        flexion = flexion - draw_angle("knee")
        ankle = knee + compute_direction(abduction + torch.randn(count) * 0.12, flexion) * draw_length(0.22)
        toe = ankle + compute_direction(abduction, flexion + 1.2) * draw_length(0.08)
        capsules += [
            (shoulder * 0.85, hip, 0.047 * girth, jacket),
            (shoulder, elbow, 0.031 * limb_girth, sleeves),
            (elbow, wrist, 0.026 * limb_girth, sleeves),
            (wrist, wrist + forearm * 0.05, 0.023 * limb_girth, skin),
            (hip, knee, 0.046 * limb_girth, trousers),
            (knee, ankle, 0.035 * limb_girth, trousers),
            (ankle, toe, 0.026 * limb_girth, trousers * draw_uniform(0.4, 1, count)),
        ]
    starts, ends, radii, heat = (torch.stack(column, 1) for column in zip(*capsules))
    points = rotate_points(torch.stack([starts, ends], 2).flatten(1, 2), draw_angle("yaw"), 0, 2)
    points = rotate_points(rotate_points(points, draw_angle("pitch"), 1, 2), draw_uniform(-math.pi, math.pi, count), 0, 1)
    return points.unflatten(1, (-1, 2)), radii, heat


def draw_visibility(offsets: Tensor, lengths: Tensor) -> Tensor:
    """Returns masks that hide about half of a body, behind a straight edge or behind foliage."""
    count, side = offsets.shape[:2]
    angles = draw_uniform(-math.pi, math.pi, count, 1, 1)
    distances = offsets[..., 0] * angles.cos() + offsets[..., 1] * angles.sin() + draw_uniform(0, 0.18, count, 1, 1) * lengths
    edge = (distances + draw_noise(count, side, 10) * lengths * 0.03 + 0.5).clamp(0, 1)
    foliage = (draw_noise(count, side, 20) * 2 + draw_uniform(0.6, 1.8, count, 1, 1)).clamp(0, 1)
    return torch.where(draw_boolean(0.6, count, 1, 1), edge, foliage)


def compute_boxes(opacity: Tensor) -> Tensor:
    """Returns the extent of each sprite, with the margin that the labels of real images have."""
    is_visible = opacity > 0.35 * opacity.amax((1, 2), keepdim=True)
    masks = [is_visible.any(axis).byte() for axis in (1, 2)]
    boxes = torch.stack([mask.argmax(1) for mask in masks] + [opacity.shape[1] - mask.flip(1).argmax(1) for mask in masks], 1).float()
    margin = 0.5 + 0.03 * (boxes[:, 2:] - boxes[:, :2]).amax(1, keepdim=True)
    return torch.cat([boxes[:, :2] - margin, boxes[:, 2:] + margin], 1) * is_visible.any((1, 2))[:, None]


def render_bodies(side: int, lengths: Tensor, posture_indices: Tensor, is_covered: Tensor) -> Sprites:
    """Renders bodies whose longer extent is lengths pixels before they are covered."""
    count = len(lengths)
    points, radii, capsule_heat = draw_capsules(posture_indices)
    low = (points[..., :2] - radii[..., None, None]).amin((1, 2))
    high = (points[..., :2] + radii[..., None, None]).amax((1, 2))
    scale = lengths / (high - low).amax(1)
    depths = points[..., 2].mean(2)
    points, radii = (points[..., :2] - (low + high)[:, None, None] / 2) * scale[:, None, None, None], radii * scale[:, None]
    radii = radii + draw_uniform(0, 0.6, count, 1)  # optics and halation widen warm objects
    lengths = lengths[:, None, None]
    offsets = create_grid(side) - draw_uniform(-0.5, 0.5, count, 1, 1, 2) * (side - 4 - lengths[..., None]).clamp(min=0)
    wrinkles = draw_noise(count, side, 24) * lengths * draw_uniform(0, 0.012, count, 1, 1)
    roundness = draw_uniform(0, 0.5, count, 1, 1)
    opacity, heat, total_weight = (torch.zeros(count, side, side) for _ in range(3))
    for index in range(radii.shape[1]):
        start, end = points[:, index, 0, None, None], points[:, index, 1, None, None]
        radius, axis, relative = radii[:, index, None, None], end - start, offsets - start
        fraction = ((relative * axis).sum(-1) / (axis.square().sum(-1) + 1e-6)).clamp(0, 1)
        distances = (relative - fraction[..., None] * axis).square().sum(-1).sqrt()
        coverage = (radius + wrinkles - distances + 0.5).clamp(0, 1) * (2 * radius).clamp(max=1)
        weight = coverage * (12 * depths[:, index, None, None]).exp()
        heat += weight * capsule_heat[:, index, None, None] * (1 - roundness * (distances / (radius + 1)).square())
        opacity, total_weight = torch.maximum(opacity, coverage), total_weight + weight
    heat = heat / total_weight.clamp(min=1e-9) * (1 + draw_noise(count, side, 20) * draw_uniform(0, 0.25, count, 1, 1))
    # A camera's gain saturates a body that is much warmer than its surroundings.
    heat = (heat * torch.where(draw_boolean(0.35, count, 1, 1), draw_log_uniform(1, 6, count, 1, 1), 1)).clamp(max=1)
    opacity = opacity * torch.where(is_covered[:, None, None], draw_visibility(offsets, lengths), 1)
    return blur_sprites(opacity, heat, compute_boxes(opacity))


def render_objects(side: int, lengths: Tensor) -> Sprites:
    """Renders discs, rectangles, bars, rings and irregular patches."""
    count, lengths = len(lengths), lengths[:, None, None]
    grid = rotate_points(create_grid(side).view(1, -1, 2).repeat(count, 1, 1), draw_uniform(0, math.pi, count), 0, 1).view(count, side, side, 2)
    is_rectangle = draw_boolean(0.5, count, 1, 1)
    aspect = torch.where(is_rectangle, draw_log_uniform(0.06, 1, count, 1, 1), draw_uniform(0.75, 1, count, 1, 1))
    rectangle = torch.maximum(grid[..., 0].abs() - lengths * 0.4, grid[..., 1].abs() - lengths * 0.4 * aspect)
    ellipse = torch.hypot(grid[..., 0], grid[..., 1] / aspect) - lengths * 0.4
    ellipse = ellipse + draw_noise(count, side, 8) * lengths * draw_uniform(-0.1, 0.12, count, 1, 1).clamp(min=0)
    distances = torch.where(is_rectangle, rectangle, ellipse)
    distances = torch.where(draw_boolean(0.15, count, 1, 1), distances.abs() - lengths * 0.05, distances)
    heat = 0.8 + draw_noise(count, side, 12) * draw_uniform(-0.1, 0.3, count, 1, 1).clamp(min=0)
    return blur_sprites((0.5 - distances).clamp(0, 1), heat, torch.zeros(count, 4))


def blur_sprites(opacity: Tensor, heat: Tensor, boxes: Tensor) -> Sprites:
    layers = torch.stack([opacity, heat * opacity], 1)
    for _ in range(2):
        layers = torch.lerp(layers, blur_images(layers), draw_uniform(-0.4, 1, len(layers), 1, 1, 1).clamp(min=0))
    return Sprites(layers[:, 0], layers[:, 1], boxes)


def render_sprites(count: int, side: int, min_length: float) -> Sprites:
    """Returns bodies in every posture, a quarter of them covered, and one object for four bodies."""
    body_count, max_length = count * 4 // 5, side * 0.88
    posture_indices = torch.randint(len(POSTURES), (body_count,))
    lengths = draw_log_uniform(min_length, max_length, body_count)
    bodies = render_bodies(side, lengths, posture_indices, draw_boolean(0.3, body_count) & (lengths > 15))
    objects = render_objects(side, draw_log_uniform(max(min_length, 18), max_length, count - body_count))
    return join_sprites([bodies, objects])


def join_sprites(groups: list[Sprites]) -> Sprites:
    return Sprites(*(torch.cat(tensors) for tensors in zip(*(vars(group).values() for group in groups))))


def reduce_sprites(sprites: Sprites, side: int) -> Sprites:
    """Returns sprites as a coarser pyramid level shows them: sharper and thinner than those rendered at that side."""
    factor = sprites.opacity.shape[1] // side
    return Sprites(F.avg_pool2d(sprites.opacity, factor), F.avg_pool2d(sprites.heat, factor), sprites.boxes / factor)
