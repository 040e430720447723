# After an accepted loss, the directory and a controller that lacks a machine wait for each other

**Status.** Closed: no loss is accepted any more, and [the way back is a restore](../backups.md#what-was-retired).
On real processes, `seats_that_were_replaced_bind_no_restored_cluster_to_any_address` strikes this fault and restores.
The rest of this entry is as it stood before.

**Until then.** Open. There is a way out.

**Found by.** A tester of the operator's tools.

**How it showed.** `c0-a` had once been replaced. Backups of all nodes were started with `--accept-loss-of-commits` on new machines, with one `cluster.toml`. No node became ready, and `hopwire replace` failed.
The same happened with no move at all, when the directory accepted a loss after a power cut that had left one of a controller's machines dead. No answer was wrong.

**Cause.** The move outranks the configuration, so `c0-b` and `c0-c` look for `c0-a` at its dead address, and [wait for it](restart-beside-a-dead-replica.md). After an accepted loss the directory tells no time until each controller has said how far it had come.
And `replace` needs the time.

**Fix.** None is built. To believe the configuration over a move would [let replaced machines back in](backup-after-a-replace.md), and to tell the time without the controller could turn it back.
The second is what the override does, on the operator's word that the wall clocks are right. So the way out is to restart one directory node with it, and then replace the seat. `hopwire status` now says so.

**Test.** `storage/whole_restore_waits_for_a_replaced_controller_seat`, expected to fail. With `WAY_OUT=1` it plays the way out.

**Cost.** The way out trusts the wall clocks, and fills the replaced seat from its peers and not from its backup.
