# Run with `promtool test rules`. The cluster is healthy for 10 minutes; then everything fails.
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - interval: 15s
    input_series:
      - { series: 'up{job="lotus"}', values: 1+0x40 0+0x40 }
      - { series: lotus_ready, values: 1+0x40 0+0x40 }
      - { series: 'lotus_partition_trading{partition="0",instance="a"}', values: 1+0x40 0+0x40 }
      - { series: 'lotus_partition_trading{partition="0",instance="b"}', values: 0+0x81 }
      - { series: 'lotus_partition_trading{partition="1",instance="a"}', values: 1+0x40 stale }
      - { series: 'lotus_node_present{node="0"}', values: 1+0x81 }
      - { series: 'lotus_partition_leader{partition="0",node="0"}', values: 1+0x81 }
      # Partition 2 moves to a node that has joined, and keeps trading.
      - { series: 'lotus_partition_trading{partition="2",instance="a"}', values: 1+0x40 stale }
      - { series: 'lotus_partition_leader{partition="2",node="7"}', values: _x41 1+0x40 }
      - { series: 'lotus_partition_loss_proven{partition="0"}', values: 0+0x40 1+0x40 }
      - { series: 'lotus_partition_lagging_standbys{partition="0"}', values: 0+0x40 1+0x40 }
      - { series: 'lotus_stage_duration_seconds_bucket{stage="response",le="0.002048"}', values: 0+100x40 4000+0x40 }
      - { series: 'lotus_stage_duration_seconds_bucket{stage="response",le="0.008192"}', values: 0+100x81 }
      - { series: 'lotus_stage_duration_seconds_bucket{stage="response",le="+Inf"}', values: 0+100x81 }
      - { series: 'lotus_requests_total{lane="order"}', values: 0+100x81 }
      - { series: 'lotus_refusals_total{reason="throttled"}', values: 0+50x81 }
      - { series: 'lotus_refusals_total{reason="overloaded"}', values: 0+0x40 0+5x40 }
      - { series: 'lotus_elections_total{kind="failover"}', values: 0+0x10 8+0x29 8+1x40 }
      - { series: 'lotus_process_restarts_total{cause="panic"}', values: 0+0x60 1+0x20 }
      - { series: lotus_file_differences, values: 0+0x40 2+0x40 }
      - { series: 'lotus_disk_level{instance="a"}', values: 0+0x40 1+0x40 }
      - { series: 'lotus_disk_level{instance="b"}', values: 0+0x40 2+0x40 }
      - { series: 'lotus_partition_output_differs{partition="0"}', values: 0+0x60 1+0x20 }
      - { series: 'lotus_partition_stopped{partition="0"}', values: 0+0x60 1+0x20 }
      - { series: 'lotus_partition_trading{partition="9"}', values: 0+0x81 }
      - { series: 'lotus_partition_standby_lag_milliseconds{partition="9"}', values: 150+0x60 5000+0x20 }
      - { series: 'lotus_partition_archive_failing{partition="0"}', values: 0+0x40 1+0x40 }
      - { series: lotus_certificate_expiry_timestamp_seconds, values: 2592900+0x81 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 10m, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="LotusNodeDown"}', value: 1 }
          - { labels: '{alertname="LotusNodeNotReady"}', value: 1 }
          - { labels: '{alertname="LotusNodeNotScraped"}', value: 1 }
          - { labels: '{alertname="LotusPartitionNotTrading"}', value: 2 }
          - { labels: '{alertname="LotusPartitionLostData"}', value: 1 }
          - { labels: '{alertname="LotusStandbyLagging"}', value: 1 }
          - { labels: '{alertname="LotusSlowResponses"}', value: 1 }
          - { labels: '{alertname="LotusManyRefusals"}', value: 1 }
          - { labels: '{alertname="LotusFrequentFailovers"}', value: 1 }
          - { labels: '{alertname="LotusProcessRestarted"}', value: 1 }
          - { labels: '{alertname="LotusFilesDiffer"}', value: 1 }
          - { labels: '{alertname="LotusOutputDiffers"}', value: 1 }
          - { labels: '{alertname="LotusReplicaStopped"}', value: 1 }
          - { labels: '{alertname="LotusStandbySiteBehind"}', value: 1 }
          - { labels: '{alertname="LotusArchiveFailing"}', value: 1 }
          - { labels: '{alertname="LotusCertificateExpiring"}', value: 1 }
          - { labels: '{alertname="LotusDiskLow"}', value: 1 }
          - { labels: '{alertname="LotusDiskCritical"}', value: 1 }
