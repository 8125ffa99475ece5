"""The person detector's network and loss. internal/compute/person mirrors the network."""

from pathlib import Path

import torch
import torch.nn.functional as F
from torch import Tensor, nn

from layers import ACTIVATION_STEP, Convolution, OutputLayer
from sampling import create_grid

CELL_SIDE = 4  # pixels; each pixel of the last layer predicts 2x2 cells
BOX_UNIT = 8  # pixels per unit of a predicted distance
MIN_LOGIT, LOGIT_STEP, DISTANCE_STEP = -4.625, 1 / 16, 1 / 4 / BOX_UNIT

# One level of the image pyramid reports the people whose box has a longer side in this range. Smaller
# ones, and larger ones up to MAX_IGNORED_LENGTH, do not count in the loss. The rest are background.
MIN_LENGTH, MAX_LENGTH, MAX_IGNORED_LENGTH = 8, 44, 56
MIN_COARSE_LENGTH = 18  # a scan discards shorter boxes on every level but the finest


class Network(nn.Module):
    """One level of the pyramid. The trunk runs on the level's image and, for context, on the next coarser one.

    The modules are declared in the order of the exported file.
    """

    def __init__(self, width: int = 1) -> None:
        """width multiplies every channel count. The shipped network has a width of 1, and its teacher a larger one."""
        super().__init__()
        self.trunk = nn.Sequential(
            Convolution(1, 64 * width, 8, 4),
            Convolution(64 * width, 32 * width, 3),
            Convolution(32 * width, 64 * width, 3),
            Convolution(64 * width, 128 * width, 3, 2),
            Convolution(128 * width, 128 * width, 3),
            Convolution(128 * width, 128 * width, 3),
        )
        self.context = Convolution(128 * width, 64 * width, 3)
        self.head = nn.Sequential(
            Convolution(192 * width, 128 * width, 1),
            Convolution(128 * width, 128 * width, 1),
            OutputLayer(128 * width, [-5.0] * 4 + [1.0] * 16, [MIN_LOGIT] * 4 + [0.0] * 16, [LOGIT_STEP] * 4 + [DISTANCE_STEP] * 16),
        )

    def forward(self, crops: Tensor) -> Tensor:
        """Maps a multiple of 4 crops to a logit and the distances to a box's left, top, right and bottom per cell."""
        count, _, side, _ = crops.shape
        # Mosaics of four halved crops join the batch, so that both levels share the normalization's statistics.
        mosaics = (F.avg_pool2d(crops, 2) + 0.5).floor().view(-1, 2, 2, side // 2, side // 2).transpose(2, 3).reshape(-1, 1, side, side)
        features, coarse_features = self.trunk(torch.cat([crops, mosaics]) * ACTIVATION_STEP).split(count)
        context = self.context(coarse_features).permute(0, 2, 3, 1)
        context = context.unflatten(1, (2, -1)).unflatten(3, (2, -1)).transpose(2, 3).flatten(0, 2).permute(0, 3, 1, 2)
        context = F.interpolate(context, scale_factor=2).to(features.dtype)
        return F.pixel_shuffle(self.head(torch.cat([features, context], 1)), 2)

    def evaluate_exactly(self, image: Tensor) -> Tensor:
        """Returns the integer outputs of the last layer for an image (1, 1, height, width) with sides divisible by 16."""
        features, context = image, (F.avg_pool2d(image, 2) + 0.5).floor()
        for layer in self.trunk:
            features, context = layer.evaluate_exactly(features), layer.evaluate_exactly(context)
        features = torch.cat([features, F.interpolate(self.context.evaluate_exactly(context), scale_factor=2)], 1)
        for layer in self.head:
            features = layer.evaluate_exactly(features)
        return features


def load_network(checkpoint_path: Path) -> Network:
    state = torch.load(checkpoint_path, map_location=torch.get_default_device())
    network = Network(len(state["context.weight"]) // 64)
    network.load_state_dict(state)
    return network


def save_network(network: Network, checkpoint_path: Path) -> None:
    """Stores the weight matrices as float16, which halves the file."""
    torch.save({name: (tensor.half() if tensor.ndim == 2 else tensor).cpu() for name, tensor in network.state_dict().items()}, checkpoint_path)


def compute_area(boxes: Tensor) -> Tensor:
    return (boxes[..., 2] - boxes[..., 0]).clamp(min=0) * (boxes[..., 3] - boxes[..., 1]).clamp(min=0)


def compute_iou(first: Tensor, second: Tensor) -> Tensor:
    intersection = compute_area(torch.cat([torch.maximum(first[..., :2], second[..., :2]), torch.minimum(first[..., 2:], second[..., 2:])], -1))
    return intersection / (compute_area(first) + compute_area(second) - intersection + 1e-6)


def find_nearest_boxes(axis: Tensor, boxes: Tensor, is_eligible: Tensor, radius_fraction: float) -> tuple[Tensor, Tensor]:
    """Returns, per cell, whether it is in the central region of an eligible box, and the nearest such box's index."""
    radii = ((boxes[..., 2:] - boxes[..., :2]) * radius_fraction).clamp(min=CELL_SIDE * 0.6)
    offsets = ((axis[:, None, None] - (boxes[:, None, :, :2] + boxes[:, None, :, 2:]) / 2) / radii[:, None]).abs()  # (crop, axis, box, 2)
    offsets = torch.where(is_eligible[:, None, :, None], offsets, torch.inf)
    distances, box_indices = torch.maximum(offsets[:, None, :, :, 0], offsets[:, :, None, :, 1]).flatten(1, 2).min(-1)
    return distances <= 1, box_indices


def decode_cells(outputs: Tensor) -> tuple[Tensor, Tensor]:
    """Returns the logits (crop, cell) and the boxes (crop, cell, 4) of square crops."""
    centers = (create_grid(outputs.shape[2]) + outputs.shape[2] / 2).flatten(0, 1) * CELL_SIDE
    cells = outputs.float().flatten(2).transpose(1, 2)
    distances = cells[..., 1:] * BOX_UNIT
    return cells[..., 0], torch.cat([centers - distances[..., :2], centers + distances[..., 2:]], -1)


def compute_loss(outputs: Tensor, unclipped_boxes: Tensor, is_coarse: Tensor) -> tuple[Tensor, Tensor]:
    """Returns the loss, and the confidences (crop, row, column) of the cells that lie outside every person's box.

    The loss is a quality focal loss, whose target grows with the predicted box's IoU, plus IoU and L1 losses.
    """
    axis = (torch.arange(outputs.shape[2]) + 0.5) * CELL_SIDE
    logits, predicted_boxes = decode_cells(outputs)

    boxes = unclipped_boxes.clamp(0, outputs.shape[2] * CELL_SIDE)
    lengths = (unclipped_boxes[..., 2:] - unclipped_boxes[..., :2]).amax(-1)
    min_lengths = torch.where(is_coarse[:, None], MIN_COARSE_LENGTH, MIN_LENGTH)
    is_target = (compute_area(boxes) > 0.4 * compute_area(unclipped_boxes)) & (lengths >= min_lengths) & (lengths <= MAX_LENGTH)
    is_positive, box_indices = find_nearest_boxes(axis, boxes, is_target, 0.27)
    is_ignored, _ = find_nearest_boxes(axis, boxes, ~is_target & (lengths > 0) & (lengths <= MAX_IGNORED_LENGTH), 0.4)
    target_boxes = boxes.gather(1, box_indices[..., None].expand(-1, -1, 4))
    # Large boxes have more positive cells; the weights give the small ones more than their share by area.
    cell_counts = torch.zeros_like(lengths).scatter_add(1, box_indices, is_positive.float())
    weights = (6 / cell_counts.gather(1, box_indices).clamp(min=1)).sqrt() * is_positive

    iou = compute_iou(predicted_boxes, target_boxes)
    quality = (0.3 + 0.75 * iou.detach()).clamp(max=0.97) * is_positive
    focal_loss = F.binary_cross_entropy_with_logits(logits, quality, reduction="none") * (logits.sigmoid() - quality).square()
    box_loss = 1 - iou + 0.03 * (predicted_boxes - target_boxes).abs().mean(-1)
    total = 2 * (focal_loss * torch.where(is_positive, weights, ~is_ignored)).sum() + (weights * box_loss).sum()
    is_near_person, _ = find_nearest_boxes(axis, boxes, (lengths > 0) & (lengths <= MAX_IGNORED_LENGTH), 0.6)
    # The constant term keeps a small batch with few people from dominating the gradient.
    return total / (weights.sum() / 2 + 3 * len(outputs)), (logits.detach().sigmoid() * ~is_near_person).view_as(outputs[:, 0])


def compute_distillation_loss(outputs: Tensor, teacher_outputs: Tensor) -> Tensor:
    """Returns the divergence from a teacher's confidences and boxes, weighted towards the cells where either sees a person."""
    outputs, teacher_outputs = outputs.float(), teacher_outputs.float()
    logits, targets = outputs[:, 0], teacher_outputs[:, 0].sigmoid()
    cross_entropy, entropy = (F.binary_cross_entropy_with_logits(values[:, 0], targets, reduction="none") for values in (outputs, teacher_outputs))
    confidence_loss = (cross_entropy - entropy) * torch.maximum(logits.detach().sigmoid(), targets)
    box_loss = (outputs[:, 1:] - teacher_outputs[:, 1:]).abs().mean(1) * targets.square() * (targets > 0.3)
    return (4 * confidence_loss + box_loss).sum() / ((targets > 0.5).sum() / 2 + 3 * len(outputs))
