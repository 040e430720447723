# A leftover `--last-backup` kept a node from starting

**Fixed. A node that cannot read that backup warns, and starts without the evidence.** A closed cluster then stays closed.

| Option | Verdict |
|---|---|
| Exit, so that a slip is seen at once | The bug. The manual says that flags may be left in place, and nodes often share their options. Once the backup had moved, or was not yet mounted after a reboot, no node would start |
| Go on with `--last-served` alone | No. That would confirm disks without a check that the operator asked for |
| **Warn, and give no evidence** | Built |

The test is [`replicas/leftover_backup_flag_stops_a_node`](../../lab/cases/replicas/leftover_backup_flag_stops_a_node.py).
It replaces the row of `reboots::evidence_that_cannot_be_read_stops_the_node_before_it_starts` that demanded the exit. It demands the same message, and also that the cluster stays closed.
