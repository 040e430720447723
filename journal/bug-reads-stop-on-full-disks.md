# Reads stop on full disks

**Open.** Found by a tester of the replicas. No fix has been tried.

**How it shows.** Something else fills two of three disks. After a few hundred reads, every request gets `unreachable`, until there is room.

**Cause,** from the code. Fresh reads and the directory's time need log entries, and the log has only 4 MiB in hand (`AHEAD_BYTES`).

**Left to try.** Keep spare segments from the start, and room for a manifest, so that the log can go round on a full disk.

**Test.** Expected to fail, in `lab/cases`: `replicas/reads_stop_on_full_disks`.
