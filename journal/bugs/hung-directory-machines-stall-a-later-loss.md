# Old directory machines that hang stall a later loss

**Status.** Closed: no loss is accepted any more, and [the way back is a restore](../backups.md#what-was-retired).
On real processes, `neither_hung_directory_machines_nor_an_abandoned_restore_disturb_a_later_one` strikes this fault and restores.
The rest of this entry is as it stood before.

**Until then.** Open. It is an outage, and no answer is wrong.

**Found by.** A tester of the fix for [directory machines that came back](old-directory-machines-come-back.md). It is older than that fix, which mends it only for a first loss.

**How it showed.** A loss had once been accepted on the directory's own disks. Its three processes were paused, and a loss was accepted on three new machines with empty disks. Nothing was ready after 70 s, in 4 runs of 4.
`status` called the running nodes `DOWN`, and advised the override.

**Cause.** By reading: a node lets the new machines in, but writes to the hung connection that its configuration names, unless the caller's catalog is newer than its own. Empty disks reach no higher version than the earlier loss did.
The new directory would learn how high it must go from a poll or a greeting, but the nodes neither poll nor dial it.

**Fix.** None was tried. Turn the old machines off.

**Test.** The case `storage/hung_directory_machines_stall_a_later_loss` is expected to fail.

**Cost.** None.
