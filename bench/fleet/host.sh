#!/usr/bin/env bash
# One host's part in a measurement of the main job. Run each step on every host at once, and
# let all of them end it before the next. It needs Linux and python3.
#
#   host.sh start [FLAG...]                        starts a new cluster, with flags for its nodes
#   host.sh preload NAME [FLAG...]                 writes the keys
#   host.sh run NAME START RATE SECONDS [FLAG...]  measures from START, in Unix seconds
#   host.sh stop                                   kills the nodes, and erases their data
#
# Other flags are those of "waypoint bench". A step leaves its files in RESULTS/NAME. Gather every
# host's RESULTS under one folder, and table.py prints them. These variables say what to run:
: "${WAYPOINT:?the program}" "${HOSTS:?a file with a line of HOST REGION for each host}" "${INDEX:?the place of this host in it, from 0}"
: "${WAYPOINT_KEYS:?what waypoint keys made}" "${DIR:?a folder for the data}" "${RESULTS:?a folder for the results}"
: "${BARE:=}"                # a build of internal/lab/bare, to run in place of WAYPOINT's nodes
: "${GENERATOR:=$WAYPOINT}"  # the program that makes the load
: "${NODES:=10}" "${PORT:=7001}" "${MEMORY:=1300MiB}" "${KEYS:=20000000}" "${WARMUP:=3}"
: "${PROFILE:=0}" # seconds of a profile of the host's cores, from the middle of a step; it needs perf
set -euo pipefail
export WAYPOINT_KEYS
step=${1:-} && shift || true

# load NAME START SECONDS FLAG...
load() {
	mkdir -p "$RESULTS/$1"
	python3 "$(dirname "$0")/meter.py" --dir "$DIR" --out "$RESULTS/$1/$INDEX" --start "$2" --seconds "$3" --profile "$PROFILE" -- \
		"$GENERATOR" fleet load --dir "$DIR" -- --seed 7 --keys "$KEYS" --feed-rate 10 "${@:4}"
}

case $step in
start)
	place=(--hosts "$HOSTS" --index "$INDEX" --nodes "$NODES" --port "$PORT" --dir "$DIR" --keys "$WAYPOINT_KEYS")
	[[ -z $BARE ]] || exec "$BARE" start "${place[@]}" "$@"
	"$WAYPOINT" fleet start "${place[@]}" -- --memory-limit "$MEMORY" "$@" >/dev/null
	"$WAYPOINT" fleet wait --dir "$DIR" >/dev/null
	;;
preload) load "$1" 0 0 --duration 0s "${@:2}" ;;
run) load "$1" "$2" "$4" --preload 0 --start "$2" --rate "$3" --warmup "${WARMUP}s" --duration "$4s" --json --record "$RESULTS/$1/$INDEX.record.json.gz" "${@:5}" ;;
stop)
	"$WAYPOINT" fleet kill --dir "$DIR" >/dev/null
	crashes=$(grep -hE -A40 '^(panic|fatal error):' "$DIR"/logs/*.log || true)
	rm -rf "$DIR"
	[[ -z $crashes ]] || { echo "$crashes" >&2 && exit 1; }
	;;
*) sed -n '2,/^set /p' "$0" | sed '$d' >&2 && exit 2 ;;
esac
