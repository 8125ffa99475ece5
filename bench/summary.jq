# Prints the figures of docs/performance.md from one run. Usage: jq -rf bench/summary.jq DIR/report.json
def round_to($scale): if . == null then "inf" else . * $scale | round / $scale end;
def format_percent: if . == null then "-" else . * 100 | round_to(100) end;
def format_jobs: "\(.offered) \(.on_time_fraction | format_percent)% \(.p50_ms | round_to(1))/\(.p99_ms | round_to(1))";
def format_counts: to_entries | map("\(.key) \(.value)") | join(",");

[
  "seed \(.run.seed) \(.run.duration_s)s",
  (.jobs
    | "jobs \(format_jobs)",
      "refused \(.refused) in \(.max_refusal_ms | round_to(1)), \(.refused_after_upload) after upload (\(.refused_by_reason | format_counts))",
      (select(.failed + .missing > 0) | "failed \(.failed + .missing) (\(.failed_by_reason | format_counts))"),
      (select(.affected > 0) | "affected \(.affected_jobs | format_jobs)/\(.affected_jobs.p999_ms | round_to(1))"),
      (.groups.building // empty | "building \(format_jobs)")),
  (.phases // [] | select(length > 1) | .[]
    | "from \(.from_s)s \(.on_time_per_s | round)/s \(.on_time_fraction | format_percent)% settled \(.settled.on_time_fraction | format_percent)% msg \(.message_p99_ms | round_to(1))"),
  (.messages | "msg \(.p50_ms | round_to(1))/\(.p99_ms | round_to(1)) urgent \(.urgent_p99_ms | round_to(1))"),
  (.findings // empty | select(.offered > 0)
    | "findings \(.delivered) of \(.offered) \(.p50_ms | round_to(1))/\(.p99_ms | round_to(1)) thumbnail \(.thumbnail_p99_ms | round_to(1))"
      + " opened crops \(.opened_crops_p99_ms | round_to(1)) other msg \(.other_messages_p99_ms | round_to(1))"),
  (.host
    | "cores \(.cores_per_drone | round_to(10000))/drone \(.handheld_cores | round_to(10)) handhelds, cpu \(.cpu_seconds | round)s",
      "rss \(.max_drone_rss_mb | round)",
      "lag \(.emulator_lag_p99_ms | round_to(10))"),
  "listed violations \([.violations[].promise] | group_by(.) | map("\(.[0]) \(length)") | join(",") | if . == "" then "none" else . end)"
] | join("; ")
