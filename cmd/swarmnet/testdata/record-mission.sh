#!/usr/bin/env bash
# Records the data directories of a mission that is killed with work in every state, for the upgrade test.
# Usage: record-mission.sh RELEASED_SWARMNET IMAGE_WITH_A_PERSON OUTPUT.tar.gz STORE_FORMAT
# The archives of formats 1 to 5 come from the binaries of the commits ac29d00, b029730, f086509, f8f3d34d and 843f9177.
# The keys in the archive belong to this test mission alone.
set -euo pipefail
swarmnet=$(realpath "$1") image=image.jpg output=$(realpath "$3") format=$4
directory=$(mktemp -d)
cp "$2" "$directory/$image"
cd "$directory"
declare -A process_ids
trap 'kill -KILL "${process_ids[@]}" 2>/dev/null || true; rm -rf "$directory"' EXIT

printf 'callsign,team,role\nAlpha,red,handheld\nBravo,red,handheld\nCharlie,red,handheld\nPost,,command-post\n' >devices.csv
"$swarmnet" init --origin -6.16,35.75 --drones 3 --devices devices.csv >/dev/null
drones=127.0.0.1:17440,127.0.0.1:17441,127.0.0.1:17442 handhelds=127.0.0.1:17450,127.0.0.1:17451,127.0.0.1:17452,127.0.0.1:17453
start_node() {
	local command=drone keys="radio: {listen: 127.0.0.1:1744${1:1}, mesh_peers: [$drones], access_peers: [$handhelds]}"
	keys+=$'\njob_kinds: [{kind: echo, command: [sh, -c, "sleep 2; cat"]}]'
	[[ $1 == d* ]] || command=handhelds keys="radio: {listen: 127.0.0.1:1745${1:1}, access_peers: [$drones]}"$'\napi: {address: "127.0.0.1:0"}'
	printf 'id: %s\ndata_directory: data/%s\nposition: {latitude: -6.16, longitude: 35.75}\n%s\n' "$1" "$1" "$keys" >"$1.yaml"
	SWARMNET_PROFILE=$directory/$1.profile "$swarmnet" $command --config "$1.yaml" 2>"$1.log" &
	process_ids[$1]=$!
}
run_client() { SWARMNET_PROFILE=$directory/$1.profile "$swarmnet" "${@:2}" --json; }
# call_api HANDHELD PATH [CURL_ARGUMENT...] uses $token, or else the owner's token.
call_api() { curl -fsS -H "Authorization: Bearer ${token:-$(jq -r '.endpoints[0].token' "$1.profile")}" "${@:3}" "$(jq -r '.endpoints[0].url' "$1.profile")/v1/$2"; }
# submit_job HANDHELD FILE QUERY returns once the job is accepted.
submit_job() {
	local id
	id=$(call_api "$1" "handhelds/$1/jobs?report=false&$3" --data-binary "@$2" | jq -r .id)
	until call_api "$1" "handhelds/$1/jobs/$id" | grep '"state":"accepted"'; do :; done
}
for id in d0 d1 d2 h0 h1 h3; do start_node "$id"; done
sleep 4

# h2 is off throughout, so the survivor report of the first job stays in custody for it.
run_client h0 submit --idempotency-key finished "$image" >finished-job.json
run_client h0 submit --idempotency-key refused --kind absent "$image" >refused-job.json || true
run_client h0 send --idempotency-key delivered --until delivered h1 "delivered and unread" >delivered-message.json
run_client h1 send --until stored all "to all hands" >/dev/null
for index in 1 2 3; do run_client h0 send --until stored h2 "in custody $index" >/dev/null; done
run_client h1 send --until stored h2 "from a destroyed sender" >/dev/null
run_client h1 send --mayday "trapped" >mayday.json
sleep 1
if pairing=$(call_api h0 handhelds/h0/phones -d '{"callsign":"Anna"}'); then # format 1 has no phones and no responses
	echo "$pairing" >pairing.json
	token=$(jq -r .token pairing.json) call_api h0 'handhelds/h0/messages?wait=10s&until=stored' -d '{"to":["h2"],"text":"from a phone"}' >phone-message.json
	run_client h1 send --until delivered Anna@h0 "to a phone" >/dev/null
	call_api h3 console/responses -d "{\"incident\":$(jq .id mayday.json),\"status\":\"assigned\",\"assignee\":\"Alpha\",\"text\":\"bring a stretcher\"}" >/dev/null
