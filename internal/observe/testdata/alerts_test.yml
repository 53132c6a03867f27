# Node a stands still, and so finds b slow too. Node c finds b sound.
rule_files: [../../../deploy/prometheus/alerts.yml]
tests:
  - interval: 10s
    input_series:
      - {series: 'waypoint_stalled_seconds_total{region="r", instance="a"}', values: 0+9x40}
      - {series: 'waypoint_stalled_seconds_total{region="r", instance="b"}', values: 0+0.1x40}
      - {series: 'waypoint_peer_ping_seconds_sum{region="r", instance="b", peer="a"}', values: 0+2x40}
      - {series: 'waypoint_peer_ping_seconds_count{region="r", instance="b", peer="a"}', values: 0+20x40}
      - {series: 'waypoint_peer_ping_seconds_sum{region="r", instance="a", peer="b"}', values: 0+1x40}
      - {series: 'waypoint_peer_ping_seconds_count{region="r", instance="a", peer="b"}', values: 0+20x40}
      - {series: 'waypoint_peer_ping_seconds_sum{region="r", instance="c", peer="b"}', values: 0+0.02x40}
      - {series: 'waypoint_peer_ping_seconds_count{region="r", instance="c", peer="b"}', values: 0+20x40}
    alert_rule_test:
      - eval_time: 5m
        alertname: WaypointNodeStalls
        exp_alerts:
          - exp_labels: {severity: warning, region: r, instance: a}
            exp_annotations:
              summary: a stands still 90% of the time. Look for a CPU limit, a busy machine, swapping or a slow disk.
      - eval_time: 5m
        alertname: WaypointSlowToAnswer
        exp_alerts:
          - exp_labels: {severity: warning, region: r, peer: a}
            exp_annotations:
              summary: a takes 100ms to answer its peers.
  # A node that is cut off refuses plain commands with other words.
  - interval: 10s
    input_series:
      - {series: 'waypoint_errors_total{region="r", prefix="CLUSTERDOWN"}', values: 0+100x40}
      - {series: 'waypoint_reads_total{region="r"}', values: 0+1000x40}
      - {series: 'waypoint_writes_total{region="r"}', values: 0+100x40}
    alert_rule_test:
      - eval_time: 5m
        alertname: WaypointRefusing
        exp_alerts:
          - exp_labels: {severity: critical, region: r}
            exp_annotations:
              summary: r refuses over 0.1% of operations.
