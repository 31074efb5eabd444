# Prometheus alert rules for coordinators scraped under the job name "ledgerline".
# docs/operations.md names more metrics to watch.
groups:
  - name: ledgerline
    rules:
      - alert: LedgerlineCoordinatorDown
        expr: up{job="ledgerline"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer. Others have taken over its tables; start it again."

      - alert: LedgerlineNoCoordinator
        expr: absent(up{job="ledgerline"} == 1)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: No coordinator answers, so nothing can be committed or planned.

      - alert: LedgerlineCorruptData
        expr: increase(ledgerline_refusals_total{code="corrupt"}[15m]) > 0
        labels: { severity: critical }
        annotations:
          summary: "A stored object is damaged and cannot be rebuilt. The log of {{ $labels.instance }} names it; restore it from a backup."

      - alert: LedgerlineInternalErrors
        expr: increase(ledgerline_refusals_total{code="internal"}[15m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} met a defect. Report the error line in its log."

      - alert: LedgerlineSpillCapReached
        expr: increase(ledgerline_refusals_total{code="spill_cap_exceeded"}[15m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} refused work for lack of local disk. Raise --spill-cap."

      - alert: LedgerlineLocalDiskTight
        expr: ledgerline_disk_share_bytes > 0.9 * ledgerline_spill_cap_bytes
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "Paths and indexes nearly fill the local disk of {{ $labels.instance }}. Plans slow down once they do not fit, and ledgerline_table_cold_rows then stays high. Raise --spill-cap."

      - alert: LedgerlineRefusingWork
        expr: sum by (instance) (rate(ledgerline_refusals_total{code=~"busy|outcome_unknown"}[2m])) > 0.5
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} is overloaded or its store is failing. Its log says which."

      # At eight intervals, commits wait for checkpoints. A busy table always has a few seconds' worth under way.
      - alert: LedgerlineCheckpointsBehind
        expr: >
          (ledgerline_checkpoint_lag_versions > 4 * ledgerline_checkpoint_interval_versions)
          and ledgerline_table_sequenced_here == 1
          unless ledgerline_checkpoint_lag_versions < 5 * deriv(ledgerline_table_version[5m])
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Checkpoints of {{ $labels.table }} are {{ $value }} versions behind, so restarts and commits will slow down. Check the store."

      - alert: LedgerlineMaintenanceFailing
        expr: increase(ledgerline_maintenance_failures_total[5m]) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "Checkpoints, compaction or cleanup of {{ $labels.table }} keep failing. The log of {{ $labels.instance }} has the cause."

      - alert: LedgerlineSequencerFlapping
        expr: sum by (table) (increase(ledgerline_takeovers_total[10m])) > 5
        labels: { severity: warning }
        annotations:
          summary: "Coordinators keep taking {{ $labels.table }} from each other. Check that each reaches the others' --advertise URLs."

      - alert: LedgerlineSlowPlans
        expr: >
          histogram_quantile(0.99, sum by (le) (rate(ledgerline_request_duration_seconds_bucket{operation="plan"}[5m]))) > 0.5
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: Small plans take over half a second. Add a coordinator, or raise --spill-cap so that column indexes fit.

      - alert: LedgerlinePackingBehind
        expr: ledgerline_table_backlog_files > 100000
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: Packing is behind. Add workers, or end the merge or statement that holds the table's files.

      # A cluster that has never needed a worker stays quiet.
      - alert: LedgerlineNoWorker
        expr: >
          max(ledgerline_workers) == 0
          and (max(max_over_time(ledgerline_workers[1d])) > 0 or max(ledgerline_table_automatic_upkeep) > 0)
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: No worker is running, so nothing is packed, and Python cannot change rows. Start 'ledgerline worker'.

      - alert: LedgerlineWorkersBusy
        expr: min_over_time(ledgerline_statements_queued[10m]) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Changes of rows keep waiting for a worker at {{ $labels.instance }}. Add workers, or raise their --tasks."

      # Automatic vacuum rests for an hour at most. One by hand is expected every night.
      - alert: LedgerlineVacuumBehind
        expr: >
          (ledgerline_table_vacuum_lag_seconds > 6 * 3600 and ledgerline_table_automatic_upkeep == 1)
          or ledgerline_table_vacuum_lag_seconds > 2 * 86400
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "Removed files of {{ $labels.table }} are {{ $value | humanizeDuration }} past its retention. Run 'ledgerline vacuum', which names any obstacle."

      - alert: LedgerlineSlowCommits
        expr: >
          histogram_quantile(0.99, sum by (le) (rate(ledgerline_request_duration_seconds_bucket{operation="commit"}[5m]))) > 1
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: Small commits take over a second. Check the store's write latency and the checkpoint lag.