fi
if ((format >= 4)); then
	# send_content HANDHELD RECIPIENT TYPE DATA prints the message once it is stored.
	send_content() { call_api "$1" "handhelds/$1/messages?wait=10s&until=stored" -d "{\"to\":[\"$2\"],\"content_type\":\"application/vnd.swarmnet.$3+json\",\"data\":$4}"; }
	send_response() { call_api h3 console/responses -d "{\"incident\":\"$1\",$2}" >/dev/null; }
	position='"position":{"latitude":-6.161,"longitude":35.751}'
	call_api h0 handhelds/h0/phones -d '{"callsign":"Revoked"}' >revoked-pairing.json
	call_api h0 handhelds/h0/phones/Revoked -X DELETE >/dev/null
	call_api h1 handhelds/h1/phones -d '{"callsign":"Ben"}' >second-pairing.json
	token=$(jq -r .token second-pairing.json) send_content h1 command-post mayday "{\"text\":\"private mayday\",$position}" >private-mayday.json
	send_content h0 all marker "{\"uid\":\"bridge\",\"name\":\"First name\",$position}" >/dev/null
	send_content h0 team marker "{\"uid\":\"camp\",\"name\":\"Team camp\",$position}" >/dev/null
	send_content h0 all marker "{\"uid\":\"deleted\",\"name\":\"Deleted marker\",$position}" >/dev/null
	run_client h0 send --urgent --until delivered command-post "private urgent text" >urgent-message.json
	run_client h1 send --urgent --until delivered command-post "closed urgent text" >closed-message.json
	sleep 1
	send_content h1 all marker "{\"uid\":\"bridge\",\"name\":\"Bridge is down\",$position}" >/dev/null
	send_content h0 all marker '{"uid":"deleted","deleted":true}' >/dev/null
	send_response "$(jq -r .id private-mayday.json)" '"status":"assigned","assignee":"Charlie","text":"private order for an absent assignee"'
	send_response "$(jq -r .id urgent-message.json)" '"status":"acknowledged","text":"private answer"'
	send_response "$(jq -r .id closed-message.json)" '"status":"closed"'
	send_response "$(call_api h3 console/incidents | jq -r '.incidents[] | select(.kind == "survivor").id')" '"status":"assigned","assignee":"Bravo"'
	if ((format >= 5)); then
		# assign_sector NAME WEST ASSIGNEE prints the ID of the task.
		assign_sector() {
			local sector
			sector=$(call_api h3 console/sectors -d "{\"name\":\"$1\",\"outline\":[[$2,-6.16],[$2,-6.15],[${2}5,-6.16]]}" | jq '.ids[0]')
			call_api h3 console/tasks -d "{\"incident\":$sector,\"assignee\":\"$3\"}" | jq -r .id
		}
		answered=$(assign_sector North 35.75 Alpha) released=$(assign_sector South 35.76 Bravo)
		assign_sector East 35.77 Bravo >/dev/null
		sleep 1
		call_api h0 "handhelds/h0/tasks/$answered" -d '{"state":"done"}' >/dev/null
		call_api h3 "console/tasks/$released" -d '{"state":"released"}' >/dev/null
	fi
	sleep 2
	for id in h0 h1; do call_api $id handhelds/$id/incidents >$id-incidents.json; done
	token=$(jq -r .token second-pairing.json) call_api h1 handhelds/h1/incidents >phone-incidents.json
fi
sleep 1
call_api h3 console/incidents >incidents.json
run_client h1 inbox | tail -n 1 >inbox.json
backups=()
if ((format >= 5)); then
	call_api h3 console/tasks >tasks.json
	SWARMNET_PROFILE=$directory/h3.profile "$swarmnet" backup h3.backup
	backups=(h3.backup)
fi

# h0's jobs have their results in custody, and h1's their inputs. The drones die before those have run.
signal_scans() { for id in d0 d1 d2; do kill "-$1" $(cat /proc/"${process_ids[$id]}"/task/*/children) 2>/dev/null || true; done; } # format 1 has no scan process
printf 'echoed' >echo.txt
signal_scans STOP
submit_job h0 echo.txt 'kind=echo&deadline=600s' >timed-result-in-custody.json
submit_job h0 "$image" allow_late=true >result-in-custody.json
kill -STOP "${process_ids[h0]}"
signal_scans CONT
sleep 6
signal_scans STOP
submit_job h1 echo.txt 'kind=echo&deadline=600s' >timed-input-in-custody.json
submit_job h1 "$image" 'allow_late=true&deadline=24h' >input-in-custody.json
kill -KILL "${process_ids[d0]}" "${process_ids[d1]}" "${process_ids[d2]}"
run_client h1 send --until queued h0 "only in the outbox" >/dev/null
run_client h1 submit --no-wait --no-report --allow-late "$image" >only-in-ledger.json
sleep 1
kill -KILL "${process_ids[h0]}" "${process_ids[h1]}" "${process_ids[h3]}"
wait 2>/dev/null || true
rm data/*/api.token
tar --owner=0 --group=0 -czf "$output" mission data image.jpg ./*.json "${backups[@]}"
