# A node that reaches a leader's followers, but not the leader

**Status.** Open.

**How it showed.** Two cuts together leave some node no way to a leader, even through one other node, while it still reaches both
followers. That node's contended transactions are told `contended` or `unreachable`, or time out, for as long as the cuts last. The simulator's
[demand for progress](progress-during-a-fault.md) met it, or [its twin](bug-half-connected-follower.md), in about one fault of 1,500.
With no way to a directory replica, a node was seen to turn a send away for want of the time, and to leave a read unanswered. That is taken
for the same bug, and has not been traced: without the excuse below, `--no-storm` showed it in seeds 561861140253 and 561861140149.

**Cause.** A message goes through one bearer at most. A follower passes errands on, but a hand-over is never forwarded, and a
leader's grants and replies go straight to the node that asked. The leader has its majority and the time, so it stays.

**Fix.** None has been tried. A follower could bear for its leader as a second hop. Or the leader could hand over to a follower
that more nodes reach, but then two cuts may move the lead back and forth.

**Test.** `broken_links::a_gateway_that_reaches_only_a_leaders_followers_gets_its_work_done`, in `crates/sim/tests/sim`, is expected to
fail. `is_owed`, in `crates/sim/src/simulation/progress.rs`, excuses the requests that can meet this. Remove that with the fix.

**Cost.** None.
