# Many objects could not be read at an older cut

**Status.** Fixed.

**Found by.** A tester of the transaction core.

**How it showed.** On a busy machine, a program that prefetched 10,000 objects at a cut of 90 s ago got `unreachable`, if each had changed since.

**Cause.** `copy`, in `crates/executor/src/fetch.rs`, stopped at the first object that was not in memory, waited for it, and started again. It gave up after a second, though it made progress.

**Fix.** A request has eight such reads under way at once. After 100 ms it answers with the copies that are ready, once the program's next object is among them. The program asks again when it gets to one that was left out.
So only a single read that takes a second still fails. Eight were chosen so that the ten requests of the largest program stay below the 128 reads that a store lets wait for its archive.

**Test.** `cold_reads::a_program_reads_many_changed_objects_at_an_older_cut_from_slow_disks`, in the simulator, which failed before.

**Cost.** Such a program is resumed several times, and pays for each gathering.
