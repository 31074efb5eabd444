# For 'promtool test rules': each alert fires on what a coordinator in that trouble reports, and none on a healthy one.
rule_files: [../../../../ops/alerts.yml]
evaluation_interval: 1m
tests:
  - name: trouble
    interval: 1m
    input_series:
      - { series: 'up{job="ledgerline",instance="a"}', values: 0x30 }
      - { series: 'ledgerline_refusals_total{instance="a",code="corrupt"}', values: 0x20 1x10 }
      - { series: 'ledgerline_refusals_total{instance="a",code="internal"}', values: 0x20 1x10 }
      - { series: 'ledgerline_refusals_total{instance="a",code="spill_cap_exceeded"}', values: 0x20 1x10 }
      - { series: 'ledgerline_refusals_total{instance="a",code="busy"}', values: 0+60x30 }
      - { series: 'ledgerline_disk_share_bytes{instance="a"}', values: 960x30 }
      - { series: 'ledgerline_spill_cap_bytes{instance="a"}', values: 1000x30 }
      # Commits wait once checkpoints are eight behind, so the lag never gets much larger.
      - { series: 'ledgerline_checkpoint_lag_versions{instance="a",table="t"}', values: 700x30 }
      - { series: 'ledgerline_checkpoint_interval_versions{instance="a",table="t"}', values: 100x30 }
      - { series: 'ledgerline_table_sequenced_here{instance="a",table="t"}', values: 1x30 }
      - { series: 'ledgerline_maintenance_failures_total{instance="a",table="t"}', values: 0+1x30 }
      - { series: 'ledgerline_takeovers_total{instance="a",table="t"}', values: 0+1x30 }
      - { series: 'ledgerline_request_duration_seconds_bucket{operation="plan",le="0.5"}', values: 0+90x30 }
      - { series: 'ledgerline_request_duration_seconds_bucket{operation="plan",le="1.0"}', values: 0+100x30 }
      - { series: 'ledgerline_request_duration_seconds_bucket{operation="plan",le="+Inf"}', values: 0+100x30 }
      - { series: 'ledgerline_request_duration_seconds_bucket{operation="commit",le="1.0"}', values: 0+90x30 }
      - { series: 'ledgerline_request_duration_seconds_bucket{operation="commit",le="2.5"}', values: 0+100x30 }
      - { series: 'ledgerline_request_duration_seconds_bucket{operation="commit",le="+Inf"}', values: 0+100x30 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 29m
        exp_samples:
          - { labels: '{alertname="LedgerlineCoordinatorDown"}', value: 1 }
          - { labels: '{alertname="LedgerlineNoCoordinator"}', value: 1 }
          - { labels: '{alertname="LedgerlineCorruptData"}', value: 1 }
          - { labels: '{alertname="LedgerlineInternalErrors"}', value: 1 }
          - { labels: '{alertname="LedgerlineSpillCapReached"}', value: 1 }
          - { labels: '{alertname="LedgerlineLocalDiskTight"}', value: 1 }
          - { labels: '{alertname="LedgerlineRefusingWork"}', value: 1 }
          - { labels: '{alertname="LedgerlineCheckpointsBehind"}', value: 1 }
          - { labels: '{alertname="LedgerlineMaintenanceFailing"}', value: 1 }
          - { labels: '{alertname="LedgerlineSequencerFlapping"}', value: 1 }
          - { labels: '{alertname="LedgerlineSlowPlans"}', value: 1 }
          - { labels: '{alertname="LedgerlineSlowCommits"}', value: 1 }

  - name: health, with one takeover and clients' own mistakes
    interval: 1m
    input_series:
      - { series: 'up{job="ledgerline",instance="a"}', values: 1x30 }
      - { series: 'ledgerline_refusals_total{instance="a",code="conflict"}', values: 0+600x30 }
      - { series: 'ledgerline_disk_share_bytes{instance="a"}', values: 850x30 }
      - { series: 'ledgerline_spill_cap_bytes{instance="a"}', values: 1000x30 }
      - { series: 'ledgerline_checkpoint_lag_versions{instance="a",table="t"}', values: 150x30 }
      - { series: 'ledgerline_checkpoint_interval_versions{instance="a",table="t"}', values: 100x30 }
      - { series: 'ledgerline_table_sequenced_here{instance="a",table="t"}', values: 1x30 }
      - { series: 'ledgerline_takeovers_total{instance="a",table="t"}', values: 0x24 1x5 }
      - { series: 'ledgerline_request_duration_seconds_bucket{operation="plan",le="0.5"}', values: 0+100x30 }
      - { series: 'ledgerline_request_duration_seconds_bucket{operation="plan",le="+Inf"}', values: 0+100x30 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 29m, exp_samples: [] }

  - name: the workers have gone
    interval: 1m
    input_series:
      - { series: 'up{job="ledgerline",instance="a"}', values: 1x30 }
      - { series: 'ledgerline_workers{instance="a"}', values: 2x10 0x20 }
    promql_expr_test:
      - expr: count by (alertname, table) (ALERTS{alertstate="firing"})
        eval_time: 29m
        exp_samples:
          - { labels: '{alertname="LedgerlineNoWorker"}', value: 1 }

  - name: automatic upkeep has never had a worker
    interval: 1m
    input_series:
      - { series: 'up{job="ledgerline",instance="a"}', values: 1x30 }
      - { series: 'ledgerline_workers{instance="a"}', values: 0x30 }
      - { series: 'ledgerline_table_automatic_upkeep{instance="a",table="t"}', values: 1x30 }
      - { series: 'ledgerline_table_vacuum_lag_seconds{instance="a",table="t"}', values: 0x30 }
    promql_expr_test:
      - expr: count by (alertname, table) (ALERTS{alertstate="firing"})
        eval_time: 29m
        exp_samples:
          - { labels: '{alertname="LedgerlineNoWorker"}', value: 1 }

  - name: nothing needs a worker
    interval: 1m
    input_series:
      - { series: 'up{job="ledgerline",instance="a"}', values: 1x30 }
      - { series: 'ledgerline_workers{instance="a"}', values: 0x30 }
      - { series: 'ledgerline_table_automatic_upkeep{instance="a",table="t"}', values: 0x30 }
      - { series: 'ledgerline_table_vacuum_lag_seconds{instance="a",table="t"}', values: 0x30 }
    promql_expr_test:
      - expr: count by (alertname, table) (ALERTS{alertstate="firing"})
        eval_time: 29m
        exp_samples: []

  - name: workers and vacuums that keep up, and those that do not
    interval: 1m
    input_series:
      - { series: 'up{job="ledgerline",instance="a"}', values: 1x30 }
      - { series: 'ledgerline_workers{instance="a"}', values: 1x30 }
      - { series: 'ledgerline_workers{instance="b"}', values: 0x30 }
      - { series: 'ledgerline_statements_queued{instance="a"}', values: 3x30 }
      - { series: 'ledgerline_table_automatic_upkeep{instance="a",table="resting"}', values: 1x30 }
      - { series: 'ledgerline_table_vacuum_lag_seconds{instance="a",table="resting"}', values: 3600x30 }
      - { series: 'ledgerline_table_automatic_upkeep{instance="a",table="nightly"}', values: 0x30 }
      - { series: 'ledgerline_table_vacuum_lag_seconds{instance="a",table="nightly"}', values: 86400x30 }
      - { series: 'ledgerline_table_automatic_upkeep{instance="a",table="stuck"}', values: 1x30 }
      - { series: 'ledgerline_table_vacuum_lag_seconds{instance="a",table="stuck"}', values: 25200x30 }
      - { series: 'ledgerline_table_automatic_upkeep{instance="a",table="forgotten"}', values: 0x30 }
      - { series: 'ledgerline_table_vacuum_lag_seconds{instance="a",table="forgotten"}', values: 259200x30 }
    promql_expr_test:
      - expr: count by (alertname, table) (ALERTS{alertstate="firing"})
        eval_time: 29m
        exp_samples:
          - { labels: '{alertname="LedgerlineWorkersBusy"}', value: 1 }
          - { labels: '{alertname="LedgerlineVacuumBehind",table="stuck"}', value: 1 }
          - { labels: '{alertname="LedgerlineVacuumBehind",table="forgotten"}', value: 1 }
