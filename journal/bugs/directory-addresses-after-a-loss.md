# After an accepted loss, the directory does not start at new addresses that every node was given

**Status.** Closed: no loss is accepted any more, and [the way back is a restore](../backups.md#what-was-retired).
On real processes, `seats_that_were_replaced_bind_no_restored_cluster_to_any_address` strikes this fault and restores.
The rest of this entry is as it stood before.

**Until then.** Open. There is a way out.

**Found by.** The author of the fix for [directory machines that came back](old-directory-machines-come-back.md), which had caused it.

**How it showed.** The directory had once accepted a loss. Every node was stopped, and the directory's three were given new addresses in every `cluster.toml`, on their own disks. No node became ready. No answer was wrong.

**Cause.** The catalog keeps each seat for the address that accepted the loss, so the other nodes turn away the one that their configuration names. The directory would log its new addresses, but after a start it elects nobody until one of those nodes has polled it.

**Fix.** None is built. A machine at the configured address, with no newer catalog, is just what one that was given up looks like. To let it in would bring the worse bug back.
The directory could log its addresses before it is polled, but that wait is what notices its old disks.

Start the other nodes with the files that they had, and change those once all are ready, as [the guide](../../docs/faults.md#replacing-a-machine) says. Or move one seat at a time with `hopwire replace`.

**Test.** `storage/directory_cannot_change_addresses_after_a_loss`, expected to fail. With `WAY_OUT=1` it plays the first way out.

**Cost.** One more step in such a move.
