# Alert rules for Prometheus. Give each cluster a job whose name begins with `hopwire`.
groups:
  - name: hopwire
    rules:
      - alert: HopwireNodeDown
        expr: up{job=~"hopwire.*"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The node is down, or refuses the monitor's token. Start it, or read its log.
      - alert: HopwireNodeNotReady
        expr: hopwire_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The node is catching up, or cannot tell the time. Run hopwire status.
      - alert: HopwireGroupLeaderless
        expr: hopwire_has_leader == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A replica on this node knows of no leader. Run hopwire status.
      - alert: HopwireReplicaBroken
        expr: hopwire_replica_problem{problem=~"stopped|diverged|unrepairable"} > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A replica cannot mend itself. Keep its disk, and run hopwire status.
      - alert: HopwireInDoubt
        expr: hopwire_in_doubt_longest_seconds > 5
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A transaction holds its objects until its leader reaches the directory.
      - alert: HopwireClosed
        expr: max by (job) (hopwire_closed) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The cluster refuses every send, after a halt, reboots or a long outage. Run hopwire status, which says how to open it.
      - alert: HopwireSendsFailing
        expr: >-
          sum by (job) (rate(hopwire_sends_total{outcome=~"contended|overloaded|unreachable|unknown"}[5m]))
          / sum by (job) (rate(hopwire_sends_total[5m])) > 0.01
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Over 1% of sends do not settle. Run hopwire status, and look at the quotas.
      - alert: HopwireDiskStalled
        expr: hopwire_disk_stalled > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A write to the log is overdue. Check the disk.
      - alert: HopwireDiskNearlyFull
        expr: hopwire_disk_nearly_full > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The node refuses new work for want of space. Give it room.
      - alert: HopwireDiskFilling
        expr: predict_linear(hopwire_disk_free_bytes[6h], 86400) < 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: The disk will be full within a day. Add room, or an archive.
      - alert: HopwireDamageUnrepaired
        expr: hopwire_damaged > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Damage on this disk still waits for a peer's copy.
      - alert: HopwireCertificateExpiring
        expr: hopwire_certificate_expiry_seconds - time() < 2 * 86400
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: The certificate or its authority expires within two days. Check that a running node has ca.key.
      - alert: HopwireAuthorityExpiring
        expr: hopwire_authority_expiry_seconds - time() < 30 * 86400
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The authority expires within 30 days. Every node and client needs a new ca.pem by then.
      - alert: HopwireArchiveFailing
        expr: hopwire_archive_failing > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The archive fails, so old history stays on the disks. Read the node's log.
      - alert: HopwireBackupBehind
        expr: min by (job) (hopwire_backup_lag_seconds) > 5
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A restore from the backup would lose over 5 s. Start hopwire backup, or read its log.
      - alert: HopwireNoBackup
        expr: count by (job) (hopwire_ready) unless count by (job) (hopwire_backup_lag_seconds)
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: No backup has reported to any node. Run hopwire backup --follow.
      - alert: HopwireLettersBlocked
        expr: hopwire_letters_blocked > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Letters do not arrive, and hold up their lines. Run hopwire letters.
      - alert: HopwireLettersRefused
        expr: sum by (job) (hopwire_letters_refused) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Refused letters wait for an operator. Run hopwire letters.
      - alert: HopwireProgramTraps
        expr: sum by (job) (increase(hopwire_traps_total[10m])) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A program has crashed. Give the identifier in a node's log to hopwire replay.
      - alert: HopwireWrongClock
        expr: hopwire_wrong_clock > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The monotonic clock of the node in the label `of` seems wrong.
      - alert: HopwireLinkBroken
        expr: hopwire_links_gone_round > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The node reaches a peer only through a third. Run hopwire status.
      - alert: HopwireIndexTooLarge
        expr: hopwire_indexes_too_large > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: An index was dropped for lack of memory. Raise --index-memory.
      - alert: HopwireMemberShortOfStorage
        expr: max by (job) (hopwire_members_short_of_storage) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: A member has used 90% of its storage quota. Run hopwire status.
      - alert: HopwireFailedLogins
        expr: rate(hopwire_failed_logins_total[5m]) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Tokens that are not in force are being tried. The node's log says from where.
      - alert: HopwireLogLinesDropped
        expr: increase(hopwire_log_lines_dropped_total[10m]) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Log lines are lost, since their reader is stuck or too slow.
