#!/usr/bin/env bash
# Times restarts and repairs of three loaded nodes; --help lists the jobs. Nodes of 12 GB are
# --keys 7700000, and need about 45 GB of memory and as much disk.
#
#   bench/repair.sh [--keys N] [--data DIR] steady restart together crash absence rebuild expiry
set -euo pipefail
cd "$(dirname "$0")/.."

built=$(mktemp -d)
trap 'rm -rf "$built"' EXIT
go build -o "$built" ./cmd/waypoint ./internal/lab/bench/cmd/repair
"$built/repair" --waypoint "$built/waypoint" "$@"
