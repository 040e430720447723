# A node that suspected itself did so for good

**Status.** Fixed.

**Found by.** The simulator, at seed 2104301915142 of `fresh_seeds`. Plans have shifted since, and that seed no longer shows it.

**How it showed.** Two letters did not arrive within 5 s, and a send to their target was told `contended`. The controller's leader was
sending its own programs and errands to a follower, which answered each errand with `LeaderIs` and passed it back.

**Cause.** Over 90 s earlier, just after a restart, the leader had been told that its connection to itself was gone, and had marked itself
as suspect. Only a message from the network clears that mark, and what a node sends itself does not cross the network. So it went round
itself from then on. It looked for its own lane on the follower, and reserved the hot object for a lane that was not there. Each letter met
that reservation, and was then kept from the lane, since its controller's leader seemed lost. That the letters called `now()` beside polling
readers was blamed at first, but their votes fell on the reserved object, and not on their time.

The news came from one of the simulator's lies. A false grant, from the leader to its own lane, straggled on the network, met the dead
process, and the reset reached the next one. No real process has been seen to get such news, but nothing in the replica refused it.

**Fix.** A node never watches or suspects itself. The rule is now in `Links` (`controller/src/links.rs`). Before, three of the four callers
each had a check of their own. The simulator is unchanged.

**Test.** `a_leader_that_is_told_of_its_own_loss_still_settles_rivals_and_delivers_letters`, in `crates/sim/tests/sim/own_link.rs`.
Without the fix the letter does not arrive, and 46 of 48 sends fail. The seed, replayed on the code that showed it, passes with the fix.

**Cost.** None.
