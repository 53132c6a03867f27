#!/usr/bin/env bash
set -euo pipefail

usage="usage: $0 [OPTION...] SCENARIO...

Runs Waypoint and Valkey Cluster in turn on the same cores, and prints a table of
every result in the output directory. Scenarios:

  peak          nine nodes in one region, at the highest rate that each holds
  unpipelined   the same with one request in flight on each connection
  stock         such clients at 30,000 a second, entering any of three nodes and of nine
  tail          at 70% of Valkey's peak: healthy, a node paused, a node killed
  curve         nine nodes at 100,000 to 600,000 operations a second
  partial       Waypoint at 70% of its peak: healthy, a stutter, a slow machine, silent connections
  regions       six regions of three nodes, at 20,000 operations a second
  causality     Waypoint with and without tokens, at its peak and at 70% of Valkey's
  commands      three nodes: atomic writes, changes of TTL, fills and a bulk load
  pipelines     three nodes: plain SETs and DELs on one connection, 16 and 128 at a time
  all           all of these
  table         only print the table"

# shellcheck source=bench/clusters.sh
source "$(dirname "$0")/clusters.sh"

# measure NAME SIDE SUBCOMMAND FLAG... saves one run's report. A run with wrong
# answers is kept, and the table shows them.
measure() {
	local file=$out/$1.$2.$round.json
	echo "== $1, $2, round $round" >&2
	load "$2" "$3" --preload 0 --json "${@:4}" >"$file" || [[ -s $file ]] || {
		rm "$file"
		die "$1 failed on $2"
	}
}

