# For `promtool test rules`. Every series is healthy for an hour, and then unhealthy for one.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="hopwire"}', values: '1x59 0+0x59'}
      - {series: 'hopwire_ready{job="hopwire"}', values: '1x59 0+0x59'}
      - {series: 'hopwire_has_leader{job="hopwire"}', values: '1x59 0+0x59'}
      - {series: 'hopwire_replica_problem{job="hopwire", problem="diverged"}', values: '0+0x59 1x59'}
      - {series: 'hopwire_in_doubt_longest_seconds{job="hopwire"}', values: '1x59 30x59'}
      - {series: 'hopwire_sends_total{job="hopwire", outcome="committed"}', values: '0+1000x119'}
      - {series: 'hopwire_sends_total{job="hopwire", outcome="refused"}', values: '0+100x119'}
      - {series: 'hopwire_sends_total{job="hopwire", outcome="unknown"}', values: '0+1x59 100+50x59'}
      - {series: 'hopwire_closed{job="hopwire"}', values: '0+0x59 1x59'}
      - {series: 'hopwire_disk_stalled{job="hopwire"}', values: '0+0x59 1x59'}
      - {series: 'hopwire_disk_nearly_full{job="hopwire"}', values: '0+0x59 1x59'}
      - {series: 'hopwire_disk_free_bytes{job="hopwire"}', values: '1000x59 990-10x59'}
      - {series: 'hopwire_damaged{job="hopwire"}', values: '0+0x59 1x59'}
      - {series: 'hopwire_certificate_expiry_seconds{job="hopwire"}', values: '604800x59 86400x59'}
      - {series: 'hopwire_authority_expiry_seconds{job="hopwire"}', values: '31536000x59 864000x59'}
      - {series: 'hopwire_archive_failing{job="hopwire"}', values: '0+0x59 1x59'}
      - {series: 'hopwire_backup_lag_seconds{job="hopwire"}', values: '1x59 30x59'}
      - {series: 'hopwire_letters_blocked{job="hopwire"}', values: '0+0x59 1x59'}
      - {series: 'hopwire_letters_refused{job="hopwire"}', values: '0+0x59 1x59'}
      - {series: 'hopwire_traps_total{job="hopwire"}', values: '0+0x59 0+0x54 1x4'}
      - {series: 'hopwire_wrong_clock{job="hopwire", of="ams-1"}', values: '0+0x59 1x59'}
      - {series: 'hopwire_links_gone_round{job="hopwire"}', values: '0+0x59 1x59'}
      - {series: 'hopwire_indexes_too_large{job="hopwire"}', values: '0+0x59 1x59'}
      - {series: 'hopwire_members_short_of_storage{job="hopwire"}', values: '0+0x59 1x59'}
      - {series: 'hopwire_failed_logins_total{job="hopwire"}', values: '0+0x59 0+600x59'}
      - {series: 'hopwire_log_lines_dropped_total{job="hopwire"}', values: '0+0x59 0+1x59'}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 59m, exp_samples: []}
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 60m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 119m
        exp_samples:
          - {labels: '{alertname="HopwireNodeDown"}', value: 1}
          - {labels: '{alertname="HopwireNodeNotReady"}', value: 1}
          - {labels: '{alertname="HopwireGroupLeaderless"}', value: 1}
          - {labels: '{alertname="HopwireReplicaBroken"}', value: 1}
          - {labels: '{alertname="HopwireInDoubt"}', value: 1}
          - {labels: '{alertname="HopwireClosed"}', value: 1}
          - {labels: '{alertname="HopwireSendsFailing"}', value: 1}
          - {labels: '{alertname="HopwireDiskStalled"}', value: 1}
          - {labels: '{alertname="HopwireDiskNearlyFull"}', value: 1}
          - {labels: '{alertname="HopwireDiskFilling"}', value: 1}
          - {labels: '{alertname="HopwireDamageUnrepaired"}', value: 1}
          - {labels: '{alertname="HopwireCertificateExpiring"}', value: 1}
          - {labels: '{alertname="HopwireAuthorityExpiring"}', value: 1}
          - {labels: '{alertname="HopwireArchiveFailing"}', value: 1}
          - {labels: '{alertname="HopwireBackupBehind"}', value: 1}
          - {labels: '{alertname="HopwireLettersBlocked"}', value: 1}
          - {labels: '{alertname="HopwireLettersRefused"}', value: 1}
          - {labels: '{alertname="HopwireProgramTraps"}', value: 1}
          - {labels: '{alertname="HopwireWrongClock"}', value: 1}
          - {labels: '{alertname="HopwireLinkBroken"}', value: 1}
          - {labels: '{alertname="HopwireIndexTooLarge"}', value: 1}
          - {labels: '{alertname="HopwireMemberShortOfStorage"}', value: 1}
          - {labels: '{alertname="HopwireFailedLogins"}', value: 1}
          - {labels: '{alertname="HopwireLogLinesDropped"}', value: 1}
  # One cluster's backup cannot reach one of its nodes. The other cluster has no backup.
  - interval: 1m
    input_series:
      - {series: 'hopwire_ready{job="hopwire"}', values: '1x20'}
      - {series: 'hopwire_backup_lag_seconds{job="hopwire", instance="a"}', values: '1x20'}
      - {series: 'hopwire_backup_lag_seconds{job="hopwire", instance="b"}', values: '1+60x20'}
      - {series: 'hopwire_ready{job="hopwire-other"}', values: '1x20'}
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="HopwireNoBackup", job="hopwire-other"}', value: 1}
