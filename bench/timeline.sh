#!/usr/bin/env bash
# Draws booking latency, visibility and lag over time, from a report made by
# "waypoint bench --json" or "waypoint bench merge --json". It needs jq and gnuplot.
#
#   bench/timeline.sh REPORT.json OUT.svg [SECOND=LABEL ...]
set -euo pipefail
if (($# < 2)); then
	echo "usage: $0 REPORT.json OUT.svg [SECOND=LABEL ...]" >&2
	exit 2
fi
report=$1 out=$2
shift 2

marks=
for mark; do
	if [[ ! $mark =~ ^([0-9]+(\.[0-9]+)?)s?=([^[:cntrl:]]*)$ ]]; then
		echo "$0: \"$mark\" is not SECOND=LABEL" >&2
		exit 2
	fi
	at=${BASH_REMATCH[1]} label=${BASH_REMATCH[3]//\'/\'\'}
	marks+="set arrow from $at, graph 0 to $at, graph 1 nohead dt 2 lc 'gray50'
	set label '$label' at $at, graph 1.02 rotate by 30 font ',10' noenhanced
	"
done
rows=$(jq -er '.timeline[] | [.second, .booking_p99_ms, .visible_in_region_p99_ms, .visible_across_p99_ms, .replication_lag_ms // 0] | @tsv' "$report")

gnuplot >"$out" <<-PLOT
	set terminal svg size 900,470 background "white"
	set logscale y
	set xlabel "second"
	set ylabel "ms"
	set grid ytics
	set key below
	set tmargin 4.5
	set rmargin 8
	$marks
	\$rows << END
	$rows
	END
	plot \$rows using 1:2 with lines lw 2 title "p99 booking cache time", \
	  "" using 1:3 with lines lw 2 title "p99 until visible in its region", \
	  "" using 1:4 with lines lw 2 title "p99 elsewhere, less one-way delay", \
	  "" using 1:5 with lines lw 1 title "worst node's replication lag"
PLOT
