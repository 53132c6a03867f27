#!/usr/bin/env bash
# Times large collections on three Waypoint nodes, and on Valkey with two replicas and WAIT 1, in turn.
# It then prints the longest wait of another key's reader, while a million members are used in each way.
#
#   bench/collections.sh WAYPOINT DIR PORT [FLAGS OF internal/lab/bench/cmd/collections]
#
# DIR must be new. The servers take 40 ports from PORT on. Run it under taskset to choose the cores.
set -euo pipefail
waypoint=$1 dir=$2 port=$3
shift 3
mkdir "$dir"
go build -o "$dir/collections" ./internal/lab/bench/cmd/collections

# shellcheck disable=SC2046 # one word for each job
trap 'kill $(jobs -p); wait' EXIT
valkey() { valkey-server --bind 127.0.0.1 --save '' --dir "$dir" --repl-diskless-sync-delay 0 --port "$1" --dbfilename "$1" "${@:2}" >/dev/null & }
primary=$((port + 37))
valkey "$primary"
for replica in 1 2; do valkey $((primary + replica)) --replicaof 127.0.0.1 "$primary"; done
"$waypoint" dev --regions 1 --nodes 3 --port "$port" --dir "$dir/cluster" >"$dir/dev.log" 2>&1 &
until [[ -f $dir/cluster/cluster.json ]]; do
	kill -0 $!
	sleep 0.2
done
addr=$(jq -r '.nodes[0].addr' "$dir/cluster/cluster.json")
valkey-cli -p "$primary" WAIT 2 20000 >/dev/null

echo Valkey && "$dir/collections" -addr "127.0.0.1:$primary" -wait "$@"
echo Waypoint && "$dir/collections" -addr "$addr" "$@"

ask() { valkey-cli -e -u "redis://$addr" "$@"; }
beside() { printf '%-9s' "$1" && "${@:2}" 2>&1 | "$dir/collections" -addr "$addr" -watch; }
ranks=collections:ZADD:1000000 fields=collections:HSET:1000000
rebuild() { "$waypoint" fault --dir "$dir/cluster" wipe us-east-2 && sleep 5; }
delete() { ask DEL $ranks && ask PEXPIRE $fields 1 && sleep 5; }
beside idle sleep 2
beside range ask -r 20 ZRANGE $ranks 500000 540000 WITHSCORES
beside scan ask -r 50 HSCAN $fields 1 COUNT 1000000
beside export "$waypoint" export --dir "$dir/cluster" "$dir/export.jsonl"
beside copy rebuild
beside delete delete
beside import "$waypoint" import --overwrite --dir "$dir/cluster" "$dir/export.jsonl"
