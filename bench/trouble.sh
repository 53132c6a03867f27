#!/usr/bin/env bash
# Runs the main job on standin.sh's machines, in one kind of trouble, and prints each second of it.
#
#   CORES=0-4 bench/trouble.sh WAYPOINT DIR CASE [RATE]
#
#   kill   the last machine loses 70% of its time, and after 4 s the first is killed
#   jump   the load jumps to 2.5 times RATE
#   half   after 2 s every machine loses half of its time, for 10 s; it needs chrt
#
# It runs five machines of four nodes, as root. RATE should be about four fifths of what they can carry, or half for kill.
set -euo pipefail
(($# >= 3)) || { sed -n '2,/^set /p' "$0" | sed '$d' >&2 && exit 2; }
: "${CORES:=0-4}"
waypoint=$(realpath "$1") rates=("${4:-170000}") flags=()
export CORES MACHINES=5 NODES=4 KEYS=50000 MEMORY=500MiB SECONDS_EACH=12 WARMUP=6

case $3 in
kill)
	export STOLEN=70 DURING="sleep 4 && '$waypoint' fleet kill --dir m0"
	rates=("${4:-120000}") flags=(--sick "10.213.0.1,10.213.0.5" --fault-at 4s)
	;;
jump) rates+=($((rates[0] * 5 / 2))) ;;
half)
	export SECONDS_EACH=20 THIEF='
import time
for _ in range(1000):
    until = time.monotonic() + 0.005
    while time.monotonic() < until: pass
    time.sleep(0.005)'
	export DURING="sleep 2; for core in \$(seq ${CORES/-/ }); do taskset -c \$core chrt -f 1 python3 -c \"\$THIEF\" & done; wait"
	;;
*) echo "the case must be kill, jump or half" >&2 && exit 2 ;;
esac

status=0
"$(dirname "$0")/standin.sh" "$waypoint" "$2" "${rates[@]}" -- "${flags[@]}" || status=$?
"$waypoint" bench merge --timeline "$2/results/$((${#rates[@]} - 1))"-*/*.record.json.gz | sed '/^$/,$d'
exit $status
