# One machine that returned from an outage at a new address stopped all five

**Fixed.** Found by the tester of [whom a node hears](../whom-a-node-hears.md), on real processes. That change had caused it.

**How it showed.** All five nodes stop. One that joined, a voter of the directory, comes back at another address. The operator edits it in the only `cluster.toml` that has it, and starts all five.
No payment committed. `PUT /v1/members/west-2`, which docs/machines.md prescribes, got 503 for ever. `hopwire status` advised starting the node, which ran, or `--gone west-2`.

**Cause.** The node is not *directed*, since no other address in its file changed, so it is refused. The other replicas must hear every voter, and the PUT needed them.

**Fix.** A node that is out of touch takes the PUT from any token that may see its status. It still answers 503, but expects the machine at that address, and tells the peers that it hears to do so too.
The machine is then heard, the directory runs, and the move is logged. A node forgets what it expects once it is in touch. `hopwire status` names the PUT.

**Passed over.** Hearing the machine with no word to the others, as the build before did. That is exactly a copy of one machine, started while the real one is down:
the model's counterexample to `NoOtherCallerMayBeElsewhere`. The last release needed every peer to be told too, by `replace` or in its file: its replicas "wait for each other for as long as their copies of `cluster.toml` give different" addresses. So the old case, which sent no PUT, still waits, and is retired.

**Cost.** One more message between nodes. A revoked operator's token that a node in an outage does not know to be revoked can name an address, at which only the holder of that node's key is heard.

**Test.** `admission::a_directory_that_waits_for_a_node_can_be_given_its_new_address`.
