#!/usr/bin/env bash
# Simulates peak.yaml's fleet on shared channels and prints one line of the sizing table. See docs/wifi.md.
# Usage: sizing.sh CHANNELS PHY INPUT JOB_RATE SEED
#   CHANNELS is a count, or per_band for one mesh and one access channel; PHY is ideal or 802.11a; INPUT is whole or compressed.
set -euo pipefail
channels=$1 phy=$2 input=$3 job_rate=$4 seed=$5
# Each run has at least 300 jobs, and peak.yaml's ratio of messages to jobs.
flags=(--seed "$seed" --job-rate "$job_rate" --message-rate $((job_rate * 50 / 3)) --duration "$((job_rate < 19 ? 380 / job_rate : 20))s" --set "radio.air.phy=$phy")
case $channels in
per_band) flags+=(--set radio.air.channels=2 --set radio.air.plan=per_band) ;;
*) flags+=(--set "radio.air.channels=$channels") ;;
esac
[[ $input == whole ]] || flags+=(--set jobs.compress=true --set jobs.noise_counts=28)
if [[ $phy == 802.11a ]]; then # the radio of scenario.yaml
	for key in {drone,handheld}.{rate_mbit=54,edge_rate_fraction=0.33,loss=0} handheld.device_mbit=54; do flags+=(--set "radio.$key"); done
fi
# simulate exits with status 1 when the load breaks promise P5, which is a result here.
output=$("${SWARMNET:-swarmnet}" simulate peak "${flags[@]}" "${@:6}") || [[ $output == *"on time"* ]]
echo "$channels $phy $input $job_rate/s seed $seed: $(grep -E '^(jobs|outcomes|messages) ' <<<"$output" | tr -s ' \n' ' ')"
