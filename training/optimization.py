"""The training loop that the person detector and the modality classifier share."""

import os
import random
import time
from collections.abc import Callable

import torch
from torch import Tensor, distributed, nn

from layers import Convolution, OutputLayer

# Processes step independently and average their parameters at this interval, so that a slow one does not stall the rest.
AVERAGING_INTERVAL_S = 3
WARMUP_FRACTION = 0.02
QUANTIZED_FRACTION = 0.06  # the end of the training, which runs with rounding and frozen normalization


def initialize_process() -> tuple[int, int]:
    """Selects the GPU if there is one. Returns this process's rank and the number of processes that torchrun started."""
    if torch.cuda.is_available():
        torch.set_default_device("cuda")
        torch.backends.cudnn.benchmark = True
    rank, process_count = int(os.environ.get("RANK", "0")), int(os.environ.get("WORLD_SIZE", "1"))
    if process_count > 1:
        distributed.init_process_group("gloo")
    return rank, process_count


def seed_generators(seed: int) -> None:
    torch.manual_seed(seed)
    random.seed(seed)


@torch.no_grad()
def average_over_processes(tensors: list[Tensor]) -> None:
    """Replaces each tensor with its mean over the processes of torchrun, if there are any."""
    if distributed.is_initialized():
        total = nn.utils.parameters_to_vector(tensors)
        distributed.all_reduce(total)
        for tensor, mean in zip(tensors, (total / distributed.get_world_size()).split([tensor.numel() for tensor in tensors])):
            tensor.copy_(mean.view_as(tensor))


def optimize_network(network: nn.Module, compute_batch_loss: Callable[[int], Tensor], duration_s: float, learning_rate: float) -> None:
    """Trains for duration_s seconds: Muon for the hidden layers' weights, AdamW for the other parameters."""
    layers = [module for module in network.modules() if isinstance(module, Convolution)]
    hidden_weights = [layer.weight for layer in layers if not isinstance(layer, OutputLayer)]
    other_parameters = [parameter for parameter in network.parameters() if parameter.ndim == 1] + [layer.weight for layer in layers if isinstance(layer, OutputLayer)]
    optimizers = [
        torch.optim.Muon(hidden_weights, weight_decay=0.05, adjust_lr_fn="match_rms_adamw"),
        torch.optim.AdamW(other_parameters, betas=(0.9, 0.98), weight_decay=0, fused=True),
    ]
    start_time, step, progress, total_loss = time.monotonic(), 0, 0.0, torch.zeros(())
    while progress < 1:
        is_quantized = progress > 1 - QUANTIZED_FRACTION
        if is_quantized != layers[0].is_quantized:
            average_over_processes([buffer for buffer in network.buffers() if buffer.is_floating_point()])
            torch.backends.cudnn.benchmark = False  # timing the float32 kernels would take much of the remaining time
            for layer in layers:
                layer.is_quantized = is_quantized
        network.zero_grad()
        loss = compute_batch_loss(step)
        loss.backward()
        if step == 0:
            average_over_processes(list(network.parameters()))
            start_time = time.monotonic()  # the first step selects the GPU's kernels
        nn.utils.clip_grad_norm_(network.parameters(), 5)
        # Without batch statistics, the network tolerates only a lower learning rate.
        rate = learning_rate * min(progress / WARMUP_FRACTION, 1) * (1 - progress) * (0.3 if is_quantized else 1)
        for optimizer in optimizers:
            optimizer.param_groups[0]["lr"] = rate
            optimizer.step()
        step, total_loss = step + 1, total_loss + loss.detach()
        if time.monotonic() - start_time > progress * duration_s + AVERAGING_INTERVAL_S:
            elapsed_s = torch.tensor(time.monotonic() - start_time, device="cpu")
            average_over_processes([elapsed_s, *network.parameters()])
            progress = elapsed_s.item() / duration_s
        if step % 500 == 0:
            print(f"step {step}, {progress:.0%}: loss {total_loss.item() / 500:.4f}", flush=True)
            total_loss.zero_()
