# Alert rules for Prometheus. Scrape /metrics on every gateway, under the job name "roundhouse".
groups:
  - name: roundhouse
    rules:
      - alert: RoundhouseMatchingStale
        expr: max by (job, graph) (roundhouse_waiting_seconds) > 2 and on (job, graph) roundhouse_graph_info{measure="matching"}
        for: 30s
        labels: {severity: page}
        annotations:
          summary: Saved updates are waiting over 2 s for a matching. /v1/status lists the problems.
      - alert: RoundhouseBetweennessStale
        expr: max by (job, graph) (roundhouse_waiting_seconds) > 60 and on (job, graph) roundhouse_graph_info{measure!="matching"}
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: Saved updates are waiting over two refreshes for betweenness.
      - alert: RoundhouseBetweennessRough
        expr: max by (job, graph) (roundhouse_rough_result) == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: The error bound of a ranking is over half of its best score. /v1/status says what would help.
      # Without a leader no update is saved, so none is seen to wait, and the two rules above are silent.
      - alert: RoundhouseNoQuorum
        expr: max by (job) (roundhouse_leader_reachable) == 0 or max by (job) (up{job="roundhouse"}) == 0 unless on (job) roundhouse_healthy
        for: 30s
        labels: {severity: page}
        annotations:
          summary: No gateway can reach a leader of the log. Writes get 503 and results are stale.
      - alert: RoundhouseReplicasMissing
        expr: max by (job) (roundhouse_healthy) == 0 and max by (job) (roundhouse_leader_reachable) == 1
        for: 3m
        labels: {severity: page}
        annotations:
          summary: The cluster has not healed by itself. Lose no further disk until it is healthy.
      - alert: RoundhouseGatewayDown
        expr: up{job="roundhouse"} == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: A gateway does not answer.
      - alert: RoundhouseSinglePointOfFailure
        expr: max by (job) (roundhouse_survives_node_loss) == 0 and max by (job) (roundhouse_healthy) == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: The loss of one node would stop writes or results. /v1/status says which, and what would help.
      - alert: RoundhouseNearlyFull
        expr: max by (job) (roundhouse_fullness_ratio) > 0.9
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: A node has given out nine tenths of its room. When it is full, inserts get 507.
      - alert: RoundhouseArchiveLag
        expr: max by (job) (roundhouse_archive_lag_seconds) > 5
        for: 1m
        labels: {severity: page}
        annotations:
          summary: The archive is behind, so a lost cluster would lose updates. See to `roundhouse backup --follow` and its store, or run `roundhouse backup --unfollow`.
      # A jump of the clocks is held for an hour at most, and cannot be taken back after that.
      - alert: RoundhouseClockOffset
        expr: max by (job) (abs(roundhouse_clock_offset_seconds)) > 3
        for: 1m
        labels: {severity: page}
        annotations:
          summary: Batch time differs from the log nodes' clocks, so fixed deadlines may come early or late. /v1/status says what would help.
      - alert: RoundhouseDiskNearlyFull
        expr: min by (job, node) (roundhouse_node_disk_free_bytes / roundhouse_node_disk_reserve_bytes) < 2
        for: 1m
        labels: {severity: page}
        annotations:
          summary: A node's disk has under twice its reserve left. When half of the nodes are down to it, inserts get 507.
