# For promtool: a cluster that loses a safekeeper, and whose store then stalls.
rule_files: [../../../../deploy/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="tidemark", node="safekeeper-1", role="safekeeper"}', values: 1x30}
      - {series: 'up{job="tidemark", node="safekeeper-2", role="safekeeper"}', values: 1x20 0x9}
      - {series: 'up{job="tidemark", node="safekeeper-3", role="safekeeper"}', values: 1x5 0x24}
      - {series: 'tidemark_state{node="safekeeper-1", role="safekeeper", state="serving"}', values: 1x30}
      - {series: 'tidemark_state{node="safekeeper-2", role="safekeeper", state="serving"}', values: 1x20 stale}
      - {series: 'tidemark_state{node="safekeeper-3", role="safekeeper", state="serving"}', values: 1x5 stale}
      - {series: 'tidemark_position_bytes{node="safekeeper-1", position="commit"}', values: 0+1e8x30}
      - {series: 'tidemark_position_bytes{node="safekeeper-1", position="archived"}', values: 0+1e8x5 5e8x24}
      - {series: 'tidemark_position_bytes{node="query-1", position="own"}', values: 0+1e8x10 1e9x19}
      - {series: 'tidemark_disk_bytes{node="safekeeper-1", role="safekeeper", part="all"}', values: 1e10x30}
      - {series: 'tidemark_disk_bytes{node="safekeeper-1", role="safekeeper", part="free"}', values: 9e9x5 9e9-1e8x24}
      - {series: 'tidemark_primary_writes_refused{node="primary-1"}', values: 0x25 1x4}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", alertname!="TidemarkNoPrimary"})
        eval_time: 5m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing", alertname!="TidemarkNoPrimary"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="TidemarkRedundancyLost"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing", alertname!="TidemarkNoPrimary"})
        eval_time: 29m
        exp_samples:
          - {labels: '{alertname="TidemarkRedundancyLost"}', value: 2}
          - {labels: '{alertname="TidemarkNoMajority"}', value: 1}
          - {labels: '{alertname="TidemarkNodeLags"}', value: 1}
          - {labels: '{alertname="TidemarkBacklog"}', value: 1}
          - {labels: '{alertname="TidemarkDiskFilling"}', value: 1}
          - {labels: '{alertname="TidemarkWritesRefused"}', value: 1}
  # Vacuum stands still, and one pageserver has yet to start.
  - interval: 1m
    input_series:
      - {series: 'tidemark_pageserver_xid_age{node="pageserver-1"}', values: 1e8+1e8x20}
      - {series: 'tidemark_pageserver_xid_age{node="pageserver-2"}', values: 0x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", alertname!="TidemarkNoPrimary"})
        eval_time: 16m
        exp_samples:
          - {labels: '{alertname="TidemarkVacuumBehind"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="page", alertname!="TidemarkNoPrimary"})
        eval_time: 19m
        exp_samples:
          - {labels: '{alertname="TidemarkWraparoundNear"}', value: 1}
  # Waits for locks have doubled. Later commits halve, beside an old snapshot.
  - interval: 1m
    input_series:
      - {series: 'tidemark_wait_level{node="primary-1", cause="locks"}', values: 1x10}
      - {series: 'tidemark_commits_per_second{node="primary-1", when="usual"}', values: 600x10}
      - {series: 'tidemark_commits_per_second{node="primary-1", when="now"}', values: 500x5 250x4}
      - {series: 'tidemark_oldest_snapshot{node="primary-1", unit="transactions"}', values: 5000x10}
      - {series: 'tidemark_oldest_snapshot{node="primary-1", unit="seconds"}', values: 20x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", alertname!="TidemarkNoPrimary"})
        eval_time: 4m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing", alertname!="TidemarkNoPrimary"})
        eval_time: 9m
        exp_samples:
          - {labels: '{alertname="TidemarkCommitsWait"}', value: 1}
          - {labels: '{alertname="TidemarkOldSnapshot"}', value: 1}
  # The only gateway and both query nodes stop, so commits do. Meanwhile the backup and the certificate age.
  - interval: 1m
    input_series:
      - {series: 'up{job="tidemark", node="gateway-1", role="gateway"}', values: 1x70 0x1900}
      - {series: 'up{job="tidemark", node="query-1", role="query"}', values: 1x60 0x1910}
      - {series: 'up{job="tidemark", node="query-2", role="query"}', values: 1x70 0x1900}
      - {series: 'tidemark_state{node="gateway-1", role="gateway", state="serving"}', values: 1x70 stale}
      - {series: 'tidemark_state{node="query-1", role="query", state="serving"}', values: 1x60 stale}
      - {series: 'tidemark_state{node="query-2", role="query", state="serving"}', values: 1x70 stale}
      - {series: 'tidemark_primary_commits_total{node="primary-1"}', values: 0+600x70 42000x1900}
      - {series: 'tidemark_last_backup_seconds{node="pageserver-1"}', values: 60x1970}
      - {series: 'tidemark_last_backup_seconds{node="pageserver-2"}', values: 0x1970}
      - {series: 'tidemark_certificate_expiry_seconds{node="gateway-1"}', values: 259200x1970}
      - {series: 'tidemark_certificate_expiry_seconds{node="query-1"}', values: 0x1970}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", alertname!="TidemarkNoPrimary"})
        eval_time: 69m
        exp_samples:
          - {labels: '{alertname="TidemarkRedundancyLost"}', value: 1}
          - {labels: '{alertname="TidemarkCertificateExpires"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="page", alertname!="TidemarkNoPrimary"})
        eval_time: 74m
        exp_samples:
          - {labels: '{alertname="TidemarkNoGateway"}', value: 1}
          - {labels: '{alertname="TidemarkNoQueryNode"}', value: 1}
          - {labels: '{alertname="TidemarkNoCommits"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing", alertname=~".*Backup.*|.*Soon"})
        eval_time: 31h
        exp_samples:
          - {labels: '{alertname="TidemarkBackupOld"}', value: 1}
          - {labels: '{alertname="TidemarkCertificateExpiresSoon"}', value: 1}
