"""The field trials of the links between handhelds, and of the urgent messages that handhelds carry."""

import time

import field_random_trials
from field_client import Exchange, get_original_id
from field_loss_trials import BLOCKED_S, destroy_nodes, link_all, wait_for_entries
from field_swarm import wait_until
from field_trial import DISCOVERY_S, Trial
from field_trials import MAYDAY_LIMIT_S, require_message_state, require_success
from images import PERSON_IMAGE_PATH

MESH = link_all(["d0", "d1", "d2"])
CARRIER_LIMIT_S = 10
BLOCKED_MAYDAY_S = 5  # after which a recipient repeats a mayday whose predecessors it lacks


def require_maydays(trial: Trial, person: str, maydays: list[Exchange], timeout_s: float) -> None:
    """Accepts each mayday or its repeat."""
    missing_ids = {mayday.body["id"] for mayday in maydays}

    def have_arrived() -> bool:
        missing_ids.difference_update(map(get_original_id, trial.client.follow_inbox(person)))
        return not missing_ids

    trial.require("mayday-time", wait_until(have_arrived, timeout_s), "%s lacks the maydays %s after %d s", person, missing_ids, timeout_s)


def wait_for_carrier(trial: Trial, message: Exchange, carrier: str) -> None:
    def is_carried() -> bool:
        return carrier in [contact["id"] for contact in trial.client.wait_for_message(message, "stored", 0).body.get("carriers", ())]

    trial.require("carrier", wait_until(is_carried, CARRIER_LIMIT_S), "%s does not name the carrier %s", message.key, carrier)


def run_tunnel(trial: Trial) -> None:
    """Jobs, messages and maydays of a handheld behind two relays, which are killed, wiped and destroyed in turn."""
    swarm, client = trial.start_swarm(3, 5, links=MESH + " h0-h1 h1-h2 h2-d0 h1-h3 h3-d1 h4-d2", has_direct_links=True)
    for index, relay in enumerate(("h2", "h1", "h3")):
        trial.wait_for_coverage("h0")
        require_maydays(trial, "h4", [client.send_message("h0", "h4", is_mayday=True)], CARRIER_LIMIT_S if index else MAYDAY_LIMIT_S)
        jobs = [client.post_job("h0", PERSON_IMAGE_PATH, allow_late=True) for _ in range(4)]
        messages = [client.send_message(*pair, trial.generator.choice([100, 3000, 48_000])) for pair in (("h0", "h4"), ("h4", "h0")) * 20]
        if relay == "h3":
            destroy_nodes(trial, [relay])
        else:
            trial.replace_disk(relay, None)
            swarm.start_node(relay)
        require_success(trial, "P1-relay", list(map(client.wait_for_job, jobs)))
        wait_for_entries(trial, "h4", messages[::2])
        wait_for_entries(trial, "h0", messages[1::2])


def run_no_drone(trial: Trial) -> None:
    """Three handhelds in a line write to each other and to an absent one before any drone starts. No message may read `stored` meanwhile."""
    swarm, client = trial.start_swarm(3, 4, absent=("d0", "d1", "d2", "h3"), links="h0-h1 h1-h2", has_direct_links=True)
    sent = {addressee: [] for addressee in ("h2", "h3", "all")}
    for index in range(30):
        addressee = trial.generator.choice(list(sent))
        sent[addressee].append(client.send_message("h0", addressee, is_mayday=index == 20))
        if index == 15:
            swarm.kill_node("h0")
            swarm.start_node("h0")
    wait_for_entries(trial, "h2", sent["h2"] + sent["all"], CARRIER_LIMIT_S)
    for message in sent["h2"]:
        require_message_state(trial, "direct-receipt", client.wait_for_message(message, "delivered", CARRIER_LIMIT_S), "delivered")
    for message in sent["h3"] + sent["all"]:
        require_message_state(trial, "two-drones", client.wait_for_message(message, "stored", 0), "queued")
    swarm.set_links(None)
    for node in (*swarm.drones, "h3"):
        swarm.start_node(node)


def run_carrier(trial: Trial) -> None:
    """A sender without a drone is destroyed once another handheld has its maydays, which follow messages that nobody has. That carrier crashes, and then meets a drone."""
    swarm, client = trial.start_swarm(3, 4, links=MESH + " h2-d2 h3-d1", has_direct_links=True)
    trial.faults.blocked_senders.add("h0")
    for addressee in ("h2", "all"):
        client.send_message("h0", addressee, 48_000 if addressee == "h2" else 100)
    maydays = [client.send_message("h0", addressee, is_mayday=True) for addressee in ("h2", "all")]
    swarm.set_links(MESH + " h0-h1 h2-d2 h3-d1")
    for mayday in maydays:
        wait_for_carrier(trial, mayday, "h1")
    destroy_nodes(trial, ["h0"])
    swarm.kill_node("h1")
    swarm.start_node("h1")
    swarm.set_links(MESH + " h1-d0 h2-d2 h3-d1")
    require_maydays(trial, "h3", maydays[1:], DISCOVERY_S + MAYDAY_LIMIT_S)
    require_maydays(trial, "h2", maydays, BLOCKED_MAYDAY_S + MAYDAY_LIMIT_S)
    trial.require("carrier", wait_until(lambda: not client.get_status("h1").get("carried_count"), BLOCKED_S), "the carrier keeps messages that the drones have")
    time.sleep(BLOCKED_S + 5)


def run_stale_carrier(trial: Trial) -> None:
    """A carrier returns long after its messages were delivered, to drones that have lost their disks. One recipient has lost its disk too."""
    swarm, client = trial.start_swarm(3, 4, links=MESH + " h0-h1 h2-d2 h3-d1", has_direct_links=True)
    maydays = [client.send_message("h0", addressee, is_mayday=True) for addressee in ("h2", "h3", "all")]
    for mayday in maydays:
        wait_for_carrier(trial, mayday, "h1")
    swarm.set_links(MESH + " h0-d0 h2-d2 h3-d1")
    wait_for_entries(trial, "h2", maydays[::2])
    wait_for_entries(trial, "h3", maydays[1:])
    require_message_state(trial, "setup", client.wait_for_message(maydays[1], "delivered", 20), "delivered")
    swarm.set_links(MESH)
    trial.replace_disk("h3", None)
    for drone in swarm.drones:
        swarm.wipe_drone(drone)
    swarm.start_node("h3")
    swarm.set_links(MESH + " h1-d0 h2-d2 h3-d1")
    for entry in wait_for_entries(trial, "h3", maydays[1:]):
        trial.require("P3-flag", entry.get("maybe_repeat") or entry.get("flag") == "maybe_repeat", "%s arrived again without a flag or a mark", entry["id"])
    swarm.set_links(None)


def run_random_direct_faults(trial: Trial) -> None:
    """The trial `random_faults`, with handhelds that often hear only each other."""
    field_random_trials.run_random_faults(trial, has_direct_links=True)


def run_random_direct_disk_losses(trial: Trial) -> None:
    """The trial `random_disk_losses`, with handhelds that often hear only each other."""
    field_random_trials.run_random_disk_losses(trial, has_direct_links=True)
