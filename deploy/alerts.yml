# Prometheus alert rules for a cluster. Each names its heading in docs/runbook.md.
# They expect every node in the job "tidemark", with the labels node, role and, for pageservers, shard.
groups:
  - name: tidemark-redundancy
    rules:
      - alert: TidemarkNoPrimary
        expr: (sum(tidemark_state{state="leading"}) or vector(0)) == 0
        for: 15s
        labels: {severity: page}
        annotations: {summary: No primary leads, runbook: No primary leads}
      - alert: TidemarkNoMajority
        expr: >
          (sum(tidemark_state{role="safekeeper", state="serving"}) or vector(0))
            <= count(up{job="tidemark", role="safekeeper"}) / 2
        for: 15s
        labels: {severity: page}
        annotations: {summary: No majority of the safekeepers can vote, runbook: A safekeeper is down}
      - alert: TidemarkShardUnserved
        expr: >
          count by (shard) (up{job="tidemark", role="pageserver"})
            unless sum by (shard) (tidemark_state{role="pageserver", state="serving"}) > 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "No pageserver serves shard {{ $labels.shard }}", runbook: A pageserver is down}
      - alert: TidemarkNoGateway
        expr: count(up{job="tidemark", role="gateway"}) unless sum(tidemark_state{role="gateway", state="serving"}) > 0
        for: 15s
        labels: {severity: page}
        annotations: {summary: No gateway serves applications, runbook: A gateway is down}
      - alert: TidemarkNoQueryNode
        expr: count(up{job="tidemark", role="query"}) unless sum(tidemark_state{role="query", state="serving"}) > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: No query node serves analysts, runbook: A query node is down}
      - alert: TidemarkRedundancyLost
        expr: up{job="tidemark"} unless on (node) (tidemark_state{state="serving"} == 1 or up{role="spare"} == 1)
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.node }} is down or catching up", runbook: First steps}
      - alert: TidemarkNodeTroubled
        expr: tidemark_state{state="troubled", role!="spare"} == 1
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.node }} reports a problem", runbook: A node reports a problem}

  - name: tidemark-lag
    rules:
      # Against where the log was a while ago, since nodes are not scraped at the same instant.
      - alert: TidemarkNodeLags
        expr: >
          tidemark_position_bytes{position="own", role!="spare"}
            < on () group_left max(tidemark_position_bytes{position="commit"} offset 1m)
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.node }} is over a minute behind", runbook: A node lags}
      - alert: TidemarkQueriesWait
        expr: >
          histogram_quantile(0.99, sum by (le) (rate(tidemark_query_freshness_wait_seconds_bucket[5m]))) > 1
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: Queries wait over a second for the latest position, runbook: A node lags}
      - alert: TidemarkWritersSlowed
        expr: rate(tidemark_primary_throttled_seconds_total[1m]) > 0.1
        for: 2m
        labels: {severity: page}
        annotations: {summary: Writers are slowed for the pageservers' sake, runbook: A node lags}

  # As `tidemark status`, which also names the session or the prepared transaction.
  - name: tidemark-slow-commits
    rules:
      - record: tidemark:commits_are_steady
        expr: tidemark_commits_per_second{when="now"} >= 1 and on (node) tidemark_commits_per_second{when="usual"} >= 20
      - record: tidemark:commits_have_halved
        expr: tidemark:commits_are_steady * 2 <= on (node) tidemark_commits_per_second{when="usual"}
      - alert: TidemarkCommitsWait
        expr: >
          tidemark_wait_level >= 3
            or tidemark_wait_level >= 2 and on () tidemark:commits_are_steady
            or tidemark_wait_level >= 1 and on () tidemark:commits_have_halved
        for: 15s
        labels: {severity: page}
        annotations: {summary: "{{ $labels.node }} waits longer than usual: {{ $labels.cause }}", runbook: Commits are slow}
      # Whatever the cause, which may be outside the cluster. One that was nearly idle before pages nobody.
      - alert: TidemarkNoCommits
        expr: >
          (sum(rate(tidemark_primary_commits_total[2m])) or vector(0)) == 0
            and sum(rate(tidemark_primary_commits_total[1h] offset 2m)) >= 1
        labels: {severity: page}
        annotations: {summary: Nothing has been committed for two minutes, runbook: First steps}
      - alert: TidemarkOldSnapshot
        expr: >
          tidemark_oldest_snapshot{unit="transactions"} >= 1e5 and on (node) tidemark_oldest_snapshot{unit="seconds"} >= 300
            or tidemark_oldest_snapshot{unit="transactions"} >= 1000 and on (node) (
              tidemark_oldest_snapshot{unit="prepared_seconds"} >= 10
                or tidemark_oldest_snapshot{unit="seconds"} >= 10 and on () (tidemark:commits_have_halved or ALERTS{alertname="TidemarkCommitsWait"}))
        labels: {severity: ticket}
        annotations: {summary: An old snapshot or prepared transaction keeps dead rows, runbook: Commits are slow}

  - name: tidemark-backlog
    rules:
      - alert: TidemarkBacklog
        expr: >
          max by (position) (tidemark_position_bytes{position=~"archived|columnar"}) + 16 * 1024 * 1024
            < on () group_left max(tidemark_position_bytes{position="commit"} offset 5m)
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The {{ $labels.position }} position is over five minutes behind"
          runbook: The object store is failing
      - alert: TidemarkLakeDiffers
        expr: increase(tidemark_lake_mismatches_total[15m]) > 0 or tidemark_pageserver_refused_images > 0
        labels: {severity: page}
        annotations: {summary: The lake and the pages disagreed, runbook: The two views differ}
      - alert: TidemarkTableHeldBack
        expr: tidemark_lake_held_back_tables{why="failing"} > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: A table cannot be written to the lake, runbook: A table is held back}
      - alert: TidemarkObjectLost
        expr: increase(tidemark_lake_lost_files_total[15m]) > 0
        labels: {severity: page}
        annotations: {summary: An object in the bucket is missing or damaged, runbook: An object is missing or damaged}

  - name: tidemark-vacuum
    rules:
      - alert: TidemarkVacuumBehind
        expr: min(tidemark_pageserver_xid_age > 0) > 1e9 or min(tidemark_pageserver_multixact_bytes > 0) > 5e8
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: Vacuum is behind with freezing, runbook: Vacuum is behind}
      # PostgreSQL's own failsafe begins at 1.6e9, and has not been enough.
      - alert: TidemarkWraparoundNear
        expr: min(tidemark_pageserver_xid_age > 0) > 1.7e9
        for: 1m
        labels: {severity: page}
        annotations: {summary: Writes will stop for lack of transaction ids, runbook: Vacuum is behind}
      - alert: TidemarkSlotBehind
        expr: max(tidemark_primary_slots_at_risk) > 0 or max(tidemark_primary_slots_invalid) > 0
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: A replication slot is far behind or invalid, runbook: A replication slot is behind}

  - name: tidemark-upkeep
    rules:
      # For a backup each day. The second is for a cluster that has never had one.
      - alert: TidemarkBackupOld
        expr: time() - max(tidemark_last_backup_seconds > 0) > 30 * 3600
        for: 5m
        labels: {severity: page}
        annotations: {summary: The last backup is over 30 hours old, runbook: The last backup is old}
      - alert: TidemarkNoBackup
        expr: max(tidemark_last_backup_seconds) == 0
        for: 30h
        labels: {severity: page}
        annotations: {summary: The cluster has no backup, runbook: The last backup is old}
      - alert: TidemarkCertificateExpires
        expr: min(tidemark_certificate_expiry_seconds > 0) - time() < 14 * 86400
        labels: {severity: ticket}
        annotations: {summary: The certificate expires within 14 days, runbook: A certificate or rule is out of date}
      - alert: TidemarkCertificateExpiresSoon
        expr: min(tidemark_certificate_expiry_seconds > 0) - time() < 2 * 86400
        labels: {severity: page}
        annotations: {summary: The certificate expires within two days, runbook: A certificate or rule is out of date}
      - alert: TidemarkConfigurationRefused
        expr: tidemark_configuration_refused == 1
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.node }} cannot use its file", runbook: A certificate or rule is out of date}

  - name: tidemark-disk
    rules:
      # Reads go on, and writes resume by themselves once the WAL can be uploaded.
      - alert: TidemarkWritesRefused
        expr: max(tidemark_primary_writes_refused) > 0
        labels: {severity: page}
        annotations: {summary: "Writes are refused because the safekeepers' disks are full", runbook: The safekeepers are full}
      - alert: TidemarkDiskFilling
        expr: >
          tidemark_disk_bytes{part="free"} < ignoring (part) tidemark_disk_bytes{part="all"} / 10
            or predict_linear(tidemark_disk_bytes{part="free", role="safekeeper"}[15m], 2 * 3600) < 0
        for: 5m
        labels: {severity: page}
        annotations: {summary: "The disk of {{ $labels.node }} is filling", runbook: A disk is filling}
