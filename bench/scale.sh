#!/usr/bin/env bash
# Runs six regions on this machine through a series of faults, and draws booking
# latency and visibility over time. It needs jq and gnuplot.
#
#   bench/scale.sh WAYPOINT OUT_DIR NODES_PER_REGION RATE [PORT]
set -euo pipefail
waypoint=$1 out=$2 nodes=$3 rate=$4 port=${5:-7001}
mkdir -p "$out"
dir=$(mktemp -d)
"$waypoint" dev --regions 6 --nodes "$nodes" --port "$port" --dir "$dir" >"$out/dev.log" &
trap 'kill $!; wait; rm -rf "$dir"' EXIT
until [[ -s $dir/cluster.json ]]; do
	kill -0 $!
	sleep 0.2
done

load=("$waypoint" bench --dir "$dir" --routing direct --keys 1000000 --seed $((RANDOM + 1)) --quiet)
"${load[@]}" --duration 0s
load+=(--preload 0 --rate "$rate" --json)
"${load[@]}" --duration 10s >"$out/token-kept.json"

faults=(--fault 'at=6s pause us-east-1 for 2s')
for name in $(jq -r '.nodes[] | select(.region == "eu-west" and .zone == "b").name' "$dir/cluster.json"); do
	faults+=(--fault "at=13s pause $name for 2s")
done
second=20
for region in $(jq -r '[.nodes[].region] | unique[]' "$dir/cluster.json"); do
	faults+=(--fault "at=$((second++))s pause $region-$((RANDOM % nodes + 1)) for 2s")
done
faults+=(--fault 'at=32s wipe us-west-2' --fault 'at=39s kill eu-central-3' --fault 'at=56s cut ap-southeast for 10s')
"${load[@]}" --duration 74s --verify --timeout 30s "${faults[@]}" >"$out/faults.json"
"${load[@]}" --duration 10s --drop-token >"$out/token-dropped.json"

"$(dirname "$0")/timeline.sh" "$out/faults.json" "$out/faults.svg" \
	'6=node paused' '13=zone paused' '20=one a second' 32=wiped 39=killed 49=rebuilt '56=region cut' 66=healed
