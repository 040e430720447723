# A node that had missed the new directory stayed with the old one, and read stale

**Status.** Closed: no loss is accepted any more, and [the way back is a restore](../backups.md#what-was-retired).
On real processes, `neither_hung_directory_machines_nor_an_abandoned_restore_disturb_a_later_one` strikes this fault and restores.
The rest of this entry is as it stood before.

**Until then.** Partly fixed. Reads can still be stale until that node has its controller's log.

**Found by.** A tester of the fix for [directory machines that came back](old-directory-machines-come-back.md).

**How it showed.** The directory's machines were cut off, and a loss was accepted on three new ones. One replica of a controller was cut off with them, or was down. After the healing it followed its leader again, but took its time from the old directory.
Every read at that node and at the old machines was 6 to 8 s behind, without end, and every node was ready. If it took the lead, payments hung.

**Cause.** That fix caused it. Before, the other nodes' polls stopped the old directory within a second or two. Now they shut it out, so it ran on. The node was current by the old directory, and so never yielded to the new one's call.
Its own log had the new directory's version, but nothing compared that with its catalog.

**Fix.** An accepted loss makes the catalog's version leap. A node whose controller has logged a deployment that is such a leap above its catalog is not current, dates nothing, fails its open reads and serves none. So it yields to the new directory.
A leader logs the leap even if nothing is written.

**What is left.**
- Until the node has applied that entry, the old directory dates its reads. In 2 of the tester's 10 runs, 1 and 6 reads were stale, within about half a second. If the node reaches other controllers but not its own, it lasts as long as that does.
  A `Read` names no version of the catalog, so its owner cannot refuse it. To add one changes the protocol, and was not tried.
- By reading: at a second loss the leap may be a random one, which once in 16,000 times is too short to be noticed.

Turn the old machines off first.

**Test.** `missed_loss.rs` in the simulator, and `only_a_logged_loss_shows_that_a_catalog_is_of_a_directory_that_was_given_up` in `directory`.
`a_node_that_has_missed_a_loss_reads_nothing_stale_before_it_has_its_controllers_log` is expected to fail.

**Cost.** Nothing before a loss is accepted. After one, an idle controller logs one more entry, and a replica serves no read until it has the new catalog. That entry [has made a lesser bug](idle-losses-count-as-deployments.md).
