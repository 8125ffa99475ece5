"""The field trials of several losses at once, of the inbox's flags, of the all-hands log and of jobs whose drones are silent."""

import itertools
import time

from field_client import Exchange, run_concurrently
from field_rules import REFUSAL_LIMIT_S
from field_swarm import convert_to_position, wait_until
from field_trial import DELIVERY_TIMEOUT_S, DISCOVERY_S, Trial
from field_trials import MAYDAY_LIMIT_S, REPAIR_S, require_message_state, require_success, wait_for_acceptance
from images import generate_float_image

THIRD_COPY_LIMIT_S = 20
BLOCKED_S = 30  # of coverage, after which a message is `early`
ISLANDS = "d0-d1 d2-d3"


def link_all(*groups: list[str]) -> str:
    """Returns the links among the nodes of each group."""
    return " ".join("-".join(pair) for group in groups for pair in itertools.combinations(group, 2))


def wait_for_third_copies(trial: Trial, messages: list[Exchange], timeout_s: float = THIRD_COPY_LIMIT_S) -> list[dict]:
    """Returns the status of each message as soon as all have three copies."""
    statuses = {message.key: message.body for message in messages}

    def read_statuses() -> bool:
        for message in messages:
            if statuses[message.key]["copies"] < 3:
                statuses[message.key] = trial.client.wait_for_message(message, "stored", 0).body
        return all(status["copies"] == 3 for status in statuses.values())

    trial.require("third-copy", wait_until(read_statuses, timeout_s), "a message of %s has fewer than three copies after %d s", messages[0].node, timeout_s)
    return list(statuses.values())


def destroy_nodes(trial: Trial, nodes: list[str]) -> None:
    """Kills the nodes at once, and deletes their disks."""
    run_concurrently(trial.swarm.kill_node, nodes)
    for node in nodes:
        trial.swarm.replace_disk(node, None)
    trial.faults.destroyed.update(set(nodes) & set(trial.swarm.handhelds))


def wait_for_entries(trial: Trial, person: str, messages: list[Exchange], timeout_s: float = DELIVERY_TIMEOUT_S) -> list[dict]:
    """Follows the inbox of person until it has had an entry of each message, and returns the new entries of those messages."""
    ids, entries = {message.body["id"] for message in messages}, []

    def read_entries() -> bool:
        entries.extend(entry for entry in trial.client.follow_inbox(person) if entry["id"] in ids)
        return {entry["id"] for entry in entries} == ids

    trial.require("P3-no-loss", wait_until(read_entries, timeout_s), "%s lacks messages after %d s", person, timeout_s)
    return entries


def require_flags(trial: Trial, entries: list[dict], *expected: str | None) -> None:
    actual = [entry.get("flag") or ("was_early" if entry.get("was_early") else None) for entry in entries]
    trial.require("P3-flag", actual == list(expected), "the entries have the flags %s, expected %s", actual, expected)


def send_waiting_messages(trial: Trial, sender: str, recipient: str) -> list[Exchange]:
    return [trial.client.send_message(sender, recipient, trial.generator.choice([100, 100, 3000, 48_000]), is_mayday=index == 30) for index in range(60)]


def run_two_holders(trial: Trial) -> None:
    """Destroys each sender and two drones at once, as soon as its messages to an absent handheld show three copies."""
    (swarm, client), messages = trial.start_swarm(5, 4, absent=("h0",)), []
    for index, sender in enumerate(swarm.handhelds[1:]):
        time.sleep(REPAIR_S if index else 0)  # the earlier messages need their third copies again
        messages += (latest := send_waiting_messages(trial, sender, "h0"))
        drones = trial.generator.choice(wait_for_third_copies(trial, latest))["drones"]
        destroy_nodes(trial, [sender, *drones])
        run_concurrently(swarm.start_node, drones)
    swarm.start_node("h0")
    wait_for_entries(trial, "h0", messages)


