"""The training loop that the person detector and the modality classifier share."""

import os
import random
import time
from collections.abc import Callable
from functools import partial

import torch
from torch import Tensor, distributed, nn

from layers import Convolution, OutputLayer

# Processes step independently and average their parameters at this interval, so that a slow one does not stall the rest.
# The learning rate is constant within an interval.
INTERVAL_S = 4
WARMUP_FRACTION = 0.03
QUANTIZED_FRACTION = 0.04  # the end of the training, which runs with rounding and frozen normalization


def initialize_process() -> tuple[int, int]:
    """Selects the GPU if there is one. Returns this process's rank and the number of processes that torchrun started."""
    if torch.cuda.is_available():
        torch.set_default_device("cuda")
        torch.cuda.set_stream(torch.cuda.Stream())  # the default stream cannot be captured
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


def capture_graph(run_step: Callable[[], None], previous_graph: torch.cuda.CUDAGraph | None) -> torch.cuda.CUDAGraph:
    """Records the kernels of run_step without running them. The graph reuses the memory of previous_graph."""
    torch.cuda.synchronize()
    graph = torch.cuda.CUDAGraph()
    graph.capture_begin(pool=previous_graph.pool() if previous_graph else None)
    run_step()
    graph.capture_end()
    return graph


def optimize_network(
    network: nn.Module, compute_batch_loss: Callable[[], Tensor], duration_s: float, learning_rate: float, finish_interval: Callable[[int], None] = lambda _: None
) -> None:
    """Trains for duration_s seconds: Muon for the hidden layers' weights, AdamW for the other parameters.

    finish_interval receives the number of steps so far. On a GPU, each interval replays one CUDA graph, so
    compute_batch_loss must not copy to or from the host, and must update its state in place.
    """
    layers = [module for module in network.modules() if isinstance(module, Convolution)]
    hidden_weights = [layer.weight for layer in layers if not isinstance(layer, OutputLayer)]
    other_parameters = [parameter for parameter in network.parameters() if parameter.ndim == 1] + [layer.weight for layer in layers if isinstance(layer, OutputLayer)]
    total_loss = torch.zeros(())
    optimizers = [
        torch.optim.Muon(hidden_weights, weight_decay=0.05, adjust_lr_fn="match_rms_adamw"),
        torch.optim.AdamW(other_parameters, betas=(0.9, 0.98), weight_decay=0, fused=True, capturable=total_loss.is_cuda),
    ]

    def run_step(rate: float) -> None:
        loss = compute_batch_loss()
        loss.backward()
        nn.utils.clip_grad_norm_(network.parameters(), 5)
        for optimizer in optimizers:
            optimizer.param_groups[0]["lr"] = rate
            optimizer.step()
        network.zero_grad()
        total_loss.add_(loss.detach())

    start_time, elapsed_s, total_step_count, graph = time.monotonic(), 0.0, 0, None
    while elapsed_s < duration_s:
        end_s = min(elapsed_s + INTERVAL_S, duration_s)
        progress = (elapsed_s + end_s) / 2 / duration_s
        is_quantized = progress > 1 - QUANTIZED_FRACTION
        if is_quantized != layers[0].is_quantized:
            average_over_processes([buffer for buffer in network.buffers() if buffer.is_floating_point()])
            for layer in layers:
                layer.is_quantized = is_quantized
        # Without batch statistics, the network tolerates only a lower learning rate.
        rate = learning_rate * min(progress / WARMUP_FRACTION, 1) * (1 - progress) * (0.3 if is_quantized else 1)
        run_step(rate)  # also initializes the kernels and the optimizers' state, which a capture cannot
        if total_loss.is_cuda:
            graph = capture_graph(partial(run_step, rate), graph)
        step_count = 1
        while time.monotonic() - start_time < end_s:
            if graph:
                graph.replay()
                torch.cuda.synchronize()
            else:
                run_step(rate)
            step_count += 1
        mean_elapsed_s = torch.tensor(time.monotonic() - start_time)
        average_over_processes([mean_elapsed_s, *network.parameters()])
        elapsed_s, total_step_count = mean_elapsed_s.item(), total_step_count + step_count
        if not distributed.is_initialized() or distributed.get_rank() == 0:
            print(f"step {total_step_count}, {elapsed_s:.0f} s: loss {total_loss.item() / step_count:.4f}", flush=True)
        total_loss.zero_()
        finish_interval(total_step_count)
