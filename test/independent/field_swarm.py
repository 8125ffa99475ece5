"""Runs real `swarmnet drone` and `swarmnet handhelds` processes on loopback addresses of a private network namespace."""

import collections
import collections.abc
import itertools
import json
import math
import os
import pathlib
import shutil
import signal
import subprocess
import time

RADIO_PORT, HTTP_BASE_PORT = 7447, 8000
START_TIMEOUT_S, POLL_INTERVAL_S = 60, 0.05
TEAM_SIZE = 3
LINK_QUEUE_MS = 500
ORIGIN = (-6.16, 35.75)  # latitude and longitude
METERS_PER_DEGREE = 111_195


def wait_until(condition: collections.abc.Callable[[], object], timeout_s: float) -> bool:
    deadline_s = time.monotonic() + timeout_s
    while not (is_met := bool(condition())) and time.monotonic() < deadline_s:
        time.sleep(POLL_INTERVAL_S)
    return is_met


def convert_to_position(east_m: float) -> dict[str, float]:
    return {"latitude": ORIGIN[0], "longitude": ORIGIN[1] + east_m / METERS_PER_DEGREE / math.cos(math.radians(ORIGIN[0]))}


def get_handheld(person: str) -> str:
    """A person is a handheld's owner, such as h0, or a phone, such as Ana@h0."""
    return person.rpartition("@")[2]


def get_node_index(node: str) -> int:
    return int(node[1:]) + (1 if node[0] == "d" else 101)


def get_radio_address(node: str) -> str:
    return f"127.0.1.{get_node_index(node)}"


def get_http_port(node: str) -> int:
    """Returns the port of a handheld's API or of a drone's monitor."""
    return HTTP_BASE_PORT + get_node_index(node)


