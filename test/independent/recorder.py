"""Starts `swarmnet up SCENARIO --load`, drives each handheld over HTTP from its own process, and records what the clients see."""

import argparse
import collections.abc
import ctypes
import json
import multiprocessing
import os
import pathlib
import re
import signal
import subprocess
import threading
import time
import urllib.request

from clients import DRAIN_TIMEOUT_S, HTTP_TIMEOUT_S, Handheld, Session, run_client
from recording import TranscriptWriter, start_thread
from transcript import TRANSCRIPT_DIRECTORY_NAME

FAULT_LINE = re.compile(r"fault: (\w+) \[(.*)\](?: disk=(\w*))?")
START_TIMEOUT_S, FINAL_READ_TIMEOUT_S = 60, 120
READER_COUNT = 4
PROCESSES = multiprocessing.get_context("forkserver")  # a plain fork is unsafe beside threads


class Recorder:
    """Records the launcher's faults, and runs the client processes."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.options, self.is_ready = options, threading.Event()
        self.writer = TranscriptWriter(options.output_directory, "launcher", time.monotonic())
        self.handhelds: dict[str, Handheld] = {}
        self.processes: list[multiprocessing.process.BaseProcess] = []

    def read_launcher_output(self, output: collections.abc.Iterable[str]) -> None:
        for line in output:
            if line.startswith("The swarm is up"):
                self.is_ready.set()
            elif line.startswith(("error:", "warning:")):
                self.writer.write_entry("launcher_problem", text=line.strip())
            elif match := FAULT_LINE.match(line):
                kind, nodes = match[1], match[2].split()
                self.writer.write_entry("fault", fault_kind=kind, nodes=nodes, disk=match[3])
                if kind in ("kill_handhelds", "restart_handhelds"):
                    for handheld in filter(None, map(self.handhelds.get, nodes)):
                        handheld.is_running.value = kind == "restart_handhelds"

    def find_handhelds(self, profile_path: pathlib.Path) -> None:
        opener, contacts = urllib.request.build_opener(urllib.request.ProxyHandler({})), []
        for endpoint in json.loads(profile_path.read_text())["endpoints"]:
            request = urllib.request.Request(endpoint["url"] + "/v1/handhelds", headers={"Authorization": f"Bearer {endpoint['token']}"})
            with opener.open(request, timeout=HTTP_TIMEOUT_S) as response:
                for status in json.load(response)["handhelds"]:
                    contacts.append({name: status.get(name) for name in ("id", "team", "command_post")})
                    is_running = PROCESSES.RawValue(ctypes.c_bool, True)
                    self.handhelds[status["id"]] = Handheld(request.host, endpoint["token"], status["team"], is_running)
        self.writer.write_entry("roster", contacts=contacts)

    def run_clients(self) -> None:
        session = Session(
            self.options.seed, self.options.output_directory, self.writer.origin_s, time.monotonic() + self.options.duration,
            self.handhelds, PROCESSES.RawValue(ctypes.c_double), PROCESSES.Semaphore(READER_COUNT),
        )
        PROCESSES.set_forkserver_preload(["__main__", "clients"])
        for handheld_id in self.handhelds:
            self.processes.append(PROCESSES.Process(target=run_client, args=(session, handheld_id), daemon=True))
            self.processes[-1].start()
        for process in self.processes:
            process.join(max(0, session.load_end_s + DRAIN_TIMEOUT_S + FINAL_READ_TIMEOUT_S - time.monotonic()))

    def stop_clients(self) -> None:
        """Ends the clients that have not finished. Their transcripts lack the `end` entry, which the checker reports."""
        for process in filter(multiprocessing.Process.is_alive, self.processes):
            process.kill()
        self.writer.close()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("executable", help="the swarmnet binary")
    parser.add_argument("output_directory", type=pathlib.Path, help="must not exist")
    parser.add_argument("--scenario", default=pathlib.Path(__file__).with_name("scenario.yaml"))
    parser.add_argument("--seed", type=int, default=1, help="of the scenario and of the clients")
    parser.add_argument("--duration", type=int, default=60, help="seconds of load")
    options = parser.parse_args()
    if options.output_directory.exists():
        parser.error(f"{options.output_directory} exists")
    (options.output_directory / TRANSCRIPT_DIRECTORY_NAME).mkdir(parents=True)
    profile_path = options.output_directory / "profile.json"
    command = [options.executable, "up", options.scenario, "--load", f"--seed={options.seed}", f"--duration={options.duration}s"]
    environment = {**os.environ, "SWARMNET_PROFILE": str(profile_path)}
    recorder = Recorder(options)
    with subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as launcher:
        reader = start_thread(recorder.read_launcher_output, launcher.stdout)
        try:
            if not recorder.is_ready.wait(START_TIMEOUT_S):
                parser.exit(2, f"the swarm was not up after {START_TIMEOUT_S} s; run {' '.join(map(str, command))}\n")
            recorder.find_handhelds(profile_path)
            recorder.run_clients()
        finally:
            recorder.stop_clients()
            launcher.send_signal(signal.SIGTERM)
            reader.join()
