#!/usr/bin/env bash
# Builds everything, runs systems on ns-3's 802.11 model and prints one line for each. See docs/wifi.md.
# Usage, as root: run.sh [SEED [SYSTEM:JOB_RATE...]], where SYSTEM is swarmnet, tcp or udp
set -euo pipefail
root=$(cd "$(dirname "$0")/../.." && pwd)
seed=${1:-1}
runs=("${@:2}")
((${#runs[@]})) || runs=(udp:4 udp:6 udp:8 swarmnet:1 tcp:1 swarmnet:3 tcp:3 swarmnet:9 tcp:9)
mkdir -p "$root/bin" "$root/runs/wifi"
[[ $root/bin/air -nt $root/bench/wifi/air.cc ]] ||
	g++ -O2 -std=c++17 -o "$root/bin/air" "$root/bench/wifi/air.cc" -lns3-{core,network,mobility,propagation,wifi}
(cd "$root" && go build -o bin/ ./cmd/swarmnet && cd bench && go build -o ../bin/ ./cmd/peers)

for run in "${runs[@]}"; do
	system=${run%:*} job_rate=${run#*:}
	output_directory=${OUTPUT_DIRECTORY:-$root/runs/wifi}/$system-$seed-$job_rate-$$
	flags=(--set "seed=$seed" --set "jobs.phases[0].per_s=$job_rate" --set "duration_s=${DURATION_S:-40}")
	# The peer carries no messages, which favors it, and takes 5 ms for a job, as sha256sum does.
	[[ $system == swarmnet ]] || flags+=(--set 'messages.phases=[]' --set 'drones[0].compute_factor=40')
	"$root/bin/peers" "${SCENARIO:-$root/bench/wifi/scenario.yaml}" --swarmnet "${SWARMNET:-$root/bin/swarmnet}" \
		--jobs "$system" --air "$root/bin/air" --setup 6s --drain 5s --out "$output_directory" "${flags[@]}" >/dev/null
	jq -r --arg name "$system seed $seed, $job_rate/s" --argjson duration "${DURATION_S:-40}" '
		def format_ms: if . == null then "inf" else round end;
		def format_mbit: . * 8 / $duration / 1e4 | round / 100;
		[.counters | to_entries[] | select(.value > 0 and (.key | test("^late_setup|^wrong|^jobs_(refused|failed)"))) | "\(.key) \(.value)"] as $remarks |
		"\($name): " + if .counters.udp_bytes then "\(.counters.udp_bytes | format_mbit) Mbit/s" else
			"\(.jobs.offered * .jobs.on_time_fraction * 400000 | format_mbit) Mbit/s on time, \(.jobs.on_time_fraction * 1000 | round / 10)% of \(.jobs.offered) jobs,"
			+ " p50 \(.jobs.p50_ms | format_ms) p99 \(.jobs.p99_ms | format_ms); messages \(.messages.completed) of \(.messages.offered), p99 \(.messages.p99_ms | format_ms)"
		end + "; ns-3 lag \(.host.emulator_lag_p99_ms | format_ms) \($remarks | join(", "))"
	' "$output_directory/summary.json"
done
