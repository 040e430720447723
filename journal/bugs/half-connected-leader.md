# A node that reaches a leader's followers, but not the leader

**Status.** Fixed.

**In the joined node.** Fixed again, once for the node: see [its peers and ways](../replacing-nodes-and-choosing-routes.md).

**Found by.** The simulator's [demand for progress during a fault](../progress-during-a-fault.md).

**How it showed.** Two cuts together left some node no way to a leader, even through one other node, while it still reached both
followers. That node's contended transactions were told `contended` or `unreachable`, or timed out, for as long as the cuts lasted. The
simulator's [demand for progress](../progress-during-a-fault.md) met it, or [its twin](half-connected-follower.md), in about one fault of 1,500.

The directory had it too. A witness with no such way to the directory's leader could not renew its reading, and fell silent. A gateway
that could not reach that leader either was left with one witness, so it could date no request.

**Cause.** A message went through one bearer at most. A follower passes errands on, but a hand-over is never forwarded, and a
leader's grants and replies go straight to the node that asked. The leader has its majority and the time, so it stays.

**Fix.** When a search for a bearer has failed, a node also knocks through the other replicas of its own group and of the one that it wants
(`controller/src/ways/far.rs`), and through one of each in a row. The first path to bring an answer is used, until a bearer or the link answers. The sender
names the whole path, and each leg is an ordinary way, with or without a bearer. So nothing loops, and no message crosses more than six links.

That is enough wherever two majorities reach each other, since a leader that is not in its majority reaches a follower that is. A first fix had only one go-between,
which left out two leaders that only their own followers reach. Moving the lead was not tried: two cuts may move it back and forth.

**Test.** In `crates/sim/tests/sim/broken_links.rs`: `a_gateway_that_reaches_only_a_leaders_followers_gets_its_work_done`,
`a_witness_with_no_bearer_to_its_leader_goes_on_speaking` and `two_leaders_that_only_their_own_followers_reach_stop_no_work`. The demand for progress
no longer excuses any of it.

**Cost.** A new message, `FarEnvelope`, which changes the protocol. A node that is down gets up to four more knocks in each search, or eight if its siblings
are silent too. One that is reached through a go-between is given four times as long to answer a ping, or six times with two.
