# Runs in the guest. It follows docs/deployment.md from the plan on, with four drones and four handhelds, each in its own
# network namespace and without root. The timeouts only end a hung test: the emulation is too slow for any limit on latency.
set -eEuo pipefail
trap 'echo "== Failed in line $LINENO"; cat last-output; for node in $nodes; do echo "-- $node"; tail -qn 4 $node.log $node-radios.log; done' ERR
drones="d0 d1 d2 d3" handhelds="h0 h1 h2 h3"
nodes="$drones $handhelds"
declare -A phys process_ids radio_process_ids
as_user=(setpriv --reuid=999 --regid=999 --clear-groups --no-new-privs)
touch last-output

print_step() { echo "== $* (${SECONDS} s)"; }
run_on() { SWARMNET_PROFILE=/run/job/export/$1/profile.json ip netns exec "$1" "${@:2}"; }
get_role() { if [[ $1 == d* ]]; then echo drone; else echo handheld; fi; }
get_channel() { run_on "$1" iw dev "$2" info | awk '$1 == "channel" { print $2 }'; }
has_output() { "${@:2}" >matched-output 2>&1 || true; cat matched-output; grep -qE "$1" matched-output; }
get_health() { run_on "$1" curl -s 127.0.0.1:9464/healthz; }
get_drone() { run_on "$1" swarmnet status --json | grep -oE '"drones":\["d[0-9]+"\]' | head -n 1 | grep -oE 'd[0-9]+'; }
has_peer() { has_output ESTAB run_on "$1" iw dev "$2" station dump; }

