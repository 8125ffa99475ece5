"""Trains both networks of the person detector on the same crops. docs/detector.md describes the procedure."""

import argparse
from pathlib import Path

import torch
from torch import Tensor, nn

from augmentation import BatchSampler
from dataset import load_scenes
from model import Network, compute_distillation_loss, compute_loss, load_network, save_network
from optimization import initialize_process, optimize_network, seed_generators
from verifier import ProposalBuffer, compute_verifier_loss, create_verifier, load_verifier

REGENERATION_STEP_COUNT = 1500
BUFFERED_PROPOSAL_COUNT = 150_000
MIN_PROPOSAL_COUNT = 3000  # the verifier would memorize a smaller buffer


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("labels", type=Path, help="CSV file with the columns file, x_min, y_min, x_max, y_max")
    parser.add_argument("backgrounds", type=Path, help="such a file for the images of other cameras")
    parser.add_argument("output_directory", type=Path, help="receives checkpoint.pt and verifier.pt")
    parser.add_argument("--checkpoint", type=Path, help="continue from this checkpoint.pt instead of random weights")
    parser.add_argument("--verifier-checkpoint", type=Path, help="continue from this verifier.pt instead of random weights")
    parser.add_argument("--width", type=int, default=1, help="multiplies the channel counts of a network that starts from random weights")
    parser.add_argument("--teacher", type=Path, help="checkpoint.pt of a wider network, whose outputs are learned together with the labels")
    parser.add_argument("--proposals-per-crop", type=int, default=16, help="the ratio of the verifier's batch size to the first network's; 0 for a teacher, which needs no verifier")
    parser.add_argument("--minutes", type=float, default=9)
    parser.add_argument("--batch-size", type=int, default=320, help="per process; a multiple of 4")
    parser.add_argument("--crop-side", type=int, default=192, help="a multiple of 16")
    parser.add_argument("--learning-rate", type=float, default=4e-3)
    parser.add_argument("--seed", type=int, default=1)
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    rank, process_count = initialize_process()
    seed_generators(arguments.seed)
    network = load_network(arguments.checkpoint) if arguments.checkpoint else Network(arguments.width)
    verifier = load_verifier(arguments.verifier_checkpoint) if arguments.verifier_checkpoint else create_verifier()
    teacher = load_network(arguments.teacher).eval().requires_grad_(False) if arguments.teacher else None
    seed_generators(1000 * arguments.seed + rank)
    labelled = load_scenes(arguments.labels, slice(rank, None, process_count))
    sampler = BatchSampler(labelled, load_scenes(arguments.backgrounds), arguments.batch_size, arguments.crop_side)
    proposals = ProposalBuffer(BUFFERED_PROPOSAL_COUNT)
    arguments.output_directory.mkdir(parents=True, exist_ok=True)

    def save_checkpoints() -> None:
        save_network(network, arguments.output_directory / "checkpoint.pt")
        save_network(verifier, arguments.output_directory / "verifier.pt")

    def compute_batch_loss(step: int) -> Tensor:
        if step % REGENERATION_STEP_COUNT == REGENERATION_STEP_COUNT - 1:
            sampler.regenerate()
            if rank == 0:
                save_checkpoints()
        crops, boxes = sampler.draw_batch()
        with torch.autocast(crops.device.type, torch.bfloat16):
            outputs = network(crops)
            teacher_outputs = teacher(crops) if teacher else None
        loss, background_confidences = compute_loss(outputs, boxes, sampler.get_coarse_mask())
        sampler.record_false_alarms(background_confidences)
        if teacher:
            loss = loss / 2 + compute_distillation_loss(outputs, teacher_outputs)
        if arguments.proposals_per_crop == 0:
            return loss
        proposals.add_proposals(crops, outputs.detach(), boxes, sampler.get_coarse_mask())
        if proposals.added_count < MIN_PROPOSAL_COUNT:
            return loss
        return loss + compute_verifier_loss(verifier, proposals, arguments.proposals_per_crop * len(crops))

    optimize_network(nn.ModuleList([network, verifier]), compute_batch_loss, arguments.minutes * 60, arguments.learning_rate)
    if rank == 0:
        save_checkpoints()


if __name__ == "__main__":
    main()
