# A restore from a backup alone dropped TLS

**Found by** a tester of the operator's tools, by reading. The test below then showed it.

**How it showed.** A cluster with TLS was restored from its backup onto loopback. The new one served plain HTTP, though the manual says that it has TLS if the old one had. Off loopback it always had TLS.

**Cause.** Only disks told a restore of TLS.

**Fix.** A backup's settings record it. `--no-tls` still overrides it. A backup of an earlier release does not say, so the manual tells its operator to give `--tls`.

**Cost.** One more field in a backup's catalog.

**Test.** `prepared::a_restore_from_a_backup_alone_keeps_tls_unless_told_not_to`.
