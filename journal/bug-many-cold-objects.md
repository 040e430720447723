# Many objects cannot be read at an older cut

**Open.** Found by a tester of the transaction core. No fix has been tried.

**How it shows.** On a busy machine, a program that prefetches 10,000 objects at a cut of 90 s ago gets `unreachable`, if each has changed since.

**Cause,** from the code. `copy`, in `crates/executor/src/fetch.rs`, stops at the first object that is not in memory, waits for it, and starts again. It gives up after a second, though it makes progress.

**Left to try.** Ask for many cold objects at once. Answer with the copies that are ready, and leave the other hints out.

**Test.** Expected to fail, in `lab/cases`: `commit/many_objects_cannot_be_read_at_an_older_cut`.
