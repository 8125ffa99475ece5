"""Checks a run against the documented promises. It shares no code with swarmnet."""

import argparse
import gc
import json
import pathlib
import sys

from bench_output import check_report, compute_figures, load_bench_output
from custody_rules import check_custody
from evidence import Evidence
from job_rules import check_jobs
from message_rules import check_messages
from transcript import TRANSCRIPT_DIRECTORY_NAME, load_transcript

MAX_LISTED_VIOLATIONS = 5
EXIT_STATUSES = {"PASS": 0, "FAIL": 1, "INVALID": 3}
# A busy host can break these rules, which limit a time or need spare processor time.
TIMING_RULES = {
    "P1-takeover", "P4-admission", "P4-deadline", "P4-decision", "P4-overdue", "P4-refusal-time", "P5-latency",
    "api-preview", "lease-length", "recorder-lag", "repair-time",
}


def check_directories(directories):
    """Returns the evidence, with its violations, and the recomputed figures."""
    evidence = Evidence()
    if (directories[0] / TRANSCRIPT_DIRECTORY_NAME).exists():
        load_transcript(evidence, directories[0] / TRANSCRIPT_DIRECTORY_NAME)
    else:
        load_bench_output(evidence, directories)
    evidence.require("evidence", evidence.jobs or evidence.messages, "the record has no job and no message")
    check_jobs(evidence)
    check_messages(evidence)
    check_custody(evidence)
    figures, report_path = compute_figures(evidence), directories[0] / "report.json"
    if len(directories) == 1 and report_path.exists():
        check_report(evidence, figures, json.loads(report_path.read_text()))
    return evidence, figures


def get_verdict(evidence: Evidence) -> str:
    """A lagging recorder can hide violations, so its record cannot pass. The lag excuses no violation."""
    if evidence.violations.keys() - {"recorder-lag"}:
        return "FAIL"
    return "INVALID" if evidence.violations else "PASS"


def print_rules(evidence: Evidence) -> None:
    print(f"{'rule':32}{'checked':>10}{'violated':>10}")
    for rule, count in sorted(evidence.subject_counts.items()):
        violations = evidence.violations.get(rule, [])
        print(f"{rule:32}{count:10}{len(violations):10}")
        for violation in violations[:MAX_LISTED_VIOLATIONS]:
            print(f"    {violation}")


def main():
    parser = argparse.ArgumentParser(description=__doc__, epilog="Exit status: 0 if all rules hold, 1 after a violation, 2 for unreadable input, 3 if they hold but the recorder lagged.")
    parser.add_argument("directories", metavar="DIR", nargs="+", type=pathlib.Path, help="output of `swarmnet bench` (one per host) or of `record`")
    parser.add_argument("--safety", action="store_true", help="ignore the rules that limit a time")
    options = parser.parse_args()
    gc.disable()  # The index has millions of objects and no cycles.
    try:
        evidence, figures = check_directories(options.directories)
    except (OSError, ValueError, KeyError) as error:
        parser.exit(2, f"cannot read the record: {type(error).__name__}: {error}\n")
    for rule in TIMING_RULES if options.safety else ():
        evidence.subject_counts.pop(rule, None)
        evidence.violations.pop(rule, None)
    print_rules(evidence)
    for section, values in figures.items():
        print(section, json.dumps(values))
    if evidence.max_recorder_lag:
        print("recorder", json.dumps({"max_lag_ms": evidence.max_recorder_lag / 1000}))
    print(get_verdict(evidence))
    sys.exit(EXIT_STATUSES[get_verdict(evidence)])
