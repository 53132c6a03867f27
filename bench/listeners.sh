#!/usr/bin/env bash
# Compares a channel with Valkey's, by the messages that 1,000 listeners get for each second of the servers' CPU.
# It needs Linux and valkey-server.
#
#   PORT=7001 SERVER_CORES=0-2 CLIENT_CORES=3-10 bench/listeners.sh WAYPOINT WATCH RATE...
#
# WATCH is a build of internal/lab/bench/cmd/watch, and a RATE is of messages a second. It uses 60 ports from PORT on.
set -euo pipefail
: "${PORT:?}" "${SERVER_CORES:?}" "${CLIENT_CORES:?}" "${SECONDS_EACH:=5}"
waypoint=$1 watch=$2 dir=$(mktemp -d)
# shellcheck disable=SC2046 # one word for each job
trap 'kill $(jobs -p); wait; rm -r "$dir"' EXIT
taskset -c "$SERVER_CORES" "$waypoint" dev --regions 1 --port "$PORT" --dir "$dir/dev" >"$dir/log" 2>&1 &
taskset -c "$SERVER_CORES" valkey-server --port $((PORT + 59)) --bind 127.0.0.1 --save '' >>"$dir/log" &
valkey=$!
until grep -q 'nodes serve' "$dir/log"; do sleep 0.1; done
mapfile -t nodes < <(jq '.nodes[].pid' "$dir/dev/cluster.json")

ticks() { for pid; do cat "/proc/$pid/stat"; done | awk '{ sum += $14 + $15 } END { print sum }'; }

# measure NAME PORT PID... counts the first process, which has the listeners, and then all.
measure() {
	local name=$1 addr=127.0.0.1:$2 own all said
	own=$(ticks "$3") all=$(ticks "${@:3}")
	said=$(taskset -c "$CLIENT_CORES" "$watch" -writer "$addr" -nodes "$addr" -listeners 1000 -channel -rate "$rate" -for "${SECONDS_EACH}s" fanout)
	echo "$said" | awk -v name="$name" -v own=$(($(ticks "$3") - own)) -v all=$(($(ticks "${@:3}") - all)) -v hz="$(getconf CLK_TCK)" \
		'{ printf "%-8s %6d a second: %9d for a CPU-second of their server, %9d of all; %s\n", name, '"$rate"', $6 * hz / own, $6 * hz / all, $0 }'
}

for rate in "${@:3}"; do
	measure waypoint "$PORT" "${nodes[@]}"
	measure valkey $((PORT + 59)) "$valkey"
done
