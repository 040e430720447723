# Disks stayed full after the archive had returned

**An archived segment leaves the disk once it is older than the last closed index's period, whether or not an index lists it.**

A tester of the replicas kept the archive away until the disks were nearly full. It returned and took every file, but each node kept 97 MiB of segments, and refused all new work.

A segment was dropped only when an index other than the last listed it, and an index lists only what was archived when it closed. So a late one waited for two more closings. Those need new history, which a full disk refuses.

Such a segment now keeps its line in the manifest, as those of a prepared restore do, and loses only its file, after the usual check. The line goes once an index lists it.
To close indexes with no new history would also do, but it needs a new kind of command, and room to write every head twice more.

It changes no format. Nodes still keep one to two periods.
`what_piled_up_while_the_archive_was_away_is_dropped_with_no_new_history`, in `storage/tests/store/archive.rs`, shows it.
