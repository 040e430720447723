# One firm's old reads take every place at the archive

**Open.** Found by a tester of the guards. No fix has been tried.

**How it shows.** With `drop_local_copies`, a firm asks each node 500 times a second for a rival's account at old cuts. A third firm's own old reads got `archive_unavailable` in 17 of 40 tries, from a sound archive.

**Cause,** from the code. `start`, in `crates/storage/src/store/cold.rs`, fails any read once 128 wait, whoever they are for. And an entry is fetched before its owner is checked.

**Left to try.** Give callers shares of those places, and turns at the archive's threads. Tell the one that is over its share `overloaded`.

**Test.** Expected to fail, in `lab/cases`: `archive/old_reads_fail_another_firms`.
