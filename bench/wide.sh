#!/usr/bin/env bash
set -euo pipefail

usage="usage: $0 [OPTION...] SCENARIO...

Looks for gaps on nine Waypoint nodes in one region. Scenarios:

  commands   every command through the Go client and a stock one, over a range of
             value sizes, keys per read and connections
  stock      valkey-benchmark on plain and WP commands
  hot        one key taking half of all reads, then of all writes (default rate: 100,000)
  overload   the peak, and then twice that"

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
		jq -r --argjson peak "$peak" '"goodput \(.ops_per_s | round), \(.ops_per_s / $peak * 100 | round)% of the peak; \(.refusals) refusals; \(.aborted_bookings) bookings aborted, \(.shed_bookings) shed",
			"server memory by second, MiB: \([.timeline[].server_rss_bytes / 1048576 | round] | join(" "))"'
}

read_options "$@"
((${#scenarios[@]})) || die "name a scenario; see --help"
for scenario in "${scenarios[@]}"; do
	declare -F "scenario_$scenario" >/dev/null || die "no scenario is called $scenario; see --help"
	"scenario_$scenario"
	stop_cluster
done
