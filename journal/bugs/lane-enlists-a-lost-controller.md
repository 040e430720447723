# A lost controller stalls a lane whose objects are named by the time

**Status.** Fixed.

**Found by.** The developers had written it into the documents as an exception, and who met it first is not recorded.

**How it showed.** While one controller has no majority, transactions that never need it cannot settle, if others name new objects
by now().

**Cause.** Only a missing grant keeps a lost controller out of the next batch (crates/lane/src/lane/voting.rs), and
crates/lane/src/lane/running.rs waives the grant for what a run creates after `now()`.

**Fix.** The lane remembers a silent controller until it grants something, and keeps asking it for a key that nobody uses
(`lane/src/lane/silence.rs`). Whoever would enlist it meanwhile, even by a read at a cut, waits in nobody's way, and is returned as
`Unreachable` when its patience ends. The test found a twin: a request that came after the open batch's time was shed, as if for
load, when a silent leader held up the vote for 600 ms. It now waits as long as one that has run.

**Test.** `named_by_time::a_lost_controller_holds_up_the_lane_once_and_is_used_again_when_it_returns`, in `crates/sim/tests/sim`.

**Cost.** A busy lane sends a silent controller one small message every 150 ms. A lane that has been idle for a second forgets, and
can be held up once more.
