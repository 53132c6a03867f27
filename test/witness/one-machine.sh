#!/usr/bin/env bash
# Checks every promise on a dev cluster, under the booking load and random faults.
#
#   test/witness/one-machine.sh DIR [FLAGS OF waypoint serve]
#
# DIR must be new, and keeps the records, the faults and the nodes' logs. These
# variables change the run, as do those of recording.sh:
: "${REGIONS:=3}" "${NODES:=6}"
# shellcheck source=test/witness/recording.sh
. "$(dirname "$0")/recording.sh"
cluster=cluster/cluster.json

# shellcheck disable=SC2046 # one word for each job
trap 'kill $(jobs -p) 2>/dev/null; wait' EXIT
./waypoint dev --dir cluster --regions "$REGIONS" --nodes "$NODES" --port "$PORT" -- "$@" >dev.log 2>&1 &
until [[ -f cluster/cluster.json ]]; do
	kill -0 $! || { cat dev.log; exit 1; }
	sleep 0.2
done
mapfile -t all < <(jq -r '.nodes[].name' cluster/cluster.json)

fault() { ./waypoint fault --dir cluster "$@" >/dev/null; }

# A wipe is within the promises only once the last victim has caught up.
recover() {
	sleep 3
	local node
	for node in $(jq -r '.nodes[].http' cluster/cluster.json); do
		curl -fsS -o /dev/null --retry 30 --retry-delay 1 --retry-all-errors "http://$node/readyz"
	done
}

# The old disks are of nodes that stopped cleanly, so their journals look whole.
mkdir backups
for node in "${all[@]}"; do
	pid=$(jq -r --arg n "$node" '.nodes[] | select(.name == $n).pid' cluster/cluster.json)
	kill "$pid"
	while kill -0 "$pid" 2>/dev/null; do sleep 0.05; done
	cp -a "cluster/$node" backups/
	fault restart "$node"
done
recover

each() { for node in "${@:2}"; do fault "$1" "$node"; done; }

# strike ACTION SECONDS NODE... causes a fault, undoes it and notes it.
strike() {
	local action=$1 seconds=$2 from=$EPOCHREALTIME
	shift 2
	case $action in
	wipe | restore) each kill "$@" ;;
	restart) ./waypoint restart --dir cluster "${how[@]}" >>restarts.log ;;
	*) each "$action" "$@" ;;
	esac
	sleep "$seconds"
	case $action in
	kill) each restart "$@" ;;
	wipe) each wipe "$@" ;;
	restore) for node; do rm -r "cluster/$node" && cp -a "backups/$node" cluster/ && fault restart "$node"; done ;;
	pause) each resume "$@" ;;
	cut) fault heal ;;
	esac
	echo "$from $EPOCHREALTIME $action $*" | tee -a faults.txt
}

actions=([2]=kill [3]=wipe [5]=pause [6]=cut [7]=restore) turn=$RANDOM tried=0 moved=0
begin --delay
while has_time; do
	region=${regions[RANDOM % ${#regions[@]}]} seconds=$((RANDOM % 5)).$((RANDOM % 9 + 1))
	node=$region-$((RANDOM % NODES + 1))
	mapfile -t zone < <(jq -r --arg n "$node" '.nodes as $all | $all[] | select(.name == $n) as $v |
		$all[] | select(.region == $v.region and .zone == $v.zone).name' cluster/cluster.json)
	# The kinds of fault take turns, so that a short run has them all.
	turn=$(((turn + 1) % 10))
	# The shoppers' home moves meanwhile. The next move finishes one that a fault interrupts.
	./waypoint home set --dir cluster witness:shop: "${regions[turn % ${#regions[@]}]}" >>homes.log 2>&1 &
	move=$!
	case $turn in
	8) how=(--together) && strike restart 0 "${all[@]}" ;;
	9) how=(--region "$region") && strike restart 0 "$region" ;;
	0) strike kill 0.5 "${all[@]}" ;;
	1 | 4) strike cut "$((RANDOM % 8 + 2))" "$region" ;;
	*) if ((RANDOM % 2)); then victims=("$node"); else victims=("${zone[@]}"); fi
		strike "${actions[turn]}" "$seconds" "${victims[@]}" ;;
	esac
	recover
	tried=$((tried + 1))
	if wait "$move"; then moved=$((moved + 1)); fi
done

judge
echo "$moved of $tried moves of the home succeeded"
((3 * moved >= tried))
