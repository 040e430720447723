# An archive's outage shows when a rival's object changed

**Partly fixed.** Found by a tester of the guards.

**How it showed.** With `drop_local_copies` and the archive down, a read at an old cut got 404 for an unused id, and `archive_unavailable` for another firm's object.
At or above its last change that got 404 too, so 35 reads found the time of the change.

**Cause.** An entry says whose it is, so a read that fails cannot know that.

**Fix.** Before a member is told that it has no such object or history, the replica reads from the archive, if any object might have needed it at that cut. So in an outage all such answers become `archive_unavailable`.
A member's read of the present never needs the archive, even for a destroyed object.

| Passed over | Why |
|---|---|
| Answer 404 unless the member owns the object now | That is a wrong answer to a former owner |
| Go by the last failure that the node saw | The first reads of an outage would still tell |

**Cost.** One more round trip for each 404 at a given cut, and for each history that is not the member's. With dropped history, one small read of the archive too. The protocol has two more queries.

**The fix missed queries.** Their 404 did not probe the archive, and with 34 of them its tester dated a change to the nanosecond. A member's query now probes before it runs, unless the member may read the object,
so no verdict can tell. And a query reads a destroyed object as unborn, with no archive.

**Tests.** `no_read_of_the_living_needs_the_archive_at_a_cut_where_the_probe_does_not`, in `storage`, and `a_failing_archive_fails_a_members_old_read_of_an_unused_id_as_it_would_a_rivals`, in `server`.
The cases `archive/archive_outage_shows_a_rivals_object` and `copies/query_shows_a_rivals_object` try objects, histories and queries on real processes.

## What is left

If the archive lacks only some files, a read that needs one still fails where others do not. And a read from the archive takes longer: with 0.5 s for each request, 404 took 1.0 s for an unused id, and 2.0 s for a rival's.
The case `archive/slow_archive_shows_a_rivals_object` is expected to fail.

That case once passed in CI, with the bug still there. It compared two times, and the unused id went first, so it often paid one more request to bring the index into the cache.
Nor did it wait for the object's file to leave the disks. It now does, warms the cache, and also takes the oldest files out of the bucket, which shows in the answer and needs no clock.
It showed in three runs of three, side by side on a loaded machine: `not_found` against `archive_unavailable`, and 0.5 s against 1.0 s. Its control passed.

These were weighed, and none was built.

| Option | Why not |
|---|---|
| Have the probe repeat the last read that failed | A search from late cuts to early ones still finds the first that fails |
| Probe while reading, and answer when both are done | A read may take more requests than a probe, or none |
| Keep with each object's head everyone who could ever read it | **This would mend it,** since a stranger would be told 404 with no read of the past. But replicas do not look inside fields, a deployment may name another field as the owner, and the released disks have no such list |
