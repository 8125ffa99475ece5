"""The field trials of scans that find people: their frames, survivor reports and pictures."""

import collections
import shutil
import time

from field_client import Exchange, run_concurrently
from field_swarm import wait_until
from field_trial import DELIVERY_TIMEOUT_S, Trial
from field_trials import REPAIR_S, SAMPLE_DIRECTORY, require_message_state, require_success, send_team_backlog, wait_for_acceptance
from images import PERSON_IMAGE_PATH
from transcript import is_new_report


def require_reports(trial: Trial, handheld: str, jobs: list[Exchange]) -> list[dict]:
    """Requires that handheld gets exactly one survivor report for each of the jobs, and returns the reports in that order."""
    reports = collections.defaultdict(list)

    def read_reports() -> bool:
        for delivery in trial.client.follow_inbox(handheld):
            if is_new_report(delivery):
                reports[delivery["data"]["job_id"]].append(delivery["data"])
        return len(reports) >= len(jobs)

    wait_until(read_reports, DELIVERY_TIMEOUT_S)
    job_ids = [job.body.get("id") for job in jobs]
    for job_id in job_ids:
        trial.require("api-survivor-report", len(reports[job_id]) == 1, "%s has %d reports of %s, expected 1", handheld, len(reports[job_id]), job_id)
    return [report for job_id in job_ids for report in reports[job_id]]


def fetch_pictures(trial: Trial, handheld: str, reports: list[dict]) -> list[dict]:
    """Requires that the thumbnail and the first crop of each report open on handheld, and returns their digests."""
    paths = [f"attachments/{report.get(name)}?wait=60s" for report in reports for name in ("thumbnail_attachment", "crops_attachment")]
    pictures = run_concurrently(lambda path: trial.client.call(Exchange("other", handheld, path)), paths, 16)
    for picture in pictures:
        trial.require("P3-picture", picture.body.get("is_jpeg"), "%s got %d for a picture: %s", handheld, picture.status, picture.body)
    return [picture.body for picture in pictures]


def run_frames(trial: Trial) -> None:
    """Files of up to 12 frames with one person in a known frame, without a person, and with the person's frame truncated."""
    _, client = trial.start_swarm(3, 1)
    empty_frame, person_frame = (SAMPLE_DIRECTORY / "nobody-from-40m.jpg").read_bytes(), PERSON_IMAGE_PATH.read_bytes()
    for frame_count, person_index in ((2, 0), (2, 1), (12, 11), (12, trial.generator.randrange(1, 11)), (5, None)):
        content = b"".join(person_frame if index == person_index else empty_frame for index in range(frame_count))
        job = client.run_job("h0", trial.write_file(f"{frame_count}-{person_index}.mjpeg", content), allow_late=True).body
        scan = job.get("result", {})
        actual = (job.get("finding"), scan.get("frame_count"), [detection.get("frame", 0) for detection in scan.get("detections", ())])
        expected = ("nobody", frame_count, []) if person_index is None else ("people", frame_count, [person_index])
        trial.require("every-frame", actual == expected, "the finding, frame count and frames are %s, expected %s", actual, expected)
    tails = [person_frame[:size_bytes] for size_bytes in (100, len(person_frame) // 4)] + [bytes(5000) + person_frame, bytes(600) + person_frame[600:]]
    for index, tail in enumerate(tails):
        job = client.run_job("h0", trial.write_file(f"damaged-{index}.mjpeg", empty_frame + tail), allow_late=True)
        trial.require("every-frame", job.body.get("finding") != "nobody", "%s was cleared on its first frame", job.request["image"])


def run_absent_team_mate(trial: Trial) -> None:
    """2,000 survivor reports behind 34 MB of team messages, while one team mate is switched off."""
    swarm, client = trial.start_swarm(4, 4, absent=("h2",), has_command_post=True)
    send_team_backlog(trial, 700)
    jobs = run_concurrently(lambda _: client.run_job("h0", PERSON_IMAGE_PATH, report=True, allow_late=True), range(2000), 12)
    for handheld in ("h3", "h1"):
        fetch_pictures(trial, handheld, require_reports(trial, handheld, jobs)[::-100])
    require_message_state(trial, "absent-recipient-isolated", client.send_message("h0", "h3", query="wait=5s", is_mayday=True), "delivered")
    swarm.kill_node("h0")
    run_concurrently(swarm.start_node, ["h0", "h2"])
    fetch_pictures(trial, "h2", require_reports(trial, "h2", jobs)[::-100])


def run_lost_reporter(trial: Trial) -> None:
    """Destroys a handheld once its reports are stored, and wipes every drone in turn before the command post starts."""
    swarm, client = trial.start_swarm(3, 3, absent=("h1", "h2"), has_command_post=True)
    jobs = run_concurrently(lambda _: client.post_job("h0", PERSON_IMAGE_PATH, report=True, allow_late=True, until="report", wait="60s"), range(8))
    expected_pictures = fetch_pictures(trial, "h0", require_reports(trial, "h0", jobs))
    jobs.append(client.post_job("h0", PERSON_IMAGE_PATH, report=True, allow_late=True, until="report", wait="60s"))
    swarm.kill_node("h0")
    trial.faults.destroyed.add("h0")
    for job in jobs:
        trial.require("report-stored", job.body.get("report", {}).get("state") == "stored", "%s has the report %s", job.key, job.body.get("report"))
    for index, drone in enumerate(trial.generator.sample(swarm.drones, len(swarm.drones))):
        time.sleep(REPAIR_S if index else 0)
        swarm.wipe_drone(drone)
    for handheld in ("h2", "h1"):
        swarm.start_node(handheld)
        pictures = fetch_pictures(trial, handheld, require_reports(trial, handheld, jobs))
        trial.require("P3-picture", pictures[:-2] == expected_pictures, "the pictures on %s differ from the sender's", handheld)
    shutil.rmtree(swarm.get_data_directory("h0"))
    del client.inbox_cursors["h0"]
    swarm.start_node("h0")  # the command post's catch-up request waits for every handheld


def run_power_cuts(trial: Trial) -> None:
    """Kills every node at once, six times, with accepted jobs, reports and messages under way, and restarts them with their disks."""
    (swarm, client), jobs = trial.start_swarm(3, 3, has_command_post=True), []
    nodes = swarm.handhelds + swarm.drones
    for _ in range(6):
        jobs += run_concurrently(lambda _: client.post_job("h0", PERSON_IMAGE_PATH, report=True, allow_late=True), range(12))
        wait_for_acceptance(client, jobs[-1])
        for _ in range(trial.generator.randint(1, 8)):
            client.send_message(trial.generator.choice(["h0", "h1"]), trial.generator.choice(["team", "h2"]), trial.generator.choice([100, 40_000]))
        run_concurrently(swarm.kill_node, nodes)
        run_concurrently(swarm.start_node, nodes)
    require_success(trial, "P1-restart", run_concurrently(client.wait_for_job, jobs))
    for handheld in ("h1", "h2"):
        reports = require_reports(trial, handheld, jobs)
        fetch_pictures(trial, handheld, [report for report in reports if "thumbnail_attachment" in report])  # a crash may cost the preview