def run_region(trial: Trial) -> None:
    """Destroys a sender and all six drones within 2 km, as soon as its messages and its maydays show three copies. Three drones are farther away."""
    east_positions_m = {"d0": -300, "d1": 0, "d2": 300, "d3": 1200, "d4": 2400, "d5": 3600, "d6": 4800, "d7": 6000, "d8": 6300}
    links = link_all(["h0", "d0", "d1", "d2", "d3"], ["h1", "h2", "d6", "d7", "d8"]) + " d3-d4 d4-d5 d5-d6"
    swarm, client = trial.start_swarm(9, 3, absent=("h1", "h2", *east_positions_m), links=links)
    for drone, east_m in east_positions_m.items():
        swarm.start_node(drone, position=convert_to_position(east_m))
    time.sleep(DISCOVERY_S)
    messages = send_waiting_messages(trial, "h0", "h1")
    wait_for_third_copies(trial, messages)
    maydays = [client.send_message("h0", addressee, is_mayday=True) for addressee in ("h2", "all")]
    wait_for_third_copies(trial, maydays, MAYDAY_LIMIT_S)
    destroy_nodes(trial, ["h0", *swarm.drones[:6]])
    run_concurrently(swarm.start_node, ["h1", "h2"])
    wait_for_entries(trial, "h1", messages + maydays[1:])
    wait_for_entries(trial, "h2", maydays)


def run_early(trial: Trial) -> None:
    """A destroyed sender has stored its first message in one partition, and two more in the recipient's. The partitions then join."""
    swarm, client = trial.start_swarm(4, 2, absent=("h1",), links=ISLANDS + " h0-d0 h0-d1")
    trial.faults.blocked_senders.add("h0")
    first = client.send_message("h0", "h1", query="until=stored&wait=20s")
    swarm.set_links(ISLANDS + " h0-d2 h0-d3 h1-d2 h1-d3")
    time.sleep(DISCOVERY_S)
    later = [client.send_message("h0", "h1", query="until=stored&wait=30s") for _ in range(2)]
    for message in (first, *later):
        require_message_state(trial, "setup", message, "stored")
    destroy_nodes(trial, ["h0"])
    swarm.start_node("h1")
    require_flags(trial, wait_for_entries(trial, "h1", later, BLOCKED_S + 15), "early", "early")
    trial.require("P3-flag", trial.swarm.starts_s["h1"][-1] + BLOCKED_S - 1 <= time.monotonic(), "the messages were early after less than %d s", BLOCKED_S)
    swarm.kill_node("h1")
    swarm.start_node("h1")
    swarm.set_links(None)
    require_flags(trial, wait_for_entries(trial, "h1", [first, *later]), None, "was_early", "was_early")


def run_late(trial: Trial) -> None:
    """A sender stores messages in a partition and loses its disk. Its next message arrives first."""
    swarm, client = trial.start_swarm(4, 2, links=ISLANDS + " h0-d0 h0-d1 h1-d2 h1-d3")
    overtaken = [client.send_message("h0", "h1", query="until=stored&wait=20s") for _ in range(3)]
    swarm.set_links(ISLANDS + " h1-d2 h1-d3")
    trial.replace_disk("h0", None)
    swarm.set_links(ISLANDS + " h0-d2 h0-d3 h1-d2 h1-d3")
    swarm.start_node("h0")
    require_flags(trial, wait_for_entries(trial, "h1", [client.send_message("h0", "h1")]), None)
    swarm.set_links(None)
    require_flags(trial, wait_for_entries(trial, "h1", overtaken), "late", "late", "late")
    require_flags(trial, wait_for_entries(trial, "h1", [client.send_message("h0", "h1")]), None)


def run_maybe_repeat(trial: Trial) -> None:
    """A recipient gets messages from their sender while their drones are in a partition. It is restored from a backup, and meets only those drones."""
    swarm, client = trial.start_swarm(4, 2, links=ISLANDS + " h0-d0 h0-d1 h1-d2 h1-d3")
    backup = swarm.make_backup("h1")
    messages = [client.send_message("h0", "h1", query="until=stored&wait=20s") for _ in range(3)]
    swarm.set_links(ISLANDS + " h0-d2 h0-d3 h1-d2 h1-d3")
    require_flags(trial, wait_for_entries(trial, "h1", messages), None, None, None)
    require_message_state(trial, "setup", client.wait_for_message(messages[-1], "delivered", 20), "delivered")
    swarm.set_links(ISLANDS)
    trial.replace_disk("h1", backup)
    swarm.set_links(ISLANDS + " h1-d0 h1-d1")
    swarm.start_node("h1")
    entries = wait_for_entries(trial, "h1", messages)
    require_flags(trial, entries, None, None, None)  # no drone in reach has a receipt, so they may be first deliveries
    trial.require("P3-flag", all(entry.get("maybe_repeat") for entry in entries), "a message arrived again without the label maybe_repeat")
    swarm.set_links(None)
    entries = wait_for_entries(trial, "h1", [client.send_message("h0", "h1")])
    require_flags(trial, entries, None)
    trial.require("P3-flag", not entries[0].get("maybe_repeat"), "a message that was sent after the restore has the label maybe_repeat")


