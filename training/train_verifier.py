"""Trains the verifier on the proposals of a trained first network. docs/detector.md describes the procedure."""

import argparse
from pathlib import Path

import torch
import torch.nn.functional as F
from torch import Tensor

from augmentation import BatchSampler
from dataset import load_scenes
from layers import ACTIVATION_STEP, export_weights
from model import compute_loss, load_network, save_network
from optimization import initialize_process, optimize_network, seed_generators
from verifier import ProposalBuffer, create_verifier

CROP_SIDE = 320
INITIAL_BATCH_COUNT = 60
REGENERATION_BATCH_COUNT = 400
STEPS_PER_CROP_BATCH = 8
PROPOSALS_PER_CROP = 12  # the ratio of the two batch sizes
BUFFER_BATCH_COUNT = 1500


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("labels", type=Path, help="CSV file with the columns file, x_min, y_min, x_max, y_max")
    parser.add_argument("backgrounds", type=Path, help="such a file for the images of other cameras")
    parser.add_argument("proposer", type=Path, help="checkpoint.pt of the first network")
    parser.add_argument("output_directory", type=Path, help="receives verifier.bin and verifier.pt")
    parser.add_argument("--checkpoint", type=Path, help="continue from this verifier.pt instead of random weights")
    parser.add_argument("--minutes", type=float, default=30)
    parser.add_argument("--batch-size", type=int, default=96, help="per process; a multiple of 48")
    parser.add_argument("--learning-rate", type=float, default=4e-3)
    parser.add_argument("--seed", type=int, default=1)
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    rank, process_count = initialize_process()
    seed_generators(arguments.seed)
    proposer, verifier = load_network(arguments.proposer).eval(), create_verifier()
    if arguments.checkpoint:
        verifier.load_state_dict(torch.load(arguments.checkpoint))
    seed_generators(1000 * arguments.seed + rank)
    labelled = load_scenes(arguments.labels, slice(rank, None, process_count))
    sampler = BatchSampler(labelled, load_scenes(arguments.backgrounds), arguments.batch_size // PROPOSALS_PER_CROP, CROP_SIDE)
    proposals = ProposalBuffer(BUFFER_BATCH_COUNT * arguments.batch_size)

    @torch.no_grad()
    def collect_proposals() -> None:
        crops, boxes = sampler.draw_batch()
        with torch.autocast(crops.device.type, torch.bfloat16):
            outputs = proposer(crops)
        sampler.record_false_alarms(compute_loss(outputs, boxes, sampler.get_coarse_mask())[1])
        proposals.add_proposals(crops, outputs, boxes, sampler.get_coarse_mask())

    def compute_batch_loss(step: int) -> Tensor:
        if (step + 1) % (REGENERATION_BATCH_COUNT * STEPS_PER_CROP_BATCH) == 0:
            sampler.regenerate()
        if step % STEPS_PER_CROP_BATCH == 0:
            collect_proposals()
        slots, inputs = proposals.draw_batch(arguments.batch_size)
        with torch.autocast(inputs.device.type, torch.bfloat16):
            logits = verifier(inputs.contiguous(memory_format=torch.channels_last) * ACTIVATION_STEP).float().flatten()
        weights = proposals.get_loss_weights(slots)
        proposals.record_errors(slots, logits.detach())
        return F.binary_cross_entropy_with_logits(logits, proposals.targets[slots], weights)

    for _ in range(INITIAL_BATCH_COUNT):
        collect_proposals()
    optimize_network(verifier, compute_batch_loss, arguments.minutes * 60, arguments.learning_rate)
    if rank == 0:
        arguments.output_directory.mkdir(parents=True, exist_ok=True)
        save_network(verifier, arguments.output_directory / "verifier.pt")
        export_weights(verifier, arguments.output_directory / "verifier.bin")


if __name__ == "__main__":
    main()
