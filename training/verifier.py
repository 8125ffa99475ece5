"""The second network, which rates the boxes that the first proposes. internal/compute/person/verifier.go mirrors it."""

from pathlib import Path

import torch
import torch.nn.functional as F
from torch import Tensor, nn

from layers import ACTIVATION_STEP, MAX_ACTIVATION, Convolution, OutputLayer
from model import MIN_COARSE_LENGTH, compute_iou, decode_cells
from sampling import create_grid, draw_boolean, draw_log_uniform, draw_uniform

PATCH_SIDE = 32
STORED_SIDE = 40  # leaves a margin for rotation and scaling
MIN_LOGIT, LOGIT_STEP = -8, 1 / 8
MIN_PROPOSAL_CONFIDENCE = 0.17
MIN_PRIORITY, MAX_PRIORITY = 0.05, 0.5


def create_verifier() -> nn.Sequential:
    """The input channels are the pyramid level around a box's center, the next coarser level, and the box's mask."""
    return nn.Sequential(
        Convolution(3, 32, 4, 2),
        Convolution(32, 32, 3),
        Convolution(32, 64, 3, 2),
        Convolution(64, 64, 3),
        Convolution(64, 128, 3, 2),
        Convolution(128, 128, 3),
        Convolution(128, 128, 4, 4),
        OutputLayer(128, [0.0], [MIN_LOGIT], [LOGIT_STEP]),
    )


def load_verifier(checkpoint_path: Path) -> nn.Sequential:
    verifier = create_verifier()
    verifier.load_state_dict(torch.load(checkpoint_path, map_location=torch.get_default_device()))
    return verifier


def extract_patches(images: Tensor, crop_indices: Tensor, centers: Tensor) -> Tensor:
    padded = F.pad(images[:, 0], [STORED_SIDE // 2] * 4)
    columns, rows = (centers[:, :, None] + torch.arange(STORED_SIDE)).unbind(1)
    return padded[crop_indices[:, None, None], rows[:, :, None], columns[:, None, :]]


class ProposalBuffer:
    """A ring buffer of the first network's proposals, sampled in proportion to the verifier's last error on each."""

    def __init__(self, capacity: int) -> None:
        self.patches = torch.zeros(capacity, 2, STORED_SIDE, STORED_SIDE, dtype=torch.uint8)
        self.box_sizes, self.targets, self.priorities = torch.zeros(capacity, 2), torch.zeros(capacity), torch.zeros(capacity)
        self.added_count = 0

    def add_proposals(self, crops: Tensor, outputs: Tensor, labelled_boxes: Tensor, is_coarse: Tensor) -> None:
        """Stores the local maxima of outputs. The target rises from 0 to 1 with the box's IoU with a label."""
        logits, boxes = decode_cells(outputs)
        is_peak = (outputs[:, :1] == F.max_pool2d(outputs[:, :1], 3, 1, 1)).flatten(1) & (logits.sigmoid() > MIN_PROPOSAL_CONFIDENCE)
        is_peak &= (boxes[..., 2:] - boxes[..., :2]).amax(-1) >= MIN_COARSE_LENGTH * is_coarse[:, None]
        crop_indices, side = is_peak.nonzero()[:, 0], crops.shape[2]
        boxes = boxes[is_peak]
        iou = compute_iou(boxes[:, None].clamp(0, side), labelled_boxes[crop_indices].clamp(0, side)).amax(1)
        centers = ((boxes[:, :2] + boxes[:, 2:]) / 2).round().long().clamp(0, side)
        halved = (F.avg_pool2d(crops, 2) + 0.5).floor()
        slots = (self.added_count + torch.arange(len(boxes))) % len(self.patches)
        self.patches[slots] = torch.stack([extract_patches(crops, crop_indices, centers), extract_patches(halved, crop_indices, centers // 2)], 1).byte()
        self.box_sizes[slots], self.targets[slots] = boxes[:, 2:] - boxes[:, :2], ((iou - 0.15) / 0.25).clamp(0, 1)
        self.record_errors(slots, logits[is_peak])
        self.added_count += len(boxes)

    def record_errors(self, slots: Tensor, logits: Tensor) -> None:
        self.priorities[slots] = (logits.sigmoid() - self.targets[slots]).abs().clamp(MIN_PRIORITY, MAX_PRIORITY)

    def get_loss_weights(self, slots: Tensor) -> Tensor:
        """Returns weights with an expected mean of 1 that undo the bias of the sampling."""
        return self.priorities[: self.added_count].mean() / self.priorities[slots]

    def draw_batch(self, count: int) -> tuple[Tensor, Tensor]:
        """Returns the slots of count proposals, and the verifier's inputs with random geometry and intensity."""
        slots = torch.multinomial(self.priorities[: self.added_count], count, replacement=True)
        scales = draw_log_uniform(0.93, 1.12, count, 1) * draw_log_uniform(0.94, 1.06, count, 2)
        quarter_turns = torch.randint(4, (count,)) * draw_boolean(0.08, count)
        angles = draw_uniform(-0.15, 0.15, count) + quarter_turns * torch.pi / 2
        matrices = torch.stack([angles.cos(), -angles.sin(), angles.sin(), angles.cos()], 1).view(count, 2, 2) / scales[:, :, None]
        matrices[:, 0] *= torch.where(draw_boolean(0.5, count, 1), -1, 1)
        offsets = create_grid(PATCH_SIDE)
        grid = (offsets.view(1, -1, 2) @ matrices + draw_uniform(-0.7, 0.7, count, 1, 2)).view(count, PATCH_SIDE, PATCH_SIDE, 2)
        patches = F.grid_sample(self.patches[slots].float(), grid * (2 / STORED_SIDE), mode="bicubic", padding_mode="border", align_corners=False)
        distorted = (patches - 64) * draw_log_uniform(0.85, 1.18, count, 1, 1, 1) + draw_uniform(54, 74, count, 1, 1, 1)
        patches = (distorted * (patches > 0)).round().clamp(0, MAX_ACTIVATION)  # the padding stays zero
        box_sizes = torch.where(quarter_turns[:, None] % 2 == 1, self.box_sizes[slots].flip(1), self.box_sizes[slots]) * scales
        # The mask has the scale of the coarser level, and its outline is antialiased.
        columns, rows = (box_sizes[:, :, None] / 4 + 0.5 - offsets[0, :, 0].abs()).clamp(0, 1).unbind(1)
        return slots, torch.cat([patches, (64 * rows[:, None, :, None] * columns[:, None, None, :]).round()], 1)


def compute_verifier_loss(verifier: nn.Module, proposals: ProposalBuffer, batch_size: int) -> Tensor:
    """Returns the cross-entropy of one batch, and updates the priorities of its proposals."""
    slots, inputs = proposals.draw_batch(batch_size)
    with torch.autocast(inputs.device.type, torch.bfloat16):
        logits = verifier(inputs.contiguous(memory_format=torch.channels_last) * ACTIVATION_STEP).float().flatten()
    weights = proposals.get_loss_weights(slots)
    proposals.record_errors(slots, logits.detach())
    return F.binary_cross_entropy_with_logits(logits, proposals.targets[slots], weights)