def run_all_hands(trial: Trial) -> None:
    """Two destroyed senders have mixed direct and all-hands messages. Every drone is wiped in turn, and only one then reaches each returning handheld."""
    swarm, client = trial.start_swarm(4, 5, absent=("h3", "h4"))
    messages = {"h3": [], "h4": []}
    for sender in ("h0", "h1"):
        for index in range(80):
            addressee = "all" if index % 20 == 19 else trial.generator.choice(["all", "all", "h3"])
            messages["h3"].append(client.send_message(sender, addressee, trial.generator.choice([100, 3000]), is_mayday=index % 40 == 39))
            messages["h4"] += messages["h3"][-1:] if addressee == "all" else []
        require_message_state(trial, "backlog-stored", client.wait_for_message(messages["h3"][-1], "stored", 30), "stored")
        destroy_nodes(trial, [sender])
    for index, drone in enumerate(trial.generator.sample(swarm.drones, len(swarm.drones))):
        time.sleep(5 if index else 0)
        swarm.wipe_drone(drone)
    time.sleep(5)
    swarm.set_links(link_all(["h2", "h3", "d0", "d1", "d2"]) + " h4-d3")
    run_concurrently(swarm.start_node, list(messages))
    for handheld, expected in messages.items():
        wait_for_entries(trial, handheld, expected)


def start_open_jobs(trial: Trial) -> list[Exchange]:
    """Returns accepted jobs of h0 whose results have no path to it: one with a long deadline, one with allow_late and one with a short deadline."""
    client, image = trial.client, trial.write_file("long.tif", generate_float_image(2000, 1500))  # a short upload and a long scan
    jobs = [client.post_job("h0", image, **parameters) for parameters in ({"deadline": "600s"}, {"allow_late": True}, {"deadline": "8s"})]
    trial.faults.interrupted_keys.update(job.key for job in jobs)
    jobs = run_concurrently(lambda job: wait_for_acceptance(client, job), jobs)
    trial.swarm.set_links(link_all(trial.swarm.drones))
    return jobs


def run_overdue(trial: Trial) -> None:
    """Restarts a handheld with accepted jobs after their deadline, and without coverage."""
    swarm, client = trial.start_swarm(3, 1)
    jobs = start_open_jobs(trial)
    swarm.kill_node("h0")
    time.sleep(9)
    swarm.start_node("h0")
    time.sleep(REFUSAL_LIMIT_S)
    open_jobs = [job for job in map(client.get_job, jobs) if job.body["state"] == "accepted"]
    trial.require("setup", open_jobs, "every job had its result before the links were cut")
    time.sleep(5)
    for job in open_jobs:
        body = client.get_job(job).body
        trial.require("P1-restart", body["state"] == "accepted" and body.get("recovering"), "%s is %s without an answer of its drones", job.key, body["state"])
    swarm.set_links(None)
    require_success(trial, "P1-restart", run_concurrently(client.wait_for_job, jobs))


def land_drones(trial: Trial, drones: list[str]) -> list[str]:
    """Stops the drones at once, and starts them again. Those that report a finished hand-over get an empty disk, and are returned."""
    exit_statuses = run_concurrently(trial.swarm.stop_node, drones)
    finished = [drone for drone, status in zip(drones, exit_statuses) if status == 0]
    for drone in finished:
        trial.swarm.replace_disk(drone, None)
    run_concurrently(trial.swarm.start_node, drones)
    return finished


def run_landings(trial: Trial) -> None:
    """Lands one, two and then all drones at once, while they alone have direct messages and, in the end, messages to all hands."""
    swarm, client = trial.start_swarm(5, 4, absent=("h2", "h3"))
    direct = send_waiting_messages(trial, "h0", "h2")
    wait_for_third_copies(trial, direct)
    destroy_nodes(trial, ["h0"])
    for count in (1, 2, 2):
        drones = trial.generator.sample(swarm.drones, count)
        trial.require("hand-over", land_drones(trial, drones) == drones, "a hand-over among %s did not finish", drones)
        time.sleep(DISCOVERY_S)
    swarm.start_node("h2")
    wait_for_entries(trial, "h2", direct)
    broadcasts = [client.send_message("h1", "all", query="until=stored&wait=20s") for _ in range(5)]
    destroy_nodes(trial, ["h1"])
    time.sleep(DISCOVERY_S)
    land_drones(trial, swarm.drones)
    swarm.start_node("h3")
    wait_for_entries(trial, "h3", broadcasts, 20)
