# After a long cut, the directory logged thousands of repeats

**Status.** Fixed.

**Found by.** The simulator, with the fresh seed 4052059038005.

**How it showed.** Two of the directory's five replicas could not be heard for 106 s, and their messages were held. 25 s after the cut, no node was ready.

**Cause.** A keeper of time repeats its motion until that is applied, and the leader logged every copy: about 3,400 at once. That seed sends one entry at a time. So the motions that
renew time waited for seconds behind the backlog, and their own repeats kept it up.

**Fix.** A leader logs no entry that is the same as one which it has logged and not yet applied. Every asker already bears the loss of a proposal.

**Test.** `the_directory_does_not_log_each_repeat_that_a_cut_has_held`: 384 entries in the second after a cut, and now 40. Other changes had
by then taken the seed another way, so its passing shows nothing.

**Cost.** The leader keeps a set of its unapplied entries.
