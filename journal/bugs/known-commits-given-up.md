# Entries that were known to be committed were given up

**Status.** Fixed. In the joined node the saved commit is a whole position, which never falls: see [granted terms](../granted-terms.md).

**Found by.** The developers had written it into the documents as an exception, and who met it first is not recorded.
A reader of the storage code who had written none of it showed it on real processes.

**How it showed.** A hole in one log took 20 payments, and the sound write after it said that they were committed. One peer had an old disk,
and the other had been down. The group dropped the rest of that log, called the damage repaired, and went on.

**Cause.** Before it gave up the entries after a gap, a replica asked only whether those were committed, and not those in the gap. And a
start set the commit index to the checkpoint's, which the next write saved, so an ordinary restart erased what was known.

**Fix.** The highest known commit is saved with every write, is never lowered, and is passed on to peers that rejoin. A gap's end is given
up only if that commit is in what is kept, or in a peer's log (`consensus/src/group/filling.rs`). No log below it is elected.

**Test.** In `consensus`: `known_commits_in_a_hole_are_not_given_up_even_after_a_restart` and
`a_commit_that_an_old_disk_has_heard_of_is_not_forgotten_with_the_last_copy`. The model `rejoin` breaks without each of the four rules.

**Cost.** The group stops where it went on. The format of the saved vote changed.
