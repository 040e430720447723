# A node that reaches a leader's followers, but not the leader

**Status.** Partly fixed. Two leaders may each be reached only by their own followers, while those followers reach each other only
through a third node. The leaders then have no way to each other, and transactions that need both can fail. That takes three cuts.

**How it showed.** Two cuts together left some node no way to a leader, even through one other node, while it still reached both
followers. That node's contended transactions were told `contended` or `unreachable`, or timed out, for as long as the cuts lasted. The
simulator's [demand for progress](progress-during-a-fault.md) met it, or [its twin](bug-half-connected-follower.md), in about one fault of 1,500.

The directory had it too. A witness with no such way to the directory's leader could not renew its reading, and fell silent. A gateway
that could not reach that leader either was left with one witness, so it could date no request.

**Cause.** A message went through one bearer at most. A follower passes errands on, but a hand-over is never forwarded, and a
leader's grants and replies go straight to the node that asked. The leader has its majority and the time, so it stays.

**Fix.** When a search for a bearer has failed, a node also knocks through the other replicas of its own group and of the one that it wants
(`controller/src/ways/far.rs`). The first to bring an answer is the go-between, until a shorter way answers. Each of the two legs is
an ordinary way, with or without a bearer. So nothing loops, and no message crosses more than four links.

What is left needs two go-betweens in a row, which has not been tried. Nor has moving the lead, which two cuts may move back and forth.

**Test.** In `crates/sim/tests/sim/broken_links.rs`: `a_gateway_that_reaches_only_a_leaders_followers_gets_its_work_done` and
`a_witness_with_no_bearer_to_its_leader_goes_on_speaking`. `two_leaders_that_only_their_own_followers_reach_stop_no_work` is expected to
fail. `is_owed`, in `crates/sim/src/simulation/progress.rs`, excuses the requests that can meet that. Remove it with the fix.

**Cost.** A new message, `FarEnvelope`, which changes the protocol. A node that is down gets up to four more knocks in each search. One that is
reached through a go-between is given four times as long to answer a ping.
