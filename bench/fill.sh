#!/usr/bin/env bash
# Times "waypoint fill" and then "waypoint export" on a dev cluster of three nodes: bench/fill.sh [ROWS]
set -euo pipefail
cd "$(dirname "$0")/.."

dir=$(mktemp -d)
go build -o "$dir/waypoint" ./cmd/waypoint
"$dir/waypoint" dev --regions 1 --nodes 3 --dir "$dir/cluster" >"$dir/log" 2>&1 &
trap 'kill %1; wait; rm -rf "$dir"' EXIT
until [[ -f $dir/cluster/cluster.json ]]; do
	kill -0 %1
	sleep 0.2
done
seq "${1:-1000000}" | awk '{ printf "{\"key\":\"fare:%d\",\"value\":\"%0100d\",\"rev\":%d}\n", $1, $1, $1 }' >"$dir/rows"
"$dir/waypoint" fill --dir "$dir/cluster" --ttl 1h <"$dir/rows"
"$dir/waypoint" export --dir "$dir/cluster" "$dir/export"
