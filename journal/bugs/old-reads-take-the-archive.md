# One firm's old reads take every place at the archive

**Fixed.** Found by a tester of the guards.

**How it showed.** With `drop_local_copies`, a firm asked each node 500 times a second for a rival's account at old cuts. A third firm's own old reads got `archive_unavailable` in 17 of 40 tries, from a sound archive.

**Cause.** `start`, in `crates/storage/src/store/cold.rs`, failed any read once 128 waited, whoever they were for. And the archive's threads took them in order of arrival.

**Fix.** The replica tells its store whom each read is for. A caller with under 8 places may use 64 more, and callers take turns at the threads.
We passed over a small fixed share for each, which would fail a lone reader's page of 32 objects.

**Cost.** A hash of the caller's name for each read, and a search of up to 192 places for each that needs the archive. Not measured.

**What that missed.** The old reads of all programs counted as one caller's. Each now counts as its payer's. And the flooder's own failures made `hopwire status` say that the archive was failing.
A read that finds no place no longer counts against the archive. If that hangs, the reads that have places still show it.

**Test.** `a_caller_that_takes_every_place_at_the_archive_neither_fails_nor_delays_anothers_read`, in `storage`. In the simulator, `one_callers_programs_leave_anothers_a_place_at_the_archive` and
`a_callers_own_flood_is_not_blamed_on_the_archive`. On real processes, the case `archive/old_reads_fail_another_firms`.
