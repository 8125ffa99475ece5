"""Trains the person detector. docs/detector.md describes the procedure."""

import argparse
from pathlib import Path

import torch
from torch import Tensor

from augmentation import BatchSampler
from dataset import load_scenes
from layers import export_weights
from model import Network, compute_distillation_loss, compute_loss, load_network, save_network
from optimization import initialize_process, optimize_network, seed_generators

REGENERATION_STEP_COUNT = 1000


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("labels", type=Path, help="CSV file with the columns file, x_min, y_min, x_max, y_max")
    parser.add_argument("backgrounds", type=Path, help="such a file for the images of other cameras")
    parser.add_argument("output_directory", type=Path, help="receives weights.bin, reference.bin and checkpoint.pt")
    parser.add_argument("--checkpoint", type=Path, help="continue from this checkpoint.pt instead of random weights")
    parser.add_argument("--width", type=int, default=1, help="multiplies the channel counts of a network that starts from random weights")
    parser.add_argument("--teacher", type=Path, help="checkpoint.pt of a wider network, whose outputs are learned together with the labels")
    parser.add_argument("--minutes", type=float, default=9)
    parser.add_argument("--batch-size", type=int, default=320, help="per process; a multiple of 4")
    parser.add_argument("--crop-side", type=int, default=192, help="a multiple of 16")
    parser.add_argument("--learning-rate", type=float, default=4e-3)
    parser.add_argument("--seed", type=int, default=1)
    return parser.parse_args()


@torch.no_grad()
def export_reference(network: Network, path: Path) -> None:
    """Writes the outputs for a fixed 80x48 input in (row, column, channel) order. The Go network must reproduce them."""
    indices = torch.arange(48 * 80)
    image = (indices * 37 % 23 + indices % 80 // 9 * (indices // 80 // 7) % 5 * 26).view(1, 1, 48, 80).float()
    path.write_bytes(network.evaluate_exactly(image)[0].permute(1, 2, 0).byte().numpy().tobytes())


def main() -> None:
    arguments = parse_arguments()
    rank, process_count = initialize_process()
    seed_generators(arguments.seed)
    network = load_network(arguments.checkpoint) if arguments.checkpoint else Network(arguments.width)
    teacher = load_network(arguments.teacher).eval().requires_grad_(False) if arguments.teacher else None
    seed_generators(1000 * arguments.seed + rank)
    labelled = load_scenes(arguments.labels, slice(rank, None, process_count))
    sampler = BatchSampler(labelled, load_scenes(arguments.backgrounds), arguments.batch_size, arguments.crop_side)
    arguments.output_directory.mkdir(parents=True, exist_ok=True)

    def compute_batch_loss(step: int) -> Tensor:
        if step % REGENERATION_STEP_COUNT == REGENERATION_STEP_COUNT - 1:
            sampler.regenerate()
            if rank == 0:
                save_network(network, arguments.output_directory / "checkpoint.pt")
        crops, boxes = sampler.draw_batch()
        with torch.autocast(crops.device.type, torch.bfloat16):
            outputs = network(crops)
            teacher_outputs = teacher(crops) if teacher else None
        loss, background_confidences = compute_loss(outputs, boxes, sampler.get_coarse_mask())
        sampler.record_false_alarms(background_confidences)
        return loss / 2 + compute_distillation_loss(outputs, teacher_outputs) if teacher else loss

    optimize_network(network, compute_batch_loss, arguments.minutes * 60, arguments.learning_rate)
    if rank > 0:
        return
    torch.set_default_device("cpu")
    save_network(network.cpu(), arguments.output_directory / "checkpoint.pt")
    export_weights(network, arguments.output_directory / "weights.bin")
    export_reference(network, arguments.output_directory / "reference.bin")


if __name__ == "__main__":
    main()
