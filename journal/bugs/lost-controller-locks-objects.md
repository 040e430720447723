# A lost controller locked objects on healthy ones

**Status.** Fixed.

**Found by.** The developers had written it into the documents as an exception, and who met it first is not recorded.

**How it showed.** When the controller that hosted a program's lane lost its majority, hot objects on other controllers could be
neither written nor read until it was back. An ordinary transaction did the same if its gateway was a second late, or was lost
too.

**Cause.** A transaction was committed once every vote was Yes. A lost controller may have voted Yes, and its coordinator may have
answered, so the others could not tell and had to keep their holds. Every batch needs the lane's own controller, and a busy lane
nearly always has a batch in the vote.

**Fix.** [A second round](../the-commit-protocol.md#a-second-round). Every participant logs a seal before the answer. One that is
left waiting refers a commit to the directory if it has sealed, and otherwise an abort, and the first referral stands
(`owner/recover.rs`). The round brought three bugs of its own, which are fixed: [long links](seals-on-long-links.md), [the
directory's memory](directory-keeps-decisions.md) and [a paused gateway](paused-gateway-says-contended.md).

**Test.** In `crates/sim/tests/sim`: `lane_faults::whichever_controller_is_lost_and_whenever_the_cells_of_the_others_are_served`,
`doubt::a_gateway_that_is_late_leaves_no_holds_behind_a_lost_controller` and the rest of `doubt.rs`. Every storm with a lasting
fault checks that no doubt waits for a lost controller. [The model](../the-model-check.md) has the new rules.

**Cost.** A round trip for every commit across controllers. At 800 a second over 30 ms links, in one run each on a busy machine,
the median went from 1.1 round trips to 2.1, and from 2.9 and 3.4 to 4.5 and 5.0 for two contended workloads. Messages went from
29 each to 38, and CPU rose by 4% to 16%. The log's format and the protocol changed.

A batch that is being sealed cannot be withdrawn. So if a controller is lost just then, and the directory has no majority, the
whole lane waits for one of them to return. Overriding a directory replica's disk can now lose a decision.
