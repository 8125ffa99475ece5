"""Reads the output directories of `swarmnet bench`, and recomputes the main figures of its report."""

import json
import math
import re

from evidence import NEVER, Evidence, Message

PEAK_JOBS_PER_DRONE_SECOND = 2.1  # 300 jobs/s on 150 drones, plus the variance of Poisson arrivals
REPORTED_SAFETY_PROMISES = ("P1", "P2", "P3", "lease")  # the report's own checks that do not depend on the host's speed


def read_lines(paths):
    """Yields each JSON line. It skips an unterminated last line, which a SIGKILL can leave."""
    for path in sorted(paths):
        with open(path, encoding="utf-8") as file:
            for line_number, line in enumerate(file, 1):
                if line.endswith("\n") and not line.isspace():
                    try:
                        yield json.loads(line)
                    except ValueError as error:
                        raise ValueError(f"{path}:{line_number}: {error}") from error


def load_bench_output(evidence, directories):
    def find_files(pattern):
        return [path for directory in directories for path in directory.glob(pattern)]

    hosts = [json.loads(path.read_text()) for path in find_files("run/hosts/*.json")]
    scenario = (directories[0] / "run/scenario.yaml").read_text()
    evidence.require("evidence", hosts and len(hosts) == hosts[0]["host_count"], "the directories hold %d host records, not all", len(hosts))
    for host in hosts:
        evidence.require("evidence", host["complete"] and not host.get("errors"), "host %d did not finish cleanly: %s", host["index"], host.get("errors"))
        evidence.clock_error = max(evidence.clock_error, 2 * host["clock_error_us"])
        if host.get("replaced_us"):
            evidence.audit_lost_until.update(dict.fromkeys(host["drones"], host["replaced_us"]))
    duration_s = float(re.search(r"^duration_s: (\S+)", scenario, re.MULTILINE)[1])
    evidence.standard_job_budget = PEAK_JOBS_PER_DRONE_SECOND * duration_s * sum(len(host["drones"] or ()) for host in hosts)
    evidence.has_audit, evidence.has_leases = True, "disable_leases: true" not in scenario
    evidence.has_wifi = bool(re.search(r"^ +wifi:\n +profile: \w", scenario, re.MULTILINE))
    groups = re.findall(r"^ +count: (\d+)\n(?:(?! +count:) .*\n)*? +cores: (\d+)$", scenario.partition("\nhandhelds:")[0], re.MULTILINE)
    evidence.core_counts = {f"d{index}": count for index, count in enumerate(int(cores) for drone_count, cores in groups for _ in range(int(drone_count)))}
    for event in read_lines(find_files("history/*.jsonl")):
        evidence.add_event(event)
    for record in read_lines(find_files("audit/*.jsonl")):
        evidence.add_audit_record(record)
    evidence.index_faults()
    evidence.index_deliveries()


def get_percentile_ms(latencies, fraction):
    """Returns the nearest-rank percentile of sorted latencies, or None if it is infinite or undefined."""
    latency = latencies[math.ceil(fraction * len(latencies)) - 1] if latencies else NEVER
    return None if latency == NEVER else latency / 1000


def list_recipient_latencies(evidence: Evidence, message: Message) -> list[float]:
    """A handheld that stays dead counts in no percentile as a recipient."""
    return [message.get_delivery_time(recipient) - message.submitted_at for recipient in message.recipients if not evidence.is_down_at_end(recipient)]


def compute_figures(evidence):
    """Returns figures over everything offered, under the names that report.json uses."""
    jobs, messages = evidence.jobs.values(), evidence.messages.values()
    job_latencies = sorted(job.get_latency() for job in jobs)
    latencies_by_message = {message: list_recipient_latencies(evidence, message) for message in messages}
    message_latencies = sorted([max(latencies) for latencies in latencies_by_message.values() if latencies] + [NEVER] * evidence.rejected_count)
    return {
        "jobs": {
            "offered": len(jobs),
            **{status: sum({"unknown": "failed"}.get(job.get_status(), job.get_status()) == status for job in jobs) for status in ("succeeded", "failed", "refused")},
            "on_time_fraction": sum(job.get_latency() <= job.deadline for job in jobs) / len(jobs) if jobs else None,
            "p50_ms": get_percentile_ms(job_latencies, 0.5),
            "p99_ms": get_percentile_ms(job_latencies, 0.99),
        },
        "messages": {
            "offered": len(messages) + evidence.rejected_count,
            "rejected": evidence.rejected_count + sum(message.is_rejected for message in evidence.messages.values()),
            "acknowledged": sum(message.acknowledged_at != NEVER for message in messages),
            "delivered": sum(bool(message.first_deliveries) and NEVER not in latencies for message, latencies in latencies_by_message.items()),
            "p50_ms": get_percentile_ms(message_latencies, 0.5),
            "p99_ms": get_percentile_ms(message_latencies, 0.99),
        },
    }


def check_report(evidence, figures, report):
    for promise in REPORTED_SAFETY_PROMISES:
        count = (report.get("violations_by_promise") or {}).get(promise, 0)
        evidence.require("report-safety", count == 0, "report.json has %d violations of %s", count, promise)
    for section, values in figures.items():
        for name, expected in values.items():
            actual = report[section][name]
            is_equal = actual == expected or None not in (actual, expected) and math.isclose(actual, expected, rel_tol=1e-9)
            evidence.require("report-figures", is_equal, "report.json has %s.%s = %s, the history gives %s", section, name, actual, expected)
