# A node with an old or empty disk heard a revoked machine

**Partly fixed.** Found by the reviewer who listed the promises. The tester of [whom a node hears](../whom-a-node-hears.md) saw that loans had widened it.

**How it showed.** From reading, and then in tests of the transport. A node whose catalog predated a revocation admitted that machine, or took a loan from it, until it reached the directory.
A thief that dials all the time wins that race. Nodes trust each other, so one message is enough: a forged catalog with a high version.

**Cause.** A node judged callers by its own catalog alone.

**Fix.** At its start, and before each loan, a node asks every machine that it lists which machines that one bars (`server/src/peer/inquiry.rs`). It hears nobody meanwhile.
One peer's word shuts a machine out, until the node's own catalog is current. A lender is judged by its key and its sponsors' too, and once more when its catalog has arrived.

| Option | Against |
|---|---|
| Keep revocations beside `cluster.toml` | A node that was down has missed them. [Notes](machines-are-forgotten-with-the-disk.md) now do that as well, for one that was up |
| Believe most of those that answer | Two stolen machines would outvote one sound peer |
| Hear nobody until most listed peers have answered | An emptied node whose peers have all left could never return |
| Lay what is said over the node's own list, as the first version did | A tester of the fix saw an emptied node refuse every heir of a revoked founder. Its own list lacked those, so they seemed to descend from a barred key. Each answer is now kept whole |
| Ask while the node starts | Its own short waits for its peers would run out meanwhile |

**Cost.** One more handshake with each peer at a start. If one is silent, and most are not in touch with the directory, the start takes up to 2 s longer.
A thief at its listed address can keep a node that has missed its revocation out of the cluster, by accusing the others. The log names the accuser. No speed was measured.

**Tests.** `peer::tests::revoked`, and `admission::an_emptied_node_is_told_of_a_revocation_before_it_starts` on processes.

## What is left
A node that was down during the revocation, or has lost its notes with its disk, still hears the thief if no peer that knows answers within those 2 s.
Compare two runs of A, B and C. In one, B stops, A is revoked, C stops, and B starts. In the other nobody is revoked, and C has died for good. B has the same files in both, C is silent, and a thief can answer as A did before.
In the second B must hear A, since one dead machine must not stop the other two. `a_node_turns_a_revoked_machine_away_even_if_all_that_know_are_down` is expected to fail.
**This is stated as a limit** in [the promises](../../docs/promises.md#assumptions), and is not fixed. Waiting for more peers would block every restart beside a dead machine, and would only narrow the hole:
until its revocation, the thief could do the same to every node. The harm needs a machine that lies, which no operator's mistake makes, and Hopwire's consensus bears crashes and not lies.
Untried: ask the operator in that case. An emptied disk would then need a command whenever most of the peers that it lists are down.
