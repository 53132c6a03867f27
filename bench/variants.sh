#!/usr/bin/env bash
# usage: bench/variants.sh SERVER_CORES CLIENT_CORES LANES <CELLS
#
# Runs each cell on a fresh cluster, in random order, LANES at a time on cores
# of their own. A cell is a line: NAME|SWITCHES|REGIONS NODES|BENCH ARGUMENTS.
# It prints one line a cell; see variants.jq.
set -u
here=$(dirname "$(realpath "$0")")
wp=${WAYPOINT:-./waypoint} servers=$1 clients=$2 lanes=$3
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
mapfile -t cells < <(grep . | shuf)

scrape() { jq -r '.nodes[] | "http://\(.http)/metrics"' "$1/cluster.json" | xargs curl -s -m 2 | awk '/^waypoint_/ {n[$1] += $2} END {for (k in n) printf "%s %.6f\n", k, n[k]}'; }

cell() {
	local lane=$1 name switches size args dir=$work/$2
	IFS='|' read -r name switches size args <<<"${cells[$2]}"
	local first=$((lane * (servers + clients)))
	# shellcheck disable=SC2206
	local load=(env $switches taskset -c "$((first + servers))-$((first + servers + clients - 1))" "$wp" bench)
	local common=(--dir "$dir" --keys "${KEYS:-100000}" --seed "$((RANDOM + 1))")
	# shellcheck disable=SC2086
	env $switches taskset -c "$first-$((first + servers - 1))" "$wp" dev --regions "${size% *}" --nodes "${size#* }" --dir "$dir" --port $((${PORT:-7000} + 200 * lane)) >"$dir.log" 2>&1 &
	local dev=$!
	for _ in {1..200}; do [[ -s $dir/cluster.json ]] || sleep 0.1; done
	"${load[@]}" run "${common[@]}" --duration 0s --rate 100000 --quiet >/dev/null
	scrape "$dir" >"$dir.before"
	eval "set -- $args"
	"${load[@]}" "$@" "${common[@]}" --preload 0 --json >"$dir.json" 2>"$dir.err"
	scrape "$dir" >"$dir.after"
	kill "$dev"
	wait "$dev"
	jq -r --arg name "$name" --rawfile before "$dir.before" --rawfile after "$dir.after" -f "$here/variants.jq" "$dir.json" | grep . || echo "$name failed: $(tail -qn 1 "$dir.err" "$dir.log" | cut -c1-80)"
	rm -rf "$dir"
}

for ((lane = 0; lane < lanes; lane++)); do
	for i in "${!cells[@]}"; do
		if mkdir "$work/claimed.$i" 2>/dev/null; then cell "$lane" "$i"; fi
	done >"$work/out.$lane" &
done
wait
sort "$work"/out.*
