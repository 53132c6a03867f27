# Example alert rules for Prometheus. They expect a scrape job named "waypoint"
# whose targets have a "region" label; docs/reference/metrics.md has one.
groups:
  - name: waypoint
    rules:
      - alert: WaypointNodeDown
        expr: up{job="waypoint"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."

      - alert: WaypointNodeNotReady
        expr: waypoint_ready == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not caught up."

      - alert: WaypointReplicaMissing
        expr: sum by (region) (waypoint_seats_with_one_peer) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Shards in {{ $labels.region }} have only two replicas, and would not survive another failure."

      - alert: WaypointGroupWithoutMajority
        expr: sum by (region) (waypoint_seats_alone) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Replicas in {{ $labels.region }} hear neither peer. With two replicas out, a shard refuses writes, and the region's new writes stop showing elsewhere."

      - alert: WaypointVisibilityLag
        expr: quantile by (region, origin) (0.5, waypoint_visibility_lag_seconds) > 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Writes from {{ $labels.origin }} take {{ $value | humanizeDuration }} to show in {{ $labels.region }}."

      - alert: WaypointSlowNode
        expr: >-
          waypoint_replication_lag_seconds
          - on (region, origin) group_left quantile by (region, origin) (0.5, waypoint_replication_lag_seconds) > 0.4
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} trails its region on writes from {{ $labels.origin }}."

      - alert: WaypointNodeStalls
        expr: rate(waypoint_stalled_seconds_total[2m]) > 0.1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} stands still {{ $value | humanizePercentage }} of the time. Look for a CPU limit, a busy machine, swapping or a slow disk."

      # The minimum blames a node only if every peer that pings it finds it slow.
      - alert: WaypointSlowToAnswer
        expr: >-
          min by (region, peer) (rate(waypoint_peer_ping_seconds_sum[2m]) / (rate(waypoint_peer_ping_seconds_count[2m]) > 0)) > 0.02
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.peer }} takes {{ $value | humanizeDuration }} to answer its peers."

      - alert: WaypointRefusing
        expr: >-
          sum by (region) (rate(waypoint_errors_total{prefix=~"TRYAGAIN|TIMEOUT|BUSY|CLUSTERDOWN|MASTERDOWN|READONLY"}[2m]))
          > 0.001 * sum by (region) (rate(waypoint_reads_total[2m]) + rate(waypoint_writes_total[2m]))
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.region }} refuses over 0.1% of operations."

      - alert: WaypointSessionsLost
        expr: sum by (region) (increase(waypoint_errors_total{prefix="LOST"}[5m])) > 0
        labels: {severity: critical}
        annotations:
          summary: "Sessions in {{ $labels.region }} depend on writes that were destroyed."

      - alert: WaypointBadTokens
        expr: sum by (region) (rate(waypoint_errors_total{prefix="BADTOKEN"}[5m])) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A service in {{ $labels.region }} drops or damages tokens."

      - alert: WaypointMemoryNearLimit
        expr: waypoint_memory_bytes / (waypoint_memory_limit_bytes > 0) > 0.75 unless waypoint_evicts == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses {{ $value | humanizePercentage }} of its memory limit. Writes are refused from 80%."

      - alert: WaypointOutOfMemory
        expr: sum by (region) (rate(waypoint_errors_total{prefix="OOM"}[2m])) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Writes in {{ $labels.region }} get OOM. The node that is full may be in any region."

      - alert: WaypointClockOffset
        expr: abs(waypoint_clock_offset_seconds) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The wall clock of {{ $labels.instance }} differs from cluster time by {{ $value | humanizeDuration }}."
