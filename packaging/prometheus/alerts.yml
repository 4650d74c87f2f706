# Expects the scrape jobs finchpost-origin and finchpost-mirror; see docs/guides/monitoring.md.
groups:
  - name: finchpost
    interval: 15s
    rules:
      # A root lasts 300 s. The second condition covers a crash loop, in which each restart resets the signing age.
      # The third covers the loss of every node, which ends the other series.
      # The fourth covers a node that has returned from that loss and has not signed yet.
      - alert: FinchpostSigningStopped
        expr: >-
          min(finchpost_origin_signing_age_seconds) > 30
          or max(finchpost_origin_signed_version) <= max(finchpost_origin_signed_version offset 45s)
          or max_over_time(max(up{job="finchpost-origin"})[30s:15s]) == 0
          or (max(finchpost_origin_signed_version) == 0 and max(up{job="finchpost-origin"} offset 45s) == 0)
        labels: {severity: critical}
        annotations:
          summary: No origin node signs. Every lookup fails 5 minutes after the last signature.
      # Also fires if no origin node can be scraped.
      - alert: FinchpostQuorumLost
        expr: absent(finchpost_origin_quorum == 1)
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: No origin node reports contact with a majority.
      - alert: FinchpostHistoryForked
        expr: finchpost_fork_detected == 1
        labels: {severity: critical}
        annotations:
          summary: Two different roots were signed for one version. The origin lost writes, or its key is stolen.
      # A single witness can lie, so 'finchpost monitor' must confirm the second condition.
      - alert: FinchpostRootLogForked
        expr: finchpost_root_log_fork_detected == 1 or finchpost_origin_conflicting_witnesses > 0
        labels: {severity: critical}
        annotations:
          summary: A mirror or witness has seen a log of roots that the origin did not produce. Run finchpost monitor.
      - alert: FinchpostWitnessQuorumLost
        expr: min(finchpost_origin_missing_cosignatures) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Too few witnesses cosign the log of roots. Lookups work, but receipts fail and clients repeat their checks.
      # The minimum, because a node that is cut off cannot learn what the archive holds.
      - alert: FinchpostArchiveBehind
        expr: min(finchpost_origin_archive_lag_seconds and on (instance) finchpost_origin_ready == 1) > 2
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Roots are released without the archive. The loss of every origin disk would lose versions that clients have read.
      - alert: FinchpostArchiveBaseOld
        expr: min(finchpost_origin_archive_base_age_seconds) > 3.5 * 86400
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The archiver takes no new base backup, so removed text will soon outlast the 4-day erasure limit.
      - alert: FinchpostArchiveMissing
        expr: max(finchpost_origin_archive_configured) == 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: The network has no archive, so a restore depends on the mirrors.
      - alert: FinchpostOriginNodeNotReady
        expr: up{job="finchpost-origin"} == 0 or finchpost_origin_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: An origin node is down or not ready.
      - alert: FinchpostClockOffset
        expr: abs(finchpost_origin_clock_offset_seconds) > 2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: An origin node's clock differs from cluster time by over 2 s.
      - alert: FinchpostShardUncovered
        expr: max by (region) (finchpost_origin_min_shard_copies and on (instance) finchpost_origin_ready == 1) == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: A shard has no online mirror in this region.
      - alert: FinchpostShardCoverageLow
        expr: max by (region) (finchpost_origin_min_shard_copies and on (instance) finchpost_origin_ready == 1) < 3
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: A shard has fewer than 3 online mirrors in this region.
      # While no node is ready, the count can be that of an empty or outdated directory.
      - alert: FinchpostMirrorDelisted
        expr: >-
          max(finchpost_origin_mirrors{status="delisted"})
          > min_over_time((max(finchpost_origin_mirrors{status="delisted"}) unless max(finchpost_origin_ready) == 0)[1h:15s])
        labels: {severity: warning}
        annotations:
          summary: More mirrors are delisted than at some time in the last hour.
      - alert: FinchpostCertificateExpiring
        # A short-lived certificate is renewed with half of its lifetime left.
        expr: >-
          finchpost_certificate_expiry_timestamp_seconds - time() < 7 * 86400
          unless finchpost_certificate_expiry_timestamp_seconds - time() > finchpost_certificate_lifetime_seconds / 4
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The HTTPS certificate expires within 7 days, and in the last quarter of its lifetime.
      - alert: FinchpostCertificateOrderFailing
        expr: finchpost_certificate_order_failed == 1
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: The node's ACME orders have failed for 2 hours. Its log has the reason.
      # The age is NaN, which differs from itself, while the mirror has no root.
      - alert: FinchpostMirrorRootOld
        expr: finchpost_mirror_root_age_seconds > 60 or finchpost_mirror_root_age_seconds != finchpost_mirror_root_age_seconds
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: The mirror's root is missing or over 60 s old. Clients reject it at 300 s.
      - alert: FinchpostMirrorNotSynced
        expr: up{job="finchpost-mirror"} == 0 or finchpost_mirror_synced == 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: The mirror is down or lacks assigned data.
      - alert: FinchpostShieldNotSigning
        expr: up{job="finchpost-shield"} == 0 or finchpost_shield_signing == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The shield is down or signs no time proofs, so new clients of its region wait for a distant signer.
      - alert: FinchpostShieldNotRenewing
        expr: finchpost_shield_holdover_remaining_seconds > 0 < 480
        labels: {severity: warning}
        annotations:
          summary: The shield has had no delegation from the origin for 2 minutes, and stops signing after 10.
      # A node past its cap refuses scrapes, so the ratio keeps its last value while the target is down.
      - record: finchpost:monthly_traffic:ratio
        expr: >-
          finchpost_monthly_traffic_bytes / finchpost_monthly_traffic_cap_bytes
          or (finchpost:monthly_traffic:ratio and up == 0)
      - alert: FinchpostMonthlyTrafficHigh
        expr: finchpost:monthly_traffic:ratio > 0.9
        labels: {severity: warning}
        annotations:
          summary: The node has used 90% of its monthly traffic cap.
