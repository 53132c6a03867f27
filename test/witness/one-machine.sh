#!/usr/bin/env bash
# Checks every promise on a dev cluster, under the booking load and random faults.
#
#   test/witness/one-machine.sh DIR [FLAGS OF waypoint serve]
#
# DIR must be new, and keeps the records, the faults and the nodes' logs. These
# variables change the run:
: "${DURATION:=90}" "${REGIONS:=3}" "${NODES:=6}" "${SEED:=$RANDOM}"
: "${PORT:=7001}"       # the first of 200 that it may use
: "${RATE:=1000}"       # calls a second by each region's recorder
: "${BENCH_RATE:=3000}" # operations a second by "waypoint bench"
set -euo pipefail
mkdir "${1:?give a new directory}"
dir=$(cd "$1" && pwd)
shift
cd "$(dirname "$0")/../.."
go build -o "$dir/" ./cmd/waypoint ./test/witness
cd "$dir"
echo "SEED=$SEED"
RANDOM=$SEED

# shellcheck disable=SC2046 # one word for each job
trap 'kill $(jobs -p) 2>/dev/null; wait' EXIT
./waypoint dev --dir cluster --regions "$REGIONS" --nodes "$NODES" --port "$PORT" -- "$@" >dev.log 2>&1 &
until [[ -f cluster/cluster.json ]]; do
	kill -0 $! || { cat dev.log; exit 1; }
	sleep 0.2
done
mapfile -t regions < <(jq -r '[.nodes[].region] | unique[]' cluster/cluster.json)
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

start=$(($(date +%s) + 3))
recorders=() loads=()
for i in "${!regions[@]}"; do recorders+=(--recorders "${regions[i]}=127.0.0.1:$((PORT + 190 + i))"); done
for i in "${!regions[@]}"; do
	./witness record --cluster cluster/cluster.json "${recorders[@]}" --index "$i" --delay \
		--start "$start" --duration "${DURATION}s" --rate "$RATE" --out "$i.record" &
	loads+=($!)
done
./waypoint bench --dir cluster --duration "${DURATION}s" --rate "$BENCH_RATE" --timeout 30s --verify >bench.txt 2>bench.log &
bench=$!

each() { for node in "${@:2}"; do fault "$1" "$node"; done; }

# strike ACTION SECONDS NODE... causes a fault, undoes it and notes it.
strike() {
	local action=$1 seconds=$2 from=$EPOCHREALTIME
	shift 2
	case $action in
	wipe | restore) each kill "$@" ;;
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

: >faults.txt
actions=([2]=kill [3]=wipe [5]=pause [6]=cut [7]=restore) turn=$RANDOM
sleep 6
while (($(date +%s) < start + DURATION - 22)); do
	region=${regions[RANDOM % ${#regions[@]}]} seconds=$((RANDOM % 5)).$((RANDOM % 9 + 1))
	node=$region-$((RANDOM % NODES + 1))
	mapfile -t zone < <(jq -r --arg n "$node" '.nodes as $all | $all[] | select(.name == $n) as $v |
		$all[] | select(.region == $v.region and .zone == $v.zone).name' cluster/cluster.json)
	# The kinds of fault take turns, so that a short run has them all.
	turn=$(((turn + 1) % 8))
	case $turn in
	0) strike kill 0.5 "${all[@]}" ;;
	1 | 4) strike cut "$((RANDOM % 8 + 2))" "$region" ;;
	*) if ((RANDOM % 2)); then victims=("$node"); else victims=("${zone[@]}"); fi
		strike "${actions[turn]}" "$seconds" "${victims[@]}" ;;
	esac
	recover
done

wait "${loads[@]}"
status=0
wait "$bench" || { status=1; echo "waypoint bench failed: see $dir/bench.txt"; }
# The recorders and the faults all have this machine's clock.
./witness check --skew 0s --faults faults.txt ./*.record | tee verdict.txt || status=1
exit "$status"
