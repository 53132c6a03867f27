#!/usr/bin/env bash
# Runs each codec's cluster at once, on six cores of its own. Prints server CPU seconds,
# the booking's p50 and p99, bytes sent for a write, and bytes stored for a key.
one() { # SLOT CODEC REGIONS RATE
	local dir pin=(taskset -c "$(($1 * 6))-$(($1 * 6 + 5))") dev
	dir=$(mktemp -d)
	WP_CODEC=$2 "${pin[@]}" ./waypoint dev --regions "$3" --dir "$dir/c" --port $((15000 + 200 * $1)) >/dev/null 2>&1 &
	dev=$!
	for _ in $(seq 50); do ./waypoint status --dir "$dir/c" --check >/dev/null 2>&1 && break; sleep .3; done
	local bench=("${pin[@]}" ./waypoint bench --dir "$dir/c" --values json --value-size 1500 --keys 50000 --seed 7 --rate "$4")
	"${bench[@]}" --duration 0s >/dev/null 2>&1
	"${bench[@]}" --preload 0 --duration 8s --json 2>/dev/null | jq -c --arg c "$2" '[$c, .setup.regions, (.server_cpu_s*100|round/100), .latency.booking.p50_ms, .latency.booking.p99_ms,
		(.nodes.bytes_per_node_per_s.mean*.servers_measured*8/.writes|round), (.nodes.store_bytes_per_key|round), .wrong_answers]'
	kill $dev
	wait $dev
	rm -r "$dir"
}
for layout in "6 30000" "1 100000"; do
	slot=0
	for codec in $(shuf -e none s2 uncached huff zstd); do
		# shellcheck disable=SC2086
		one $slot "$codec" $layout &
		slot=$((slot + 1))
	done | sort
done
