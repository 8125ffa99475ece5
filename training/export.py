"""Converts the person detector's checkpoints to the integer weights that the Go package embeds."""

import argparse
from pathlib import Path

import torch

from layers import export_weights
from model import Network, load_network
from verifier import load_verifier


@torch.no_grad()
def export_reference(network: Network, path: Path) -> None:
    """Writes the outputs for a fixed 80x48 input in (row, column, channel) order. The Go network must reproduce them."""
    indices = torch.arange(48 * 80)
    image = (indices * 37 % 23 + indices % 80 // 9 * (indices // 80 // 7) % 5 * 26).view(1, 1, 48, 80).float()
    path.write_bytes(network.evaluate_exactly(image)[0].permute(1, 2, 0).byte().numpy().tobytes())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("checkpoint_directory", type=Path, help="contains checkpoint.pt and verifier.pt")
    parser.add_argument("package_directory", type=Path, help="receives weights.bin, verifier.bin and testdata/reference.bin")
    arguments = parser.parse_args()
    network = load_network(arguments.checkpoint_directory / "checkpoint.pt")
    export_weights(network, arguments.package_directory / "weights.bin")
    export_weights(load_verifier(arguments.checkpoint_directory / "verifier.pt"), arguments.package_directory / "verifier.bin")
    export_reference(network, arguments.package_directory / "testdata" / "reference.bin")


if __name__ == "__main__":
    main()
