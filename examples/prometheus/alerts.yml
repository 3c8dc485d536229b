# Example alerts for one cluster whose nodes are scraped as the job `lotus`.
groups:
  - name: lotus
    rules:
      - alert: LotusNodeDown
        expr: up{job="lotus"} == 0
        for: 30s
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} does not answer" }
      - alert: LotusNodeNotReady
        expr: lotus_ready == 0
        for: 2m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} is isolated, recovering or draining" }
      - alert: LotusNodeNotScraped
        expr: group by (node) (lotus_partition_leader) unless on (node) lotus_node_present
        for: 1m
        labels: { severity: warning }
        annotations: { summary: "Node {{ $labels.node }} leads a partition; add it to the targets" }
      - alert: LotusPartitionNotTrading
        # A leader that is not scraped is judged by its peers.
        # The range keeps the alert firing when no replica of the partition is scraped any more.
        expr: >
          group by (partition) (last_over_time(lotus_partition_trading[1d]))
          unless on (partition) lotus_partition_trading == 1
          unless on (partition) lotus_partition_standby_lag_milliseconds
          unless on (partition) (lotus_partition_leader unless on (node) lotus_node_present)
        for: 15s
        labels: { severity: critical }
        annotations: { summary: "Partition {{ $labels.partition }} has no leader or too few working disks" }
      - alert: LotusPartitionLostData
        expr: max by (partition) (lotus_partition_loss_proven) == 1
        labels: { severity: critical }
        annotations: { summary: "Partition {{ $labels.partition }} has lost committed entries and stopped" }
      - alert: LotusStandbyLagging
        expr: max by (partition) (lotus_partition_lagging_standbys) > 0
        for: 2m
        labels: { severity: warning }
        annotations: { summary: "Partition {{ $labels.partition }} is not fully replicated" }
      - alert: LotusSlowResponses
        expr: >
          histogram_quantile(0.99,
            sum by (le) (rate(lotus_stage_duration_seconds_bucket{stage="response"}[1m]))) > 0.005
        for: 2m
        labels: { severity: warning }
        annotations: { summary: The p99 of responses exceeds 5 ms }
      - alert: LotusManyRefusals
        expr: >
          sum(rate(lotus_refusals_total{reason!~"throttled|overtaken"}[1m]))
          / sum(rate(lotus_requests_total[1m])) > 0.01
        for: 1m
        labels: { severity: critical }
        annotations: { summary: More than 1% of requests are refused }
      - alert: LotusFrequentFailovers
        expr: count_over_time((sum(increase(lotus_elections_total{kind="failover"}[1m])) > 0)[15m:1m]) >= 4
        labels: { severity: warning }
        annotations: { summary: Leaders failed in at least 4 of the last 15 minutes }
      - alert: LotusProcessRestarted
        expr: sum by (instance) (increase(lotus_process_restarts_total[10m])) > 0
        labels: { severity: warning }
        annotations: { summary: "A process restarted on {{ $labels.instance }}" }
      - alert: LotusFilesDiffer
        expr: lotus_file_differences > 0
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "The files of {{ $labels.instance }} differ from what is in effect" }
      - alert: LotusDiskLow
        expr: lotus_disk_level == 1
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} is below disk_warning_size" }
      - alert: LotusDiskCritical
        expr: lotus_disk_level > 1
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} is below disk_reserve_size" }
      - alert: LotusOutputDiffers
        expr: max by (instance) (lotus_partition_output_differs) > 0
        labels: { severity: critical }
        annotations: { summary: "A replica on {{ $labels.instance }} computes other reports than its leader" }
      - alert: LotusReplicaStopped
        expr: max by (instance) (lotus_partition_stopped) > 0
        labels: { severity: critical }
        annotations: { summary: "A ledger on {{ $labels.instance }} has failed; see lotus status" }
      - alert: LotusStandbySiteBehind
        expr: max(min by (partition) (lotus_partition_standby_lag_milliseconds)) > 1000
        for: 30s
        labels: { severity: critical }
        annotations: { summary: "A promotion would lose the last {{ $value }} ms; see lotus standby status" }
      - alert: LotusArchiveFailing
        expr: max by (instance) (lotus_partition_archive_failing) > 0
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} cannot archive a closed day" }
      - alert: LotusCertificateExpiring
        expr: lotus_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: { severity: warning }
        annotations: { summary: "The certificate of {{ $labels.instance }} expires within 30 days" }
