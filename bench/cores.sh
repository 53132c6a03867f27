#!/usr/bin/env bash
set -euo pipefail

usage="usage: $0 [OPTION...] SCENARIO...

Measures one node of three on all of --server-cores. Its peers take the first and
second of --client-cores, which must be a range, and the generator the rest. Scenarios:

  mix, reads, writes   its peak, with 64 connections that each have 64 commands in flight
  replay               its restart from a journal of --keys values

Values have 300 B, or \$VALUE_SIZE."

# shellcheck source=bench/clusters.sh
source "$(dirname "$0")/clusters.sh"

# serve INDEX CORES
serve() {
	local p=$((port + 3 * $1))
	taskset -c "$2" "$waypoint" serve --name "n$1" --region local --zone "z$1" --dir "$data/n$1" --expect 3 --shards 48 \
		--join "127.0.0.1:$((port + 1))" --listen "127.0.0.1:$p" --peer-listen "127.0.0.1:$((p + 1))" \
		--http-listen "127.0.0.1:$((p + 2))" >"$data/n$1.log" 2>&1 &
	pids[$1]=$!
}

pipeline() { taskset -c "$((first + 2))-${client_cores#*-}" "$out/pipeline" -addr "127.0.0.1:$port" -keys "$keys" -value-size "${VALUE_SIZE:-300}" "$@"; }

scenario_mix() { pipeline; }
scenario_reads() { pipeline -writes 0; }
scenario_writes() { pipeline -writes 1; }

scenario_replay() {
	kill "${pids[0]}"
	wait "${pids[0]}"
	serve 0 "$server_cores"
	await "the replay" grep -q "journal replayed" "$data/n0.log"
	compgen -G "$data/n0/journal/*.image" >/dev/null && await "the images" grep -q "images loaded" "$data/n0.log"
	grep -o 'bytes=.*' "$data/n0.log"
}

keys=300000
read_options "$@"
((${#scenarios[@]})) || die "name a scenario; see --help"
[[ -x $out/pipeline ]] || go -C "$here/.." build -o "$(realpath "$out")/pipeline" ./internal/lab/bench/cmd/pipeline
first=${client_cores%-*}
serve 0 "$server_cores"
serve 1 "$first"
serve 2 $((first + 1))
await "the first node" grep -q starting "$data/n0.log"
"$waypoint" init --addr "127.0.0.1:$((port + 2))" >/dev/null
pipeline -connections 8 -duration 0s
for scenario in "${scenarios[@]}"; do
	declare -F "scenario_$scenario" >/dev/null || die "no scenario is called $scenario; see --help"
	echo -n "$scenario on cores $server_cores: "
	"scenario_$scenario"
done
