"""Interpolates every tensor of two checkpoints of one network. One must have been trained from the other."""

import argparse
from pathlib import Path

import torch

if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("first", type=Path)
    parser.add_argument("second", type=Path)
    parser.add_argument("output", type=Path)
    parser.add_argument("--second-weight", type=float, default=0.5)
    arguments = parser.parse_args()
    first, second = torch.load(arguments.first), torch.load(arguments.second)
    torch.save({name: torch.lerp(tensor.float(), second[name].float(), arguments.second_weight).to(tensor.dtype) for name, tensor in first.items()}, arguments.output)