class FieldSwarm:
    """Nodes have default settings and no position. All are in range of each other until set_links is called."""

    def __init__(self, executable: pathlib.Path, directory: pathlib.Path, drone_count: int, handheld_count: int, has_command_post: bool) -> None:
        """With has_command_post, the last handheld is a command post."""
        self.executable, self.directory = executable, directory
        self.drones, self.handhelds = [f"d{index}" for index in range(drone_count)], [f"h{index}" for index in range(handheld_count)]
        self.has_direct_links = False  # handhelds that start from now on are in range of each other too
        self.executables: dict[str, pathlib.Path] = {}  # of the nodes that do not start with executable
        self.processes: dict[str, subprocess.Popen] = {}
        self.starts_s: dict[str, list[float]] = collections.defaultdict(list)
        rows = [f"rescuer{index},team{index // TEAM_SIZE},handheld\n" for index in range(handheld_count)]
        if has_command_post:
            rows[-1] = "post,,command-post\n"
        (directory / "devices.csv").write_text("".join(["callsign,team,role\n", *rows]))
        self.require_command("init", "--origin=%f,%f" % ORIGIN, f"--drones={drone_count}", "--devices=devices.csv")
        self.require_command("export")
        subprocess.run(["nft", "flush ruleset"], check=True)

    def run_command(self, *arguments: str, handheld: str = "none") -> subprocess.CompletedProcess:
        return subprocess.run([self.executable, *arguments], cwd=self.directory, env=self.get_environment(handheld), capture_output=True, text=True)

    def require_command(self, *arguments: str) -> None:
        if (completed := self.run_command(*arguments)).returncode:
            raise RuntimeError(f"swarmnet {arguments} exited with {completed.returncode}: {completed.stderr}")

    def get_environment(self, node: str) -> dict[str, str]:
        return {**os.environ, "SWARMNET_PROFILE": str(self.directory / f"{node}.profile")}

    def get_data_directory(self, node: str) -> pathlib.Path:
        return self.directory / "data" / node

    def get_token(self, handheld: str) -> str:
        return (self.get_data_directory(handheld) / "api.token").read_text().strip()

    def start_node(self, node: str, **settings: object) -> None:
        """settings are further keys of the configuration file."""
        def list_addresses(nodes: list[str]) -> list[str]:
            return [f"{get_radio_address(other)}:{RADIO_PORT}" for other in nodes if other != node]

        is_drone, http_address = node in self.drones, f"127.0.0.1:{get_http_port(node)}"
        access_peers = self.handhelds if is_drone else self.drones + (self.handhelds if self.has_direct_links else [])
        radio = {"listen": f"{get_radio_address(node)}:{RADIO_PORT}", "access_peers": list_addresses(access_peers)}
        if is_drone:
            radio["mesh_peers"] = list_addresses(self.drones)
        configuration = {"mission_directory": f"export/{node}", "data_directory": f"data/{node}", "radio": radio, **settings}
        configuration.update({"monitor": http_address} if is_drone else {"api": {"address": http_address}})
        (self.directory / f"{node}.yaml").write_text(json.dumps(configuration))
        self.starts_s[node].append(time.monotonic())
        with open(self.directory / f"{node}.log", "a", encoding="utf-8") as log:
            command = [self.executables.get(node, self.executable), "drone" if is_drone else "handhelds", "--config", f"{node}.yaml"]
            self.processes[node] = subprocess.Popen(command, cwd=self.directory, env=self.get_environment(node), stdout=log, stderr=log)
        if not is_drone and not wait_until((self.directory / f"{node}.profile").exists, START_TIMEOUT_S):
            raise TimeoutError(f"{node} did not start within {START_TIMEOUT_S} s; see {node}.log")

    def kill_node(self, node: str) -> None:
        process = self.processes.pop(node)
        process.kill()
        process.wait()
        (self.directory / f"{node}.profile").unlink(missing_ok=True)

    def stop_node(self, node: str) -> int:
        """Sends SIGTERM, and returns the exit status."""
        self.processes[node].terminate()
        exit_status = self.processes[node].wait()
        self.kill_node(node)
        return exit_status

    def copy_disk(self, node: str) -> pathlib.Path:
        """Returns a copy of the disk of a running node, as a power cut would leave it."""
        process = self.processes[node]
        process.send_signal(signal.SIGSTOP)
        os.waitpid(process.pid, os.WUNTRACED)
        copy = shutil.copytree(self.get_data_directory(node), self.directory / f"{node}.copy")
        process.send_signal(signal.SIGCONT)
        return copy

    def restore_disk(self, node: str, copy: pathlib.Path) -> None:
        shutil.rmtree(self.get_data_directory(node))
        copy.rename(self.get_data_directory(node))

    def make_backup(self, node: str) -> pathlib.Path:
        path, token_path = self.directory / f"{node}.backup", self.get_data_directory(node) / "api.token"
        self.require_command("backup", f"--api=127.0.0.1:{get_http_port(node)}", f"--token-file={token_path}", str(path))
        return path

    def replace_disk(self, node: str, backup: pathlib.Path | None) -> None:
        """Leaves a stopped node with the restored backup, or without a disk."""
        shutil.rmtree(self.get_data_directory(node))
        if backup:
            self.require_command("restore", str(backup), str(self.get_data_directory(node)))

    def mount_small_disk(self, node: str, size_mib: int) -> None:
        """Must precede the node's first start. The mount ends with the trial's namespace."""
        self.get_data_directory(node).mkdir(parents=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size_mib}m,mode=700", "tmpfs", self.get_data_directory(node)], check=True)

    def wipe_drone(self, drone: str) -> None:
        self.kill_node(drone)
        shutil.rmtree(self.get_data_directory(drone))
        self.start_node(drone)

    def set_links(self, links: str | None) -> None:
        """Drops the packets of all pairs except links, such as "h0-d0 d0-d1". None links all pairs."""
        rules = "flush ruleset\n"
        if links is not None:
            pairs = [pair for link in links.split() for pair in itertools.permutations(map(get_radio_address, link.split("-")))]
            accepted = "".join(f"ip saddr {source} ip daddr {destination} accept; " for source, destination in pairs)
            rules += f"table ip air {{ chain input {{ type filter hook input priority 0; {accepted}udp dport {RADIO_PORT} drop; }}; }}\n"
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)

    def limit_link_rate(self, rate_kbit: int | None) -> None:
        """Gives each direction of each link rate_kbit, with a queue of LINK_QUEUE_MS. None removes the limit. HTTP is not limited."""
        commands = ["qdisc delete dev lo root"] if rate_kbit is None else ["qdisc add dev lo root handle 1: htb"]
        pairs = itertools.permutations(map(get_radio_address, self.drones + self.handhelds), 2) if rate_kbit else ()
        for index, (source, destination) in enumerate(pairs, 1):
            commands += [
                f"class add dev lo parent 1: classid 1:{index:x} htb rate 10gbit quantum 1500",
                f"qdisc add dev lo parent 1:{index:x} tbf rate {rate_kbit}kbit burst 3000 latency {LINK_QUEUE_MS}ms",  # tbf splits batches into packets
                f"filter add dev lo parent 1: protocol ip prio 1 u32 match ip src {source} match ip dst {destination} flowid 1:{index:x}",
            ]
        subprocess.run(["tc", "-batch", "-"], input="\n".join(commands), text=True, check=True)

    def list_process_ids(self) -> list[int]:
        """Returns the IDs of the nodes' processes and of their scan processes."""
        node_ids = [process.pid for process in self.processes.values()]
        paths = [path for node_id in node_ids for path in pathlib.Path(f"/proc/{node_id}/task").glob("*/children")]
        return node_ids + [int(child_id) for path in paths for child_id in path.read_text().split()]

    def list_exited_nodes(self) -> list[str]:
        return [node for node, process in self.processes.items() if process.poll() is not None]

    def stop(self) -> None:
        for node in list(self.processes):
            self.kill_node(node)
        shutil.rmtree(self.directory / "data", ignore_errors=True)
