# Each rule fires on the trouble that it names, and on no other: promtool test rules alerts.test.yml
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: a leader is lost for a moment
    interval: 15s
    input_series:
      - {series: 'up{job="roundhouse", instance="a"}', values: "1x60"}
      - {series: 'roundhouse_leader_reachable{job="roundhouse", instance="a"}', values: "1 0 1x60"}
      - {series: 'roundhouse_healthy{job="roundhouse", instance="a"}', values: "1 0 0 1x60"}
      - {series: 'roundhouse_waiting_seconds{job="roundhouse", instance="a", graph="compat"}', values: "0 _ 3 0.2x60"}
      - {series: 'roundhouse_waiting_seconds{job="roundhouse", instance="a", graph="routes"}', values: "20x60"}
      - {series: 'roundhouse_graph_info{job="roundhouse", instance="a", graph="compat", measure="matching"}', values: "1x60"}
      - {series: 'roundhouse_graph_info{job="roundhouse", instance="a", graph="routes", measure="betweenness"}', values: "1x60"}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[15m])', eval_time: 14m, exp_samples: []}

  - name: a node stays down, results fall behind and room runs out
    interval: 15s
    input_series:
      - {series: 'up{job="roundhouse", instance="b"}', values: "0x60"}
      - {series: 'roundhouse_leader_reachable{job="roundhouse", instance="a"}', values: "1x60"}
      - {series: 'roundhouse_healthy{job="roundhouse", instance="a"}', values: "0x60"}
      - {series: 'roundhouse_waiting_seconds{job="roundhouse", instance="a", graph="compat"}', values: "0+15x60"}
      - {series: 'roundhouse_waiting_seconds{job="roundhouse", instance="a", graph="routes"}', values: "0+15x60"}
      - {series: 'roundhouse_graph_info{job="roundhouse", instance="a", graph="compat", measure="matching"}', values: "1x60"}
      - {series: 'roundhouse_graph_info{job="roundhouse", instance="a", graph="routes", measure="betweenness"}', values: "1x60"}
      - {series: 'roundhouse_fullness_ratio{job="roundhouse", instance="a"}', values: "0.95x60"}
    promql_expr_test:
      - expr: &firing count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 11m
        exp_samples:
          - {labels: '{alertname="RoundhouseMatchingStale"}', value: 1}
          - {labels: '{alertname="RoundhouseBetweennessStale"}', value: 1}
          - {labels: '{alertname="RoundhouseReplicasMissing"}', value: 1}
          - {labels: '{alertname="RoundhouseGatewayDown"}', value: 1}
          - {labels: '{alertname="RoundhouseNearlyFull"}', value: 1}

  - name: only a graph that a client has created falls behind
    interval: 15s
    input_series:
      - {series: 'roundhouse_waiting_seconds{job="roundhouse", instance="a", graph="berlin"}', values: "5x60"}
      - {series: 'roundhouse_graph_info{job="roundhouse", instance="a", graph="berlin", measure="matching"}', values: "1x60"}
    promql_expr_test:
      - {expr: *firing, eval_time: 11m, exp_samples: [{labels: '{alertname="RoundhouseMatchingStale"}', value: 1}]}

  - name: the quorum is lost, and with it all figures from the leader
    interval: 15s
    input_series:
      - {series: 'roundhouse_leader_reachable{job="roundhouse", instance="a"}', values: "0x60"}
      - {series: 'roundhouse_healthy{job="roundhouse", instance="a"}', values: "0x60"}
    promql_expr_test:
      - {expr: *firing, eval_time: 11m, exp_samples: [{labels: '{alertname="RoundhouseNoQuorum"}', value: 1}]}

  - name: a healthy cluster has no room to stand in for a node
    interval: 15s
    input_series:
      - {series: 'roundhouse_healthy{job="roundhouse", instance="a"}', values: "1x60"}
      - {series: 'roundhouse_survives_node_loss{job="roundhouse", instance="a"}', values: "0x60"}
    promql_expr_test:
      - {expr: *firing, eval_time: 11m, exp_samples: [{labels: '{alertname="RoundhouseSinglePointOfFailure"}', value: 1}]}
  - name: it pages when no gateway answers
    interval: 1m
    input_series:
      - {series: 'up{job="roundhouse", instance="a"}', values: 0x5}
      - {series: 'up{job="roundhouse", instance="b"}', values: 0x5}
    promql_expr_test:
      - expr: count(ALERTS{alertname="RoundhouseNoQuorum", alertstate="firing"})
        eval_time: 3m
        exp_samples: [{value: 1}]

  - name: the archive's follower stops
    interval: 15s
    input_series:
      - {series: 'roundhouse_archive_lag_seconds{job="roundhouse", instance="a"}', values: "0.4x20 15+15x20"}
    promql_expr_test:
      - {expr: *firing, eval_time: 4m, exp_samples: []}
      - {expr: *firing, eval_time: 7m, exp_samples: [{labels: '{alertname="RoundhouseArchiveLag"}', value: 1}]}

  - name: the clocks jump ahead, and batch time does not follow
    interval: 15s
    input_series:
      - {series: 'roundhouse_clock_offset_seconds{job="roundhouse", instance="a"}', values: "0.02x20 -86400x20"}
    promql_expr_test:
      - {expr: *firing, eval_time: 4m, exp_samples: []}
      - {expr: *firing, eval_time: 7m, exp_samples: [{labels: '{alertname="RoundhouseClockOffset"}', value: 1}]}

  - name: one disk fills up
    interval: 1m
    input_series:
      - {series: 'roundhouse_node_disk_free_bytes{job="roundhouse", instance="a", node="0"}', values: 9000x15}
      - {series: 'roundhouse_node_disk_free_bytes{job="roundhouse", instance="a", node="1"}', values: 9000-900x10}
      - {series: 'roundhouse_node_disk_reserve_bytes{job="roundhouse", instance="a", node="0"}', values: 1000x15}
      - {series: 'roundhouse_node_disk_reserve_bytes{job="roundhouse", instance="a", node="1"}', values: 1000x15}
    promql_expr_test:
      - {expr: *firing, eval_time: 7m, exp_samples: []}
      - {expr: *firing, eval_time: 10m, exp_samples: [{labels: '{alertname="RoundhouseDiskNearlyFull"}', value: 1}]}
