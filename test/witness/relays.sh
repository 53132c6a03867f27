#!/usr/bin/env bash
# Checks every promise on a fleet whose machines have relays, while relays, nodes and
# machines fail. Each machine is a network namespace, so this needs root, ip and nft.
#
#   test/witness/relays.sh DIR [FLAGS OF waypoint serve]
#
# DIR must be new, and keeps the records, the faults and the logs. Each of two regions has
# three machines. This variable changes the run, as do those of recording.sh:
: "${NODES:=2}" # on each machine
# Whatever the run sets up or starts ends with these namespaces.
[[ $$ == 1 ]] || exec unshare --net --pid --mount-proc --kill-child "$0" "$@"
# shellcheck source=test/witness/recording.sh
. "$(dirname "$0")/recording.sh"
cluster=m0/cluster.json machines=(0 1 2 3 4 5) flags=("$@")
export WAYPOINT_KEYS=$dir/keys
./waypoint keys keys >/dev/null

# This namespace routes between the machines. The clients run here, so no cut touches them.
mkdir -p /run/netns && mount -t tmpfs tmpfs /run/netns
ip link set lo up
echo 1 >/proc/sys/net/ipv4/ip_forward
nft 'add table ip faults; add chain ip faults forward { type filter hook forward priority 0; }'
host() { echo "10.213.$1.2"; }
region() { if (($1 < 3)); then echo us-east; else echo us-west; fi; }
for m in "${machines[@]}"; do
	ip netns add "m$m"
	ip link add "m$m" up type veth peer name eth0 netns "m$m"
	ip address add "10.213.$m.1/24" dev "m$m"
	ip -n "m$m" -batch - <<<"address add $(host "$m")/24 dev eth0
		link set eth0 up
		link set lo up
		route add default via 10.213.$m.1"
	echo "$(host "$m") $(region "$m")" >>hosts.txt
done

# fleet MACHINE ACTION [NODE...]
fleet() { ip netns exec "m$1" ./waypoint fleet "$2" --dir "m$1" "${@:3}" >/dev/null; }
# boot MACHINE starts its relay and its nodes, if they are down.
boot() { fleet "$1" start --hosts hosts.txt --index "$1" --nodes "$NODES" --port "$PORT" -- --memory-limit 512MiB "${flags[@]}"; }
relay() { kill "-$2" "$(<"m$1/relay.pid")"; }
drop() { nft "add rule ip faults forward $1 drop"; }

# everywhere COMMAND ARG... runs it for all machines at once, with the machine as its first word.
everywhere() {
	local m jobs=()
	for m in "${machines[@]}"; do
		"$1" "$m" "${@:2}" &
		jobs+=($!)
	done
	for m in "${jobs[@]}"; do wait "$m"; done
}

# relayed prints each node's count of links that go through its relay.
relayed() {
	local addr
	for addr in $(jq -r '.nodes[].addr' "$cluster"); do
		printf 'AUTH %s\r\nINFO relay\r\nQUIT\r\n' "$(head -1 keys/client-password)" |
			openssl s_client -quiet -CAfile keys/ca.pem -connect "$addr" 2>/dev/null || true # QUIT closes abruptly
	done | tr -d '\r' | sed -n 's/^relayed_links://p' | xargs
}

# Each fault takes machine $m, its node $node and $seconds. It sets $excuse if it lets
# some nodes refuse calls. A relay that dies excuses nothing, as its nodes know at once.
kill_relay() { relay "$m" KILL; sleep "$seconds"; boot "$m"; }
kill_all_relays() { everywhere relay KILL; sleep "$seconds"; everywhere boot; }
pause_relay() { relay "$m" STOP; sleep "$seconds"; relay "$m" CONT; excuse="pause $(host "$m")"; }
pause_and_kill_relay() { relay "$m" STOP; sleep 0.2; kill_relay; excuse="pause $(host "$m")"; }
# The relay wakes with batches of connections that have ended.
restart_node_behind_paused_relay() { relay "$m" STOP; fleet "$m" restart "$node"; pause_relay; }
pause_node() { fleet "$m" pause "$node"; sleep "$seconds"; fleet "$m" resume "$node"; excuse="pause $node"; }
kill_node() { fleet "$m" kill "$node"; sleep "$seconds"; boot "$m"; excuse="kill $node"; }
pause_machine() { fleet "$m" pause; sleep "$seconds"; fleet "$m" resume; excuse="pause $(host "$m")"; }
wipe_machine() { fleet "$m" kill; sleep "$seconds"; fleet "$m" wipe; excuse="wipe $(host "$m")"; }
kill_everything() { everywhere fleet kill; everywhere boot; excuse="kill us-east us-west"; }
cut_machine() { drop "iifname m$m"; drop "oifname m$m"; heal; excuse="cut $(host "$m")"; }
cut_region() { drop "iifname { m0, m1, m2 } oifname { m3, m4, m5 }"; drop "iifname { m3, m4, m5 } oifname { m0, m1, m2 }"; sleep 2; heal; excuse="cut us-west"; }
heal() { sleep "$seconds"; nft flush chain ip faults forward; }

read -ra faults <<<"${FAULTS:-kill_relay cut_region pause_relay wipe_machine pause_and_kill_relay cut_machine kill_all_relays \
	pause_node restart_node_behind_paused_relay kill_everything pause_machine kill_node}"
everywhere boot
everywhere fleet wait
# shellcheck disable=SC2119 # the recorders need no flags
begin
echo "# relayed links: $(relayed)"
# The kinds of fault take turns, so that a short run has them all.
for ((turn = RANDOM; ; turn++)); do
	has_time || break
	m=$((RANDOM % 6)) seconds=$((RANDOM % 3)).$((RANDOM % 9 + 1)) fault=${faults[turn % ${#faults[@]}]}
	node=$(region "$m")-$((m % 3 * NODES + RANDOM % NODES + 1)) from=$EPOCHREALTIME excuse=
	"$fault"
	echo "${excuse:+$from $EPOCHREALTIME $excuse }# $fault on m$m at $((${from%.*} - start)) s" | tee -a faults.txt
	# A wipe is within the promises only once the last victim has caught up.
	sleep 3
	everywhere fleet wait
done

sleep 3
links=$(relayed) status=0
judge || status=1
# The load keeps every link within a region busy. One that is idle does not try the relay.
back=0 word=held
for count in $links; do back=$((back + (count >= 3 * NODES - 1))); done
((back == 6 * NODES)) || word=BROKEN status=1
echo "every node is back on its relay  $word  links: $links" | tee -a verdict.txt
exit "$status"
