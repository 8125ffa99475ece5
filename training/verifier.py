"""The second network, which rates the boxes that the first proposes. internal/compute/person/verifier.go mirrors it."""

from pathlib import Path

import torch
import torch.nn.functional as F
from torch import Tensor, nn

from layers import ACTIVATION_STEP, Convolution, OutputLayer
from model import MIN_COARSE_LENGTH, compute_iou, decode_cells, halve_images

PATCH_SIDE, MASK_LEVEL = 32, 64
MIN_LOGIT, LOGIT_STEP = -8, 1 / 8
PROPOSALS_PER_CROP = 3
LOGIT_NOISE = 0.3  # varies which cell of an object is its peak
MIN_TARGET, MAX_TARGET = 0.005, 0.99


def create_verifier() -> nn.Sequential:
    """The input channels are the pyramid level around a box's center, the next coarser level, and the box's mask."""
    return nn.Sequential(
        Convolution(3, 64, 4, 2),
        Convolution(64, 64, 3),
        Convolution(64, 128, 3, 2),
        Convolution(128, 128, 3),
        Convolution(128, 192, 3, 2),
        Convolution(192, 192, 3),
        Convolution(192, 128, 4, 4),
        OutputLayer(128, [0.0], [MIN_LOGIT], [LOGIT_STEP]),
    )


def load_verifier(checkpoint_path: Path) -> nn.Sequential:
    verifier = create_verifier()
    verifier.load_state_dict(torch.load(checkpoint_path, map_location=torch.get_default_device()))
    return verifier


def extract_patches(images: Tensor, crop_indices: Tensor, centers: Tensor) -> Tensor:
    padded = F.pad(images[:, 0], [PATCH_SIDE // 2] * 4)
    columns, rows = (centers[:, :, None] + torch.arange(PATCH_SIDE)).unbind(1)
    return padded[crop_indices[:, None, None], rows[:, :, None], columns[:, None, :]]


def select_proposals(outputs: Tensor, is_coarse: Tensor) -> tuple[Tensor, Tensor]:
    """Returns the crop indices and the boxes of the highest local maxima in a batch of the first network's outputs."""
    _, boxes = decode_cells(outputs)
    logits = outputs[:, :1].float() + LOGIT_NOISE * torch.randn(outputs[:, :1].shape)
    is_peak = (logits == F.max_pool2d(logits, 3, 1, 1)).flatten(1)
    is_peak &= (boxes[..., 2:] - boxes[..., :2]).amax(-1) >= MIN_COARSE_LENGTH * is_coarse[:, None]
    indices = torch.where(is_peak, logits.flatten(1), -torch.inf).flatten().topk(PROPOSALS_PER_CROP * len(outputs), sorted=False).indices
    return indices // boxes.shape[1], boxes.flatten(0, 1)[indices]


def compute_verifier_loss(verifier: nn.Module, crops: Tensor, outputs: Tensor, labelled_boxes: Tensor, is_coarse: Tensor) -> Tensor:
    """Returns the cross-entropy on the proposals in outputs. The target rises from 0 to 1 with a box's IoU with a label."""
    crop_indices, boxes = select_proposals(outputs, is_coarse)
    side = crops.shape[2]
    iou = compute_iou(boxes[:, None].clamp(0, side), labelled_boxes[crop_indices].clamp(0, side)).amax(1)
    centers = ((boxes[:, :2] + boxes[:, 2:]) / 2).round().long().clamp(0, side)
    # The mask has the scale of the coarser level, and its outline is antialiased.
    offsets = (torch.arange(PATCH_SIDE) + 0.5 - PATCH_SIDE / 2).abs()
    columns, rows = ((boxes[:, 2:] - boxes[:, :2])[:, :, None] / 4 + 0.5 - offsets).clamp(0, 1).unbind(1)
    masks = (MASK_LEVEL * rows[:, :, None] * columns[:, None, :]).floor()
    inputs = torch.stack([extract_patches(crops, crop_indices, centers), extract_patches(halve_images(crops), crop_indices, centers // 2), masks], -1)
    with torch.autocast(inputs.device.type, torch.bfloat16):
        logits = verifier(inputs.permute(0, 3, 1, 2) * ACTIVATION_STEP).float().flatten()
    return F.binary_cross_entropy_with_logits(logits, ((iou - 0.15) / 0.3).clamp(MIN_TARGET, MAX_TARGET))
