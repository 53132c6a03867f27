#!/usr/bin/env bash
# A stand-in for the sixty machines, on one. It needs Linux, root, ip, cc and python3.
#
#   CORES=0-29 MACHINES=10 bench/standin.sh WAYPOINT DIR RATE... [-- FLAGS OF waypoint bench]
#
# A machine is a network namespace and its share of CORES, on which fleet/host.sh runs nodes, a
# relay and a generator. Its network is a process on the same cores, as on the real ones: after the
# preload, waking and packets cost it processor time. A packet also takes DELAY_US.
#
# The script starts a cluster, preloads it, offers each RATE in turn, and prints a table for each.
# DIR must be new, and keeps the results. Begin with a light rate, since cold links can collapse
# under a heavy one. A node takes about 90 MB. The exit status is 1 if an answer was wrong.
# The variables of fleet/host.sh change the run, such as BARE, NODES and PROFILE, and so do these:
: "${CORES:=0-$(($(nproc) - 1))}"   # one range, dealt out evenly
: "${MACHINES:=10}" "${REGIONS:=1}" # in all; a region needs three machines
: "${WAKE_US:=25}"                  # of the network's time when it wakes, for each core of a machine
: "${PACKET_US:=5}"                 # likewise for a packet, at each end, beyond the kernel's own work
: "${KB_NS:=2000}"                  # of its time for 1,024 bytes, at each end
: "${DELAY_US:=900}"                # one way, within a region
: "${FAR_US:=32500}"                # one way, between regions
: "${STOLEN:=0}"                    # the percentage of the last machine's time that its host takes, after the preload
: "${KEYS:=300000}" "${SECONDS_EACH:=8}" "${WARMUP:=3}" "${MEMORY:=1GiB}"
: "${DURING:=}" # a command to run in DIR as measuring begins, such as a fault. Machine 0 keeps its nodes in m0.
set -euo pipefail
(($# >= 3)) || { sed -n '2,/^set /p' "$0" | sed '$d' >&2 && exit 2; }
# Whatever the run sets up or starts ends with these namespaces. A cluster that collapses is cut short.
[[ $$ == 1 ]] || exec timeout --foreground -s KILL $((240 + $# * (WARMUP + SECONDS_EACH + 15))) taskset -c "$CORES" unshare --net --pid --mount-proc --kill-child "$0" "$@"

scripts=$(realpath "$(dirname "$0")/fleet") WAYPOINT=$(realpath "$1") rates=()
GENERATOR=$(realpath "${GENERATOR:-$1}") BARE=${BARE:+$(realpath "$BARE")}
first=${CORES%-*} machines=$(seq 0 $((MACHINES - 1)))
each=$(((${CORES#*-} - first + 1) / MACHINES))
((each > 0 && MACHINES % REGIONS == 0)) || { echo "each machine needs a core, and each region as many machines" >&2 && exit 2; }
((STOLEN >= 0 && STOLEN <= 90)) || { echo "STOLEN must be from 0 to 90" >&2 && exit 2; }
mkdir "$2" && cd "$2" && shift 2
while (($#)) && [[ $1 != -- ]]; do rates+=("$1") && shift; done
export WAYPOINT GENERATOR BARE KEYS WARMUP MEMORY WAYPOINT_KEYS=$PWD/keys HOSTS=$PWD/hosts.txt RESULTS=$PWD/results
"$WAYPOINT" keys keys >/dev/null

cc -O2 -pthread -o wire "$scripts/wire.c"
./wire "$MACHINES" $((MACHINES / REGIONS)) "$first" "$each" $((WAKE_US * each)) $((PACKET_US * each)) "$KB_NS" "$DELAY_US" "$FAR_US" "$STOLEN" >wire.pids

mkdir -p /run/netns && mount -t tmpfs tmpfs /run/netns
names=(us-east us-west eu-west ap-northeast eu-central ap-southeast)
for m in $machines; do
	ip netns add "m$m"
	ip link set "tun$m" netns "m$m"
	ip -n "m$m" -batch - <<<"address add 10.213.0.$((m + 1))/24 dev tun$m
		link set tun$m name wire up mtu 60000 txqueuelen 10000
		link set lo up"
	echo "10.213.0.$((m + 1)) ${names[m * REGIONS / MACHINES]}" >>hosts.txt
done

# everywhere STEP ARG... takes a step on all machines at once.
everywhere() {
	local m jobs=() status=0
	for m in $machines; do
		INDEX=$m DIR=$PWD/m$m setsid taskset -c "$((first + m * each))-$((first + (m + 1) * each - 1))" nsenter --net="/run/netns/m$m" "$scripts/host.sh" "$@" &
		jobs+=($!)
	done
	for m in "${jobs[@]}"; do wait "$m" || status=1; done
	return $status
}

trap 'everywhere stop' EXIT
everywhere start
PROFILE=0 everywhere preload preload
xargs kill -USR1 <wire.pids
failed=0
for turn in "${!rates[@]}"; do
	start=$((EPOCHSECONDS + WARMUP + 300 / (100 - STOLEN))) name=$turn-at-${rates[turn]}
	[[ -z $DURING ]] || { sleep $((start - EPOCHSECONDS)) && bash -c "$DURING"; } &
	everywhere run "$name" "$start" "${rates[turn]}" "$SECONDS_EACH" "${@:2}" || true # the table says why
	python3 "$scripts/table.py" "$GENERATOR" results "$name" || failed=1
done
exit $failed
