# shellcheck shell=bash
# What the scripts beside this one share. They source it with a new directory as $1,
# and set $cluster to their cluster.json.
: "${DURATION:=90}" "${SEED:=$RANDOM}"
: "${PORT:=7001}"       # the first of 200 that a run may use
: "${RATE:=1000}"       # calls a second by each region's recorder
: "${BENCH_RATE:=3000}" # operations a second by "waypoint bench"
: "${SCOPES:=yes}"      # or no
set -euo pipefail
mkdir "${1:?give a new directory}"
dir=$(cd "$1" && pwd)
shift
cd "$(dirname "$0")/../.."
go build -o "$dir/" ./cmd/waypoint ./test/witness
cd "$dir"
echo "SEED=$SEED"
RANDOM=$SEED
: >faults.txt

# scope PREFIX REGIONS declares one, and tells the recorders.
# shellcheck disable=SC2154 # the caller sets $cluster
scope() {
	./waypoint scope add --cluster "$cluster" "$@" >>scopes.log
	./waypoint scope list --cluster "$cluster" >scopes.new
	mv scopes.new scopes.txt
}

# begin FLAG... starts a recorder for each region with the flags, and the bookings. It
# declares scopes before they start, and one more under their load, with the shoppers' home.
begin() {
	local i recorders=()
	mapfile -t regions < <(jq -r '[.nodes[].region] | unique[]' "$cluster")
	if [[ $SCOPES == yes ]]; then
		scope one: "${regions[0]}"
		if ((${#regions[@]} >= 3)); then
			scope two: "${regions[1]},${regions[2]}"
			./waypoint home set --cluster "$cluster" two:witness:shop: "${regions[1]}" >>homes.log
		fi
		recorders+=(--scopes scopes.txt)
	fi
	start=$(($(date +%s) + 3)) loads=()
	for i in "${!regions[@]}"; do recorders+=(--recorders "${regions[i]}=127.0.0.1:$((PORT + 190 + i))"); done
	for i in "${!regions[@]}"; do
		./witness record --cluster "$cluster" "${recorders[@]}" --index "$i" "$@" \
			--start "$start" --duration "${DURATION}s" --rate "$RATE" --out "$i.record" &
		loads+=($!)
	done
	./waypoint bench --dir "$(dirname "$cluster")" --duration "${DURATION}s" --rate "$BENCH_RATE" --timeout 30s --verify >bench.txt 2>bench.log &
	bench=$!
	sleep 6
	./waypoint home set --cluster "$cluster" witness:shop: "${regions[0]}" >>homes.log
	[[ $SCOPES != yes ]] || scope late: "${regions[1]}"
}

# has_time says whether another fault would be undone well before the end.
has_time() { (($(date +%s) < start + DURATION - 22)); }

# judge waits for the load to end, and prints the verdict.
judge() {
	local status=0
	wait "${loads[@]}"
	wait "$bench" || { status=1; echo "waypoint bench failed: see $dir/bench.txt"; }
	# The recorders and the faults all have this machine's clock.
	./witness check --skew 0s --faults faults.txt ./*.record | tee verdict.txt || status=1
	return "$status"
}
