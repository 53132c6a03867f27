# shellcheck shell=bash disable=SC2034,SC2017
# Options shared by the scripts here, and starting and stopping either cluster on
# the servers' cores. Source it, then call read_options "$@".

waypoint=waypoint
valkey_bin=
out=bench-results
port=7000
server_cores=0-2
client_cores=3-15
keys=1000000
rounds=3
routing=direct
sides="valkey waypoint"
rate=

options_help="  --waypoint FILE       the binary to measure (default: $waypoint on PATH)
  --valkey-bin DIR      where valkey-server, valkey-cli and valkey-benchmark are (default: PATH)
  --out DIR             for results and the servers' data (default: $out)
  --port N              the first of 200 free ports (default: $port)
  --server-cores LIST   for every server process (default: $server_cores)
  --client-cores LIST   for the load generator (default: $client_cores)
  --keys N              number of fares (default: $keys)
  --rounds N            turns that each side takes (default: $rounds)
  --routing NAME        Waypoint's client: direct or nearest (default: $routing)
  --sides NAMES         which to run (default: $sides)
  --rate N              operations a second, in place of the scenario's own"

die() {
	echo "$0: $*" >&2
	exit 1
}

# read_options sets the variables above, and leaves other words in $scenarios.
read_options() {
	scenarios=()
	while (($#)); do
		case $1 in
		--waypoint | --valkey-bin | --out | --port | --server-cores | --client-cores | --keys | --rounds | --routing | --rate | --sides)
			(($# > 1)) || die "$1 needs a value"
			local name=${1#--}
			printf -v "${name//-/_}" %s "$2"
			shift
			;;
		-h | --help)
			printf '%s\n\n%s\n' "${usage:?}" "$options_help"
			exit
			;;
		-*) die "unknown option $1; see --help" ;;
		*) scenarios+=("$1") ;;
		esac
		shift
	done
	PATH=${valkey_bin:+$valkey_bin:}$PATH
	mkdir -p "$out"
	data=$(mktemp -d "$(realpath "$out")/data.XXXXXX")
	trap 'stop_cluster; rm -rf "$data"' EXIT
}

pids=()

stop_cluster() {
	if ((${#pids[@]})); then
		kill -CONT "${pids[@]}" 2>/dev/null || true # one may be dead already
		kill "${pids[@]}" 2>/dev/null || true
		wait "${pids[@]}" 2>/dev/null || true
	fi
	pids=()
	rm -rf "${data:?}"/*
}

# await WHAT COMMAND... retries the command for a minute.
await() {
	local deadline=$((SECONDS + 60))
	until "${@:2}" >/dev/null 2>&1; do
		((SECONDS < deadline)) || die "gave up waiting for $1: $(tail -n 5 "$data"/*.log)"
		sleep 0.1
	done
}

# start_waypoint REGIONS NODES [SERVE-FLAG...]
start_waypoint() {
	taskset -c "$server_cores" "$waypoint" dev --regions "$1" --nodes "$2" --dir "$data" --port "$port" -- "${@:3}" >"$data/dev.log" 2>&1 &
	pids+=($!)
	await "waypoint dev" test -s "$data/cluster.json"
}

valkey_says() { valkey-cli -p "$1" "${@:3}" | grep -q "$2"; }

# start_valkey REGIONS NODES lays out groups of a primary and two replicas, each
# group within one region. The generator supplies the delay between regions.
start_valkey() {
	local count=$(($1 * $2)) groups=$(($1 * $2 / 3)) i p layout
	if (($1 > 1)); then # borrow the regions and their round trips
		start_waypoint "$1" "$2"
		layout=$(<"$data/cluster.json")
		stop_cluster
	else
		layout=$(jq -n "{nodes: [range($count) | {region: \"local\"}]}")
	fi
	for ((i = 0; i < count; i++)); do
		p=$((port + i))
		mkdir "$data/$p"
		taskset -c "$server_cores" valkey-server "$here/valkey.conf" --dir "$data/$p" --port "$p" --cluster-port $((p + 100)) >"$data/$p.log" &
		pids+=($!)
	done
	for ((i = 0; i < count; i++)); do
		p=$((port + i))
		await "Valkey on port $p" valkey_says "$p" "process_id:${pids[i]}" info server
		((i % 3)) || valkey-cli -p "$p" cluster addslotsrange $((i / 3 * 16384 / groups)) $(((i / 3 + 1) * 16384 / groups - 1)) >/dev/null
		valkey-cli -p "$p" cluster meet 127.0.0.1 "$port" $((port + 100)) >/dev/null
	done
	for ((i = 0; i < count; i++)); do
		p=$((port + i))
		((i % 3 == 0)) || await "a primary for port $p" valkey_says "$p" OK cluster replicate "$(valkey-cli -p $((p - i % 3)) cluster myid)"
	done
	for ((i = 0; i < count; i++)); do
		p=$((port + i))
		await "the cluster on port $p" valkey_says "$p" cluster_state:ok cluster info
		((i % 3 == 0)) || await "replication on port $p" valkey_says "$p" master_link_status:up info replication
	done
	jq --argjson port "$port" '{rtt_ms, nodes: [.nodes | to_entries[] | {
		name: "valkey-\(.key + 1)", region: .value.region,
		addr: "127.0.0.1:\($port + .key)", pid: ($ARGS.positional[.key] | tonumber)}]}' --args "${pids[@]}" <<<"$layout" >"$data/cluster.json"
}

# load SIDE SUBCOMMAND FLAG... runs the generator against the running cluster.
# A timed run gets room for all its garbage, as one collection in the generator
# would set the p99 of either side.
load() {
	local room=100
	[[ $2 != run ]] || room=400
	GOGC=$room taskset -c "$client_cores" "$waypoint" bench "$2" --dir "$data" --store "$1" --routing "$routing" --keys "$keys" --seed "${seed:?}" "${@:3}"
}

# fresh SIDE REGIONS NODES [SERVE-FLAG...] replaces the running cluster with a new, loaded one.
fresh() {
	stop_cluster
	seed=$((RANDOM + 1))
	"start_$1" "${@:2}"
	load "$1" run --duration 0s --rate 100000 --quiet
	sync -f "$data" # or the preload's writes would reach the disk during the run
}

here=$(dirname "$(realpath "${BASH_SOURCE[0]}")")