# note_waits NAME SIDE adds to a report the share of reads, since the cluster
# started, that waited over 1 ms for their token.
note_waits() {
	[[ $2 == waypoint ]] || return 0
	local file=$out/$1.$2.$round.json share report
	share=$(jq -r '.nodes[] | "http://\(.http)/metrics"' "$data/cluster.json" | xargs curl -sf | awk '
		/^waypoint_reads_total/ { reads += $2 }
		/^waypoint_read_wait_seconds_count/ { slow += $2 }
		/^waypoint_read_wait_seconds_bucket.le="0.001"/ { slow -= $2 }
		END { print 100 * slow / reads }')
	report=$(jq ".percent_waited = $share" "$file")
	echo "$report" >"$file"
}

find_peak() { measure "$1" "$2" peak --rate "${rate:-$3}" --warmup 1s --duration 3s --timeout 2s "${@:4}"; }

# of_peak SIDE FRACTION prints --rate, or that much of the side's median peak.
of_peak() {
	[[ -n $rate || -s $out/peak.$1.1.json ]] || die "run the peak scenario first, or give --rate"
	echo "${rate:-$(jq -s "map(.ops_per_s) | sort | .[length / 2 | floor] * $2 | round" "$out/peak.$1".*.json)}"
}

# with_fault NAME SIDE RATE pauses or kills the first node 2 s into a 6 s run. It
# is a Valkey primary, or the seat that Waypoint's direct client prefers.
with_fault() {
	local start=$(($(date +%s) + 3)) victim
	victim=$(jq '.nodes[0].pid' "$data/cluster.json")
	(
		sleep "$(jq -n "$start + 2 - now")"
		if [[ $1 == paused ]]; then
			kill -STOP "$victim"
			sleep 2
			kill -CONT "$victim"
		else
			kill -KILL "$victim"
		fi
	) &
	local injector=$!
	measure "$1" "$2" run --quiet --rate "$3" --warmup 1s --duration 6s --start "$start" --fault-at 2s
	wait "$injector"
}

scenario_peak() {
	fresh "$1" 1 9
	find_peak peak "$1" 400000
}

scenario_unpipelined() {
	fresh "$1" 1 9
	find_peak unpipelined "$1" 80000 --unpipelined
}

scenario_stock() {
	local nodes layouts=(3 9) routing=nearest
	[[ $1 == waypoint ]] || layouts=(9)
	for nodes in "${layouts[@]}"; do
		fresh "$1" 1 "$nodes"
		measure "stock-$nodes" "$1" run --quiet --rate "${rate:-30000}" --warmup 2s --duration 5s --unpipelined
	done
}

scenario_tail() {
	local at
	at=$(of_peak valkey 0.7)
	fresh "$1" 1 9
	measure healthy "$1" run --quiet --rate "$at" --duration 8s
	note_waits healthy "$1"
	with_fault paused "$1" "$at"
	fresh "$1" 1 9 # the pause may have moved the primary
	with_fault killed "$1" "$at"
}

scenario_curve() {
	local at
	fresh "$1" 1 9
	for at in {1..6}00000; do
		measure "curve-$at" "$1" run --quiet --rate "$at" --warmup 1s --duration 4s
	done
}

# Each fault begins with the measuring, so its figure includes the time to notice it.
scenario_partial() {
	[[ $1 == waypoint ]] || return 0
	local at fault victim
	at=$(of_peak waypoint 0.7)
	fresh waypoint 1 9
	victim=$(jq -r '.nodes[0].name' "$data/cluster.json")
	measure sound waypoint run --quiet --rate "$at" --warmup 1s --duration 8s
	for fault in "stutter $victim for 8s" "slow $victim for 8s" "silence $victim"; do
		measure "${fault%% *}" waypoint run --quiet --rate "$at" --warmup 1s --duration 8s --fault "at=0s $fault"
	done
}

scenario_regions() {
	local keys=$((keys / 10)) # Waypoint keeps six times as many copies
	fresh "$1" 6 3
	measure regions "$1" run --quiet --rate "${rate:-20000}" --warmup 4s --duration 15s
	note_waits regions "$1"
}

scenario_causality() {
	local at from name=token-kept flags=()
	# Valkey's turn goes to Waypoint without tokens.
	[[ $1 == waypoint ]] || name=token-dropped flags=(--drop-token)
	at=$(of_peak valkey 0.7)
	from=$(of_peak waypoint 0.85)
	fresh waypoint 1 9
	measure "$name" waypoint run --quiet --rate "$at" --warmup 1s --duration 6s "${flags[@]}"
	find_peak "$name-peak" waypoint "$from" "${flags[@]}"
}

# bulk_load SIDE prints how many rows a second the side's own bulk loader takes.
bulk_load() {
	local format='SET fare:%d %0100d EX 3600\r\n' loader=(valkey-cli -p "$port" --pipe) began
	if [[ $1 == waypoint ]]; then
		format='{"key":"fare:%d","value":"%0100d","rev":1}\n' loader=("$waypoint" fill --dir "$data" --ttl 1h)
	fi
	seq "$keys" | awk -v format="$format" '{ printf format, $1, $1 }' >"$data/rows"
	began=$EPOCHREALTIME
	taskset -c "$client_cores" "${loader[@]}" <"$data/rows" >&2
	jq -n "$keys / ($EPOCHREALTIME - $began)"
}

scenario_commands() {
	local flags=() cases
	[[ $1 == waypoint ]] || flags=(--valkey)
	stop_cluster
	"start_$1" 1 3
	cases=$(taskset -c "$client_cores" "$waypoint" bench wide --dir "$data" --only ^compared --json "${flags[@]}")
	stop_cluster
	"start_$1" 1 3
	jq -s "{cases: ., bulk_rows_per_s: $(bulk_load "$1")}" <<<"$cases" >"$out/commands.$1.$round.json"
}

# pipelined SIDE DEPTH WORD... prints how many such commands a second one connection makes.
pipelined() {
	local after=() sent=$2
	[[ $1 == waypoint ]] || after=(';' WAIT 1 0) sent=$(($2 + 1))
	taskset -c "$client_cores" valkey-benchmark -p "$port" -c 1 -r "$keys" -d 100 -n $((2000 * sent)) --csv -- "$2" "${@:3}" "${after[@]}" |
		awk -F '"' -v depth="$2" -v sent="$sent" 'END { print $4 * depth / sent }'
}

scenario_pipelines() {
	stop_cluster
	"start_$1" 1 3
	local key=key:__rand_int__
	jq -n "{set_16: $(pipelined "$1" 16 SET $key __data__), set_128: $(pipelined "$1" 128 SET $key __data__),
		del_128: $(pipelined "$1" 128 DEL $key)}" >"$out/pipelines.$1.$round.json"
}

read_options "$@"
[[ ${scenarios[*]} != all ]] || scenarios=(peak unpipelined stock tail curve partial regions causality commands pipelines)
((${#scenarios[@]})) || die "name a scenario; see --help"
for scenario in "${scenarios[@]}"; do
	[[ $scenario == table ]] || declare -F "scenario_$scenario" >/dev/null || die "no scenario is called $scenario; see --help"
done
for scenario in "${scenarios[@]}"; do
	[[ $scenario != table ]] || continue
	for ((round = 1; round <= rounds; round++)); do
		for side in $sides; do
			"scenario_$scenario" "$side"
		done
	done
done
stop_cluster
jq -rn -f "$here/table.jq" "$out"/*.json
