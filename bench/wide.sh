#!/usr/bin/env bash
set -euo pipefail

usage="usage: $0 [OPTION...] SCENARIO...

Looks for gaps on nine Waypoint nodes in one region. Scenarios:

  commands   every command through the Go client and a stock one, over a range of
             value sizes, keys per read and connections
  stock      valkey-benchmark on plain and WP commands
  hot        one key taking half of all reads, then of all writes (default rate: 100,000)
  overload   the peak, and then twice that
  sync       the default journal against --sync=always (default rate: 100,000)
  idle       CPU of a node with nothing to do, in one region and in six
  footprint  three nodes with --keys values of 100 B: resident memory, the same after
             overwrites of mixed sizes, and the time to restart and to catch up"

# shellcheck source=bench/clusters.sh
source "$(dirname "$0")/clusters.sh"

scenario_commands() {
	start_waypoint 1 9
	taskset -c "$client_cores" "$waypoint" bench wide --dir "$data" --keys "$keys"
}

scenario_stock() {
	start_waypoint 1 9
	local addr depth
	addr=$(jq -r '.nodes[0].addr' "$data/cluster.json")
	for depth in 1 16; do
		echo "pipeline depth $depth"
		local run=(taskset -c "$client_cores" valkey-benchmark -h "${addr%:*}" -p "${addr##*:}" -P "$depth" -r "$keys" -n $((depth * 20000 + 30000)) --csv)
		"${run[@]}" -d 100 -t ping_mbulk,set,get
		"${run[@]}" WP.SET key:__rand_int__ value new ID '*' | tail -n 1
		"${run[@]}" WP.GET key:__rand_int__ new | tail -n 1
	done
}

scenario_hot() {
	fresh waypoint 1 9
	local hot
	for hot in none reads writes; do
		load waypoint run --preload 0 --quiet --json --rate "${rate:-100000}" --duration 10s --hot "$hot" | tee "$out/hot-$hot.report" |
			jq -r '.latency as $l | "hot key: \(.setup.hot); p99 ms: other reads \($l.read.p99_ms), other writes \($l.write.p99_ms), booking \($l.booking.p99_ms), hot key \($l.hot_key.p99_ms)"'
	done
}

scenario_overload() {
	fresh waypoint 1 9
	local peak
	peak=$(load waypoint peak --preload 0 --json --rate "${rate:-200000}" --warmup 1s --duration 3s | jq '.ops_per_s | round')
	load waypoint run --preload 0 --quiet --json --rate $((2 * peak)) --duration 15s | tee "$out/overload.report" |
		jq -r --argjson peak "$peak" '"goodput \(.ops_per_s | round), \(.ops_per_s / $peak * 100 | round)% of the peak; \(.refusals) refusals; \(.aborted_bookings) bookings aborted, \(.turned_away_bookings) turned away, \(.shed_bookings) shed; booking p99 \(.latency.booking.p99_ms) ms",
			"server memory by second, MiB: \([.timeline[].server_rss_bytes / 1048576 | round] | join(" "))"'
}

scenario_sync() {
	local mode
	for mode in background always; do
		keys=$((keys / 10)) fresh waypoint 1 9 --sync "$mode"
		keys=$((keys / 10)) load waypoint run --preload 0 --quiet --json --rate "${rate:-100000}" --duration 8s |
			jq -r --arg mode "$mode" '"sync \($mode): \(.ops_per_s | round) a second; booking p50 \(.latency.booking.p50_ms) ms, p99 \(.latency.booking.p99_ms) ms"'
	done
}

node_field() { jq -r ".nodes[0].$1" "$data/cluster.json"; }

# cpu_ticks prints the mean over all nodes, in hundredths of a second.
cpu_ticks() { jq -r '.nodes[] | "/proc/\(.pid)/stat"' "$data/cluster.json" | xargs awk '{ sum += $14 + $15 } END { print sum / NR }'; }

scenario_idle() {
	local layout before
	for layout in "1 9" "6 3"; do
		keys=$((keys / 10)) fresh waypoint "${layout% *}" "${layout#* }"
		sleep 2
		before=$(cpu_ticks)
		sleep 10
		echo "idle, ${layout/ / regions of }: $(jq -n "($(cpu_ticks) - $before) * 10 | round / 100")% of a core"
	done
}

resident_bytes() { awk '/^VmRSS/ { printf "%.0f", $2 * 1024 }' "/proc/$(node_field pid)/status"; }

# set_values BYTES COUNT FLAG... writes keys of 16 B.
set_values() {
	local addr
	addr=$(node_field addr)
	taskset -c "$client_cores" valkey-benchmark -h "${addr%:*}" -p "${addr##*:}" -c 4 -P 64 -r "$keys" -n "$2" "${@:3}" \
		WP.SET key:__rand_int__ "$(printf "%0$1d" 0)" new ID '*' >/dev/null
}

show_memory() {
	sleep 2
	local addr
	addr=$(node_field addr)
	valkey-cli -h "${addr%:*}" -p "${addr##*:}" info memory | tr -d '\r' | awk -F: -v what="$1" -v keys="$keys" -v grown=$(($(resident_bytes) - $2)) \
		'$1 == "used_memory" { printf "%s: beyond key and value, %.1f B a key resident, %.1f B counted\n", what, grown / keys - 116, $2 / keys - 116 }'
}

node_ready() {
	local addr
	addr=$(node_field addr)
	valkey-cli -h "${addr%:*}" -p "${addr##*:}" info replication | grep -q ready:1
}

scenario_footprint() {
	start_waypoint 1 3
	local empty bytes writers=() fault began
	empty=$(resident_bytes)
	set_values 100 "$keys" --sequential
	show_memory "$keys keys" "$empty"
	for bytes in 10 50 100 240; do # the mean stays 100
		set_values "$bytes" $((keys / 4)) --seed "$bytes" &
		writers+=($!)
	done
	wait "${writers[@]}"
	show_memory "after as many overwrites" "$empty"
	for fault in restart wipe; do
		began=$EPOCHREALTIME
		"$waypoint" fault --dir "$data" "$fault" "$(node_field name)" >/dev/null
		await "the node to serve" node_ready
		echo "$fault: serving after $(jq -n "($EPOCHREALTIME - $began) * 10 | round / 10") s"
	done
}

read_options "$@"
((${#scenarios[@]})) || die "name a scenario; see --help"
for scenario in "${scenarios[@]}"; do
	declare -F "scenario_$scenario" >/dev/null || die "no scenario is called $scenario; see --help"
	"scenario_$scenario"
	stop_cluster
done
