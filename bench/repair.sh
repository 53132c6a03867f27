#!/usr/bin/env bash
# Times restarts and repairs of three loaded nodes; --help lists the jobs. Nodes of 12 GB are
# --keys 7700000, and need about 45 GB of memory and as much disk.
#
#   bench/repair.sh [--keys N] [--data DIR] steady restart together crash absence rebuild expiry
#
# Nodes with the main job's number of keys need 60 GB of memory and 20 GB of disk, and an hour:
#
#   bench/repair.sh --keys 60000000 --value-size 64 --peers-data /dev/shm down crash rebuild hour compact worst
set -euo pipefail
cd "$(dirname "$0")/.."

built=$(mktemp -d)
trap 'rm -rf "$built"' EXIT
go build -o "$built" ./cmd/waypoint ./internal/lab/bench/cmd/repair
"$built/repair" --waypoint "$built/waypoint" "$@"
