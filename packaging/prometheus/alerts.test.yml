# promtool test rules packaging/prometheus/alerts.test.yml
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: a healthy network with one leader election fires nothing
    interval: 15s
    input_series:
      - {series: 'finchpost_origin_signing_age_seconds', values: 1x3 4 1x200}
      - {series: 'finchpost_origin_signed_version', values: 1+15x200}
      - {series: 'finchpost_origin_quorum', values: 1x3 0 1x200}
      - {series: 'finchpost_origin_ready', values: 1x3 0 1x200}
      - {series: 'finchpost_origin_min_shard_copies{region="europe"}', values: 3x200}
      - {series: 'finchpost_mirror_root_age_seconds', values: 3x200}
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing"})
        eval_time: 60s
        exp_samples: []
      - expr: count(ALERTS{alertstate="firing"})
        eval_time: 75s
        exp_samples: []
      - expr: count(ALERTS{alertstate="firing"})
        eval_time: 45m
        exp_samples: []

  - name: signing that stops at 60 s fires 45 s later
    interval: 15s
    input_series:
      - {series: 'finchpost_origin_signing_age_seconds', values: 0x4 15+15x20}
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing", alertname="FinchpostSigningStopped"})
        eval_time: 90s
        exp_samples: []
      - expr: count(ALERTS{alertstate="firing", alertname="FinchpostSigningStopped"})
        eval_time: 105s
        exp_samples: [{value: 1}]

  - name: a crash loop that resets the signing age still fires
    interval: 15s
    input_series:
      - {series: 'finchpost_origin_signing_age_seconds', values: 0x4 5x20}
      - {series: 'finchpost_origin_signed_version', values: 1+15x4 0x20}
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing", alertname="FinchpostSigningStopped"})
        eval_time: 60s
        exp_samples: []
      - expr: count(ALERTS{alertstate="firing", alertname="FinchpostSigningStopped"})
        eval_time: 75s
        exp_samples: [{value: 1}]
      - expr: count(ALERTS{alertstate="firing", alertname="FinchpostSigningStopped"})
        eval_time: 5m
        exp_samples: [{value: 1}]

  - name: losing every origin node after 60 s fires 30 s later
    interval: 15s
    input_series:
      - {series: 'finchpost_origin_quorum', values: 1x4 stale}
      - {series: 'up{job="finchpost-origin"}', values: 1x4 0x20}
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing", alertname="FinchpostQuorumLost"})
        eval_time: 75s
        exp_samples: []
      - expr: count(ALERTS{alertstate="firing", alertname="FinchpostQuorumLost"})
        eval_time: 90s
        exp_samples: [{value: 1}]
      - expr: count(ALERTS{alertstate="firing", alertname="FinchpostOriginNodeNotReady"})
        eval_time: 4m
        exp_samples: [{value: 1}]

  - name: signing has stopped once every origin node is down for 30 s
    interval: 15s
    input_series:
      - {series: 'up{job="finchpost-origin", instance="a"}', values: 0x30}
      - {series: 'up{job="finchpost-origin", instance="b"}', values: 1x4 0 1x4 0x20}
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing", alertname="FinchpostSigningStopped"})
        eval_time: 75s
        exp_samples: []
      - expr: count(ALERTS{alertstate="firing", alertname="FinchpostSigningStopped"})
        eval_time: 150s
        exp_samples: []
      - expr: count(ALERTS{alertstate="firing", alertname="FinchpostSigningStopped"})
        eval_time: 195s
        exp_samples: [{value: 1}]
      - expr: count(ALERTS{alertstate="firing", alertname="FinchpostSigningStopped"})
        eval_time: 7m
        exp_samples: [{value: 1}]

  - name: signing stays stopped from a node's return until its first signature
    interval: 15s
    input_series:
      - {series: 'up{job="finchpost-origin"}', values: 1x4 0x7 1x20}
      - {series: 'finchpost_origin_signing_age_seconds', values: 0x4 stale _x7 5+15x3 0x16}
      - {series: 'finchpost_origin_signed_version', values: 1+15x4 stale _x7 0x3 70+15x16}
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing", alertname="FinchpostSigningStopped"})
        eval_time: 195s
        exp_samples: [{value: 1}]
      - expr: count(ALERTS{alertstate="firing", alertname="FinchpostSigningStopped"})
        eval_time: 210s
        exp_samples: [{value: 1}]
      - expr: count(ALERTS{alertstate="firing", alertname="FinchpostSigningStopped"})
        eval_time: 225s
        exp_samples: [{value: 1}]
      - expr: count(ALERTS{alertstate="firing", alertname="FinchpostSigningStopped"})
        eval_time: 240s
        exp_samples: [{value: 1}]
      - expr: count(ALERTS{alertstate="firing", alertname="FinchpostSigningStopped"})
        eval_time: 255s
        exp_samples: []

  - name: an isolated node fires only its own alert
    interval: 15s
    input_series:
      - {series: 'finchpost_origin_quorum{instance="a"}', values: 1x40}
      - {series: 'finchpost_origin_quorum{instance="b"}', values: 0x40}
      - {series: 'finchpost_origin_ready{instance="b"}', values: 0x40}
      - {series: 'finchpost_origin_min_shard_copies{instance="b", region="europe"}', values: 0x40}
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: [{value: 1}]
      - expr: count(ALERTS{alertstate="firing", alertname="FinchpostOriginNodeNotReady"})
        eval_time: 10m
        exp_samples: [{value: 1}]

  - name: coverage alerts fire per region
    interval: 15s
    input_series:
      - {series: 'finchpost_origin_ready', values: 1x130}
      - {series: 'finchpost_origin_min_shard_copies{region="africa"}', values: 0x130}
      - {series: 'finchpost_origin_min_shard_copies{region="asia"}', values: 2x130}
      - {series: 'finchpost_origin_min_shard_copies{region="europe"}', values: 3x130}
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing", alertname="FinchpostShardUncovered"})
        eval_time: 5m
        exp_samples: [{value: 1}]
      - expr: count(ALERTS{alertstate="firing", alertname="FinchpostShardCoverageLow"})
        eval_time: 29m
        exp_samples: []
      - expr: count(ALERTS{alertstate="firing", alertname="FinchpostShardCoverageLow"})
        eval_time: 30m
        exp_samples: [{value: 2}]

  - name: a certificate that lasts 7 days and 10 minutes fires after 25 minutes
    interval: 15s
    input_series:
      - {series: 'finchpost_certificate_expiry_timestamp_seconds', values: 605400x130}
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing", alertname="FinchpostCertificateExpiring"})
        eval_time: 24m
        exp_samples: []
      - expr: count(ALERTS{alertstate="firing", alertname="FinchpostCertificateExpiring"})
        eval_time: 26m
        exp_samples: [{value: 1}]

  - name: a certificate of 160 hours fires only in its last 40 hours
    interval: 15s
    input_series:
      - {series: 'finchpost_certificate_expiry_timestamp_seconds', values: 144600x130}
      - {series: 'finchpost_certificate_lifetime_seconds', values: 576000x130}
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing", alertname="FinchpostCertificateExpiring"})
        eval_time: 24m
        exp_samples: []
      - expr: count(ALERTS{alertstate="firing", alertname="FinchpostCertificateExpiring"})
        eval_time: 26m
        exp_samples: [{value: 1}]

  - name: failing certificate orders fire after 2 hours
    interval: 1m
    input_series:
      - {series: 'finchpost_certificate_order_failed', values: 1x130}
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing", alertname="FinchpostCertificateOrderFailing"})
        eval_time: 119m
        exp_samples: []
      - expr: count(ALERTS{alertstate="firing", alertname="FinchpostCertificateOrderFailing"})
        eval_time: 121m
        exp_samples: [{value: 1}]

  - name: a slow clock fires
    interval: 15s
    input_series:
      - {series: 'finchpost_origin_clock_offset_seconds', values: -3x30}
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing", alertname="FinchpostClockOffset"})
        eval_time: 5m
        exp_samples: [{value: 1}]

  - name: a delisting fires for an hour
    interval: 15s
    input_series:
      - {series: 'finchpost_origin_mirrors{status="delisted"}', values: 2x260 3x300}
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing", alertname="FinchpostMirrorDelisted"})
        eval_time: 62m
        exp_samples: []
      - expr: count(ALERTS{alertstate="firing", alertname="FinchpostMirrorDelisted"})
        eval_time: 70m
        exp_samples: [{value: 1}]
      - expr: count(ALERTS{alertstate="firing", alertname="FinchpostMirrorDelisted"})
        eval_time: 130m
        exp_samples: []

  - name: a delisting fires without an hour of samples, and after a reinstatement
    interval: 15s
    input_series:
      - {series: 'finchpost_origin_mirrors{status="delisted"}', values: 3x4 2x4 3x8}
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing", alertname="FinchpostMirrorDelisted"})
        eval_time: 4m
        exp_samples: [{value: 1}]

  - name: a delisting keeps firing when a node without earlier samples appears
    interval: 15s
    input_series:
      - {series: 'finchpost_origin_mirrors{instance="a", status="delisted"}', values: 0x8 1x300}
      - {series: 'finchpost_origin_mirrors{instance="b", status="delisted"}', values: _x16 1x300}
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing", alertname="FinchpostMirrorDelisted"})
        eval_time: 60m
        exp_samples: [{value: 1}]
      - expr: count(ALERTS{alertstate="firing", alertname="FinchpostMirrorDelisted"})
        eval_time: 65m
        exp_samples: []

  - name: a node that restarts with an empty directory is no delisting
    interval: 15s
    input_series:
      - {series: 'finchpost_origin_mirrors{instance="a", status="delisted"}', values: 1x8 0 1x8}
      - {series: 'finchpost_origin_ready{instance="a"}', values: 1x8 0 1x8}
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing", alertname="FinchpostMirrorDelisted"})
        eval_time: 4m
        exp_samples: []

  - name: a mirror without updates fires 210 s before its root expires
    interval: 15s
    input_series:
      - {series: 'finchpost_mirror_root_age_seconds', values: 0+15x130}
      - {series: 'finchpost_mirror_synced', values: 0x130}
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing", alertname="FinchpostMirrorRootOld"})
        eval_time: 60s
        exp_samples: []
      - expr: count(ALERTS{alertstate="firing", alertname="FinchpostMirrorRootOld"})
        eval_time: 90s
        exp_samples: [{value: 1}]
      - expr: count(ALERTS{alertstate="firing", alertname="FinchpostMirrorNotSynced"})
        eval_time: 30m
        exp_samples: [{value: 1}]

  - name: monthly traffic fires above 90% of the cap
    interval: 15s
    input_series:
      - {series: 'finchpost_monthly_traffic_bytes', values: 89 91}
      - {series: 'finchpost_monthly_traffic_cap_bytes', values: 100 100}
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing", alertname="FinchpostMonthlyTrafficHigh"})
        eval_time: 0s
        exp_samples: []
      - expr: count(ALERTS{alertstate="firing", alertname="FinchpostMonthlyTrafficHigh"})
        eval_time: 15s
        exp_samples: [{value: 1}]

  - name: monthly traffic keeps firing while the capped node refuses scrapes, until its count restarts
    interval: 15s
    input_series:
      - {series: 'finchpost_monthly_traffic_bytes{instance="a"}', values: 99 stale _x78 1}
      - {series: 'finchpost_monthly_traffic_cap_bytes{instance="a"}', values: 100 stale _x78 100}
      - {series: 'up{instance="a"}', values: 1 0x78 1}
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing", alertname="FinchpostMonthlyTrafficHigh"})
        eval_time: 19m
        exp_samples: [{value: 1}]
      - expr: count(ALERTS{alertstate="firing", alertname="FinchpostMonthlyTrafficHigh"})
        eval_time: 20m
        exp_samples: []

  - name: a mirror without any root fires until it has one
    interval: 15s
    input_series:
      - {series: 'finchpost_mirror_root_age_seconds', values: NaN NaN NaN 3}
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing", alertname="FinchpostMirrorRootOld"})
        eval_time: 30s
        exp_samples: [{value: 1}]
      - expr: count(ALERTS{alertstate="firing", alertname="FinchpostMirrorRootOld"})
        eval_time: 45s
        exp_samples: []

  - name: a fork fires at once
    interval: 15s
    input_series:
      - {series: 'finchpost_fork_detected', values: 0 1}
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing", alertname="FinchpostHistoryForked"})
        eval_time: 0s
        exp_samples: []
      - expr: count(ALERTS{alertstate="firing", alertname="FinchpostHistoryForked"})
        eval_time: 15s
        exp_samples: [{value: 1}]

  - name: a witness outage warns after 5 minutes and is no fork, unlike a witness with another history
    interval: 1m
    input_series:
      - {series: 'finchpost_origin_missing_cosignatures', values: 0 1x20}
      - {series: 'finchpost_origin_conflicting_witnesses', values: 0x9 1x10}
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing", alertname=~"FinchpostWitnessQuorumLost|FinchpostRootLogForked"})
        eval_time: 5m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing", alertname=~"FinchpostWitnessQuorumLost|FinchpostRootLogForked"})
        eval_time: 7m
        exp_samples: [{labels: '{alertname="FinchpostWitnessQuorumLost"}', value: 1}]
      - expr: count(ALERTS{alertstate="firing", alertname="FinchpostRootLogForked"})
        eval_time: 10m
        exp_samples: [{value: 1}]

  - name: an archive that stops at 60 s fires 45 s later, but a node that is cut off from it does not
    interval: 15s
    input_series:
      - {series: 'finchpost_origin_ready{instance="a"}', values: 1x20}
      - {series: 'finchpost_origin_archive_lag_seconds{instance="a"}', values: 0.2x4 15+15x15}
      - {series: 'finchpost_origin_ready{instance="b"}', values: 1x20}
      - {series: 'finchpost_origin_archive_lag_seconds{instance="b"}', values: 100+15x20}
      - {series: 'finchpost_origin_ready{instance="c"}', values: 0x20}
      - {series: 'finchpost_origin_archive_lag_seconds{instance="c"}', values: 0x20}
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing", alertname="FinchpostArchiveBehind"})
        eval_time: 90s
        exp_samples: []
      - expr: count(ALERTS{alertstate="firing", alertname="FinchpostArchiveBehind"})
        eval_time: 105s
        exp_samples: [{value: 1}]

  - name: an old base backup fires, even if one node does not know its age
    interval: 1m
    input_series:
      - {series: 'finchpost_origin_archive_base_age_seconds{instance="a"}', values: 302000+60x20}
      - {series: 'finchpost_origin_archive_base_age_seconds{instance="b"}', values: NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN}
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing", alertname="FinchpostArchiveBaseOld"})
        eval_time: 6m
        exp_samples: []
      - expr: count(ALERTS{alertstate="firing", alertname="FinchpostArchiveBaseOld"})
        eval_time: 13m
        exp_samples: [{value: 1}]

  - name: a network without an archive fires after an hour, until it has one
    interval: 1m
    input_series:
      - {series: 'finchpost_origin_archive_configured', values: 0x70 1x10}
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing", alertname="FinchpostArchiveMissing"})
        eval_time: 61m
        exp_samples: [{value: 1}]
      - expr: count(ALERTS{alertstate="firing", alertname="FinchpostArchiveMissing"})
        eval_time: 72m
        exp_samples: []

  - name: a shield that loses the origin fires before and after it stops signing, and a volunteer's mirror never
    interval: 1m
    input_series:
      - {series: 'finchpost_shield_holdover_remaining_seconds{instance="shield"}', values: 600-60x10 0x5}
      - {series: 'finchpost_shield_signing{instance="shield"}', values: 1x9 0x6}
      - {series: 'finchpost_shield_signing{instance="mirror"}', values: NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN}
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing", alertname=~"FinchpostShield.*"})
        eval_time: 2m
        exp_samples: []
      - expr: count(ALERTS{alertstate="firing", alertname="FinchpostShieldNotRenewing"})
        eval_time: 4m
        exp_samples: [{value: 1}]
      - expr: count(ALERTS{alertstate="firing", alertname="FinchpostShieldNotSigning"})
        eval_time: 12m
        exp_samples: [{value: 1}]
