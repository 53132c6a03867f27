#!/usr/bin/env bash
# Runs the Java client and Jedis in turn against one node of a running cluster, and prints each one's calls for a core.
#
#   JEDIS=DIR bench/java/compare.sh HOST:PORT
#
# DIR has the jars of Jedis and its dependencies. THREADS, SECONDS_EACH and ROUNDS default to 64, 10 and 3. Use taskset
# to keep it off the cluster's cores. CLIENTS chooses among waypoint, jedis and jedis-tokens.
set -euo pipefail
address=${1:?give the address of a node}
cd "$(dirname "$0")/../.."
classes=$(mktemp -d)
trap 'rm -r "$classes"' EXIT
javac -d "$classes" -proc:none -cp "${JEDIS:?}/*" -sourcepath clients/java/src/main/java bench/java/Calls.java
for _ in $(seq "${ROUNDS:-3}"); do
	for client in ${CLIENTS:-waypoint jedis jedis-tokens}; do
		java -cp "$classes:$JEDIS/*" Calls "$client" "$address" "${THREADS:-64}" "${SECONDS_EACH:-10}"
	done
done
