# name, thousand operations a second, the same per server CPU-second, booking p50,
# p99 and p99.9 (around the faults, if any), write p99, visibility p99 near and far (and the worst), the
# % of reads that waited and that waited over 1 ms, the % forwarded and from copies,
# messages per 100 operations, far bytes per write, token bytes, and failures.
def table: [splits("\n") | select(. != "") | split(" ") | {key: .[0], value: (.[1] | tonumber)}] | from_entries;
def r: if . == null then 0 elif . >= 100 then round elif . >= 1 then (. * 10 | round) / 10 else (. * 100 | round) / 100 end;
($before | table) as $b | ($after | table) as $a
| def d($k): ($a["waypoint_" + $k] // 0) - ($b["waypoint_" + $k] // 0);
  d("reads_total") as $reads | d("writes_total") as $writes | d("read_wait_seconds_count") as $waits
| (.around_faults // .).latency as $l
| [$name, (.ops_per_s / 1000 | round), (.ops_per_server_cpu_s / 1000 | r), "b\($l.booking.p50_ms | r)/\($l.booking.p99_ms | r)/\($l.booking.p999_ms | r)", "w\($l.write.p99_ms | r)",
   "v\($l.visible_in_region.p99_ms | r)" + (if $l.visible_across.count > 0 then "/\($l.visible_across.p99_ms | r)/\($l.visible_across.max_ms | r) x\(d("far_sent_bytes_total") / $writes | round) a\($l.read_after_region_change.p99_ms | r)" else "" end),
   "q\(100 * $waits / $reads | r)/\(100 * ($waits - d("read_wait_seconds_bucket{le=\"0.001\"}")) / $reads | r)",
   (if .setup.client == "direct" then empty else "f\(100 * d("forwarded_total") / ($reads + $writes) | round)/\(100 * d("copy_hits_total") / $reads | round)" end),
   "m\(100 * d("peer_messages_sent_total") / ($reads + $writes) | r)", "t\(.largest_token_bytes)",
   (if .wrong_answers + .aborted_bookings + .refusals + .shed_bookings > 0 then "WRONG\(.wrong_answers),ab\(.aborted_bookings),ref\(.refusals),shed\(.shed_bookings)" else empty end)]
| map(tostring) | join(" ")