are_pairs_on_two_channels() {
	local channels
	read -ra channels < <(for node in $drones; do get_channel "$node" wlan0; done | xargs)
	echo "access channels: ${channels[*]}"
	((${#channels[@]} == 4 && channels[0] == channels[1] && channels[2] == channels[3] && channels[0] != channels[2]))
}

# has_overheard_scan submits a new job, and checks whether a standby has overheard a part of any.
has_overheard_scan() {
	run_on h1 swarmnet submit --allow-late --idempotency-key "scan-$SECONDS" person-60px.jpg
	for node in $drones; do run_on "$node" curl -s 127.0.0.1:9464/metrics; done | grep -E '^swarmnet_transfer_overheard_chunks_total [1-9]'
}

wait_until() {
	local deadline=$((SECONDS + 300))
	until "$@" >last-output 2>&1; do
		((SECONDS < deadline)) || return 1
		sleep 1
	done
}

start_radios() {
	GOMAXPROCS=1 ip netns exec "$1" "${as_user[@]}" --inh-caps=+net_admin,+net_raw --ambient-caps=+net_admin,+net_raw \
		swarmnet radios "$(get_role "$1")" --config "export/$1/$(get_role "$1").yaml" 2>>"$1-radios.log" &
	radio_process_ids[$1]=$!
	disown
}

start_node() {
	GOMAXPROCS=1 SWARMNET_PROFILE=/run/job/export/$1/profile.json ip netns exec "$1" "${as_user[@]}" swarmnet "$(get_role "$1")" --config "export/$1/$(get_role "$1").yaml" 2>>"$1.log" &
	process_ids[$1]=$!
	disown
}

exchange_text() {
	wait_until run_on "$1" swarmnet send --idempotency-key "$3" --until delivered "$2" "$3"
	has_output "$3" run_on "$2" swarmnet inbox >last-output
}

modprobe mac80211_hwsim radios=16
index=0
for node in $nodes; do
	ip netns add "$node"
	ip -n "$node" link set lo up
	for interface in wlan0 $([[ $node == h* ]] || echo wlan1 wlan2); do
		ip link set wlan$index name radio$index
		iw phy phy$index set netns name "$node"
		ip -n "$node" link set radio$index name "$interface"
		phys[$node/$interface]=phy$((index++))
	done
done

write_request() {
	cat >request.yaml <<-END
		country: $1
		regulatory_database: /firmware/regulatory.db
		area: {center: "-6.16, 35.75", width_m: 2900, height_m: 300}
		radios: {$2}
		fleet: {drones_in_air: 4, flight_minutes: 40}
		load: {rescuers: 4, jobs_per_s: 1, messages_per_s: 5}
	END
}

# There is no autopilot or GPS receiver, so each drone gets the position of its station, and each handheld that of d0.
export_devices() {
	swarmnet export >last-output
	for node in $nodes; do
		position=$(awk -F, -v station="${node/h*/d0}" '$1 == station { print "{latitude: " $2 ", longitude: " $3 "}" }' plan/stations.csv)
		echo "position: $position" >>"export/$node/$(get_role "$node").yaml"
	done
	chown -R 999:999 export
}

print_step "Plan the mission. A channel for indoors is refused"
refusal='channel 36 at 80 MHz wide cannot be used in TZ: 5180 MHz is for indoors only'
write_request TZ 'mesh_channel: 36, mesh_width_mhz: 80'
has_output "$refusal" swarmnet plan request.yaml
write_request US 'per_drone: 3, access_channels: [1, 6, 11], mesh_channel: 149'
has_output '^The load fits' swarmnet plan request.yaml
swarmnet init --plan plan --drones 4 --command-posts 1 --handhelds 3 >last-output
sed -i -E '/^(data_directory|gpsd|autopilot|  endpoint|  low_battery_percent):/d; s/^  wifi:$/&\n    socket: radios.sock/' mission/templates/{drone,handheld}.yaml
printf 'monitor: 127.0.0.1:9464\ncores: 1\n' >>mission/templates/drone.yaml
export_devices

print_step "A device refuses that channel too"
sed 's/country: US/country: TZ/; s/\[149\]/[36]/' export/d0/drone.yaml >export/d0/indoors.yaml
has_output "$refusal" run_on d0 swarmnet radios drone --config export/d0/indoors.yaml

print_step "Start the mission"
for node in $nodes; do
	run_on "$node" ip -batch "export/$node/addresses.ip"
	start_radios "$node"
	start_node "$node"
done
for node in $drones; do wait_until has_output '"status":"ok".*wlan1: no channel survey' get_health "$node"; done
cat last-output
has_output 'channel 149 .*width: 80 MHz' run_on d0 iw dev wlan1 info
has_output 'txpower 24.00 dBm' run_on d0 iw dev wlan1 info >last-output
wait_until are_pairs_on_two_channels
[[ $(cat last-output) == "access channels: $(tail -n +2 plan/stations.csv | cut -d, -f4 | xargs)" ]]
exchange_text h1 h2 "the first text"
has_output 'Limitation: wlan0: no channel survey' run_on h1 swarmnet status

print_step "Scan an image, and raise a mayday"
monitor_name=swarmmon${phys[d1/wlan0]#phy}
ip -n d1 link set "$monitor_name" down
wait_until has_output '[<,]UP' ip -n d1 link show "$monitor_name"
wait_until has_output '"verdict":"people_found"' run_on h1 swarmnet submit --json --allow-late --idempotency-key scan person-60px.jpg
wait_until has_overheard_scan
wait_until run_on h0 swarmnet send --idempotency-key mayday --mayday "trapped"
wait_until has_output trapped run_on h3 swarmnet inbox

print_step "Reset a drone's mesh interface, while its radio process restarts"
kill -KILL "${radio_process_ids[d0]}"
wait_until has_output '"wifi":"[^}]*does not answer' get_health d0
ip -n d0 link set wlan1 down
start_radios d0
wait_until has_peer d0 wlan1
wait_until has_output '"status":"ok"' get_health d0

print_step "Reset a handheld's interface"
ip -n h2 link set wlan0 down
ip -n h2 link set wlan0 up
exchange_text h2 h1 "after the reset"

print_step "The third radios join after their check for radar, and leave at a radar or without their process"
wait_until has_peer d1 wlan2
wait_until has_peer d2 wlan2
kill -KILL "${radio_process_ids[d2]}"
wait_until has_output 'state (DOWN|DORMANT)' ip -n d2 link show wlan2
start_radios d2
echo 1 >"/sys/kernel/debug/ieee80211/${phys[d1/wlan2]}/hwsim/dfs_simulate_radar"
wait_until has_output 'state (DOWN|DORMANT)' ip -n d1 link show wlan2
exchange_text h1 h3 "after the radar"

print_step "Kill the drones of h1's channel, so that it hands over to the other channel"
wait_until get_drone h1
lost_channel=$(get_channel "$(cat last-output)" wlan0)
for node in $drones; do
	if [[ $(get_channel "$node" wlan0) == "$lost_channel" ]]; then
		kill -KILL "${process_ids[$node]}" "${radio_process_ids[$node]}"
		for interface in wlan0 wlan1 wlan2; do ip -n "$node" link set $interface down; done
	fi
done
exchange_text h1 h2 "after the handover"
[[ $(get_channel h1 wlan0) != "$lost_channel" ]]
wait_until has_output '"verdict":"people_found"' run_on h1 swarmnet submit --json --allow-late --idempotency-key second-scan person-60px.jpg
print_step Passed
