"""Runs trials against real field-mode processes in private network namespaces, and checks what their HTTP clients recorded."""

import argparse
import collections
import dataclasses
import functools
import json
import os
import pathlib
import random
import subprocess
import sys
import threading
import time

import field_backup_trials
import field_direct_trials
import field_finding_trials
import field_handheld_trials
import field_incident_trials
import field_load_trials
import field_loss_trials
import field_random_trials
import field_trials
import field_upgrade_trials
from checker import print_rules
from field_client import run_concurrently
from field_trial import Trial

TRIAL_VARIABLE = "SWARMNET_ISOLATED_TRIAL"
TRIALS = {
    name.removeprefix("run_"): function
    for module in (
        field_trials, field_load_trials, field_handheld_trials, field_finding_trials, field_loss_trials, field_backup_trials, field_random_trials, field_direct_trials,
        field_incident_trials, field_upgrade_trials,
    )
    for name, function in vars(module).items() if name.startswith("run_") and function.__module__ == module.__name__
}


@functools.cache
def scan_image(executable: pathlib.Path, image: str, kind: str) -> dict | None:
    completed = subprocess.run([executable, "scan", "--json", "--kind", kind, image], capture_output=True, text=True)
    return None if completed.returncode else {name: value for name, value in json.loads(completed.stdout).items() if name != "file"}


def run_trial(name: str, options: argparse.Namespace) -> bool:
    """Prints the counts of one trial, and tells whether it passed."""
    directory = options.output_directory / name
    directory.mkdir(parents=True)
    cores = sorted(os.sched_getaffinity(0))
    core = cores[options.trials.index(name) % len(cores)]  # trials that run at once must not pin their nodes to the same core
    trial = Trial(options.executable, directory, random.Random(f"{options.seed}/{name}"), options.images, core)
    trial.other_executables = {"earlier": options.earlier_executable, "later": options.later_executable}
    if options.replay_core_count:
        trial.generator.randrange(options.replay_core_count)
    threading.excepthook = lambda failure: trial.require("evidence", False, "a client thread raised %r", failure.exc_value)
    print(f"\n== {name}: {TRIALS[name].__doc__}", flush=True)
    try:
        TRIALS[name](trial)
        trial.read_final_state()
    finally:
        trial.swarm.stop()
        with open(directory / "exchanges.jsonl", "w", encoding="utf-8") as file:
            file.writelines(json.dumps(dataclasses.asdict(exchange)) + "\n" for exchange in trial.client.exchanges)
    trial.check_record(functools.partial(scan_image, options.executable))
    print_rules(trial.evidence)
    last_answers = {exchange.key: exchange for exchange in trial.client.exchanges if exchange.kind in ("job", "message")}.values()
    states = collections.Counter(" ".join(filter(None, map(answer.body.get, ("state", "reason", "code")))) for answer in last_answers)
    print("states", json.dumps(states), flush=True)
    return not trial.evidence.violations


def run_isolated_trial(name: str) -> bool:
    """Repeats this command for one trial in new namespaces, whose end also ends every node, and prints its output."""
    command = ["unshare", "--map-root-user", "--net", "--pid", "--fork", "--kill-child", "--mount-proc", sys.executable, "-B", *sys.argv]
    start_s = time.monotonic()
    completed = subprocess.run(command, env={**os.environ, TRIAL_VARIABLE: name}, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    print(f"{completed.stdout}{name} {'failed' if completed.returncode else 'passed'} in {time.monotonic() - start_s:.0f} s", flush=True)
    return not completed.returncode


def resolve_path(text: str) -> pathlib.Path:
    return pathlib.Path(text).resolve()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Exit status: 0 if all rules hold, 1 after a violation.")
    parser.add_argument("executable", type=resolve_path, help="the swarmnet binary")
    parser.add_argument("output_directory", type=resolve_path, help="gets one subdirectory per trial, which must not exist")
    parser.add_argument("--trials", nargs="+", choices=TRIALS, metavar="TRIAL", help="default: " + " ".join(TRIALS))
    parser.add_argument("--earlier-executable", type=resolve_path, help="a binary of commit 59d20f02 or later; without it, `earlier_release` is left out")
    parser.add_argument("--later-executable", type=resolve_path, help="a binary built with -tags laterformats; without it, `later_release` is left out")
    parser.add_argument("--images", nargs="+", type=resolve_path, default=[], help="further inputs of the trials `crashes` and `bad_images`")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--replay-core-count", type=int, metavar="COUNT", help="gives pinned trials the jobs and stalls that --seed had before 23e3d6b, when each first drew one of COUNT cores")
    parser.add_argument("--parallel", type=int, default=1, metavar="COUNT", help="the number of trials that run at once")
    options = parser.parse_args()
    unavailable = [f"{age}_release" for age in ("earlier", "later") if not getattr(options, f"{age}_executable")]
    if set(unavailable) & set(options.trials or ()):
        parser.error("the trials earlier_release and later_release need --earlier-executable and --later-executable")
    options.trials = options.trials or [name for name in TRIALS if name not in unavailable]
    if TRIAL_VARIABLE in os.environ:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        sys.exit(not run_trial(os.environ[TRIAL_VARIABLE], options))
    verdicts = run_concurrently(run_isolated_trial, options.trials, options.parallel)
    failed = [name for name, has_passed in zip(options.trials, verdicts) if not has_passed]
    print(f"\nFAIL: {' '.join(failed)}" if failed else "\nPASS")
    sys.exit(bool(failed))
