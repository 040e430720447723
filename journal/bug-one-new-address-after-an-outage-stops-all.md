# One machine that returns from an outage at a new address stops all five

**Open.** Found by the tester of [whom a node hears](whom-a-node-hears.md), on real processes.

**A regression:** the build before serves, and takes the PUT. The control passes. No timing is needed.

All five nodes stop. One that joined, a voter of the directory, comes back at another address. The operator edits it in the only `cluster.toml` that has it, and starts all five.
No payment commits. `PUT /v1/members/west-2`, which docs/machines.md prescribes, gets 503 `unreachable`. `hopwire status` advises starting the node, which runs, or `--gone west-2`.

**Promises.** operating.md, "Nodes' addresses may be edited". machines.md, "An edit overrides the directory's address from the node's next start".

**Cause.** The node is not *directed*, since no other address in its file changed, so `Machine::check_address` refuses it. The other replicas must hear every voter, and the PUT needs them.
So a power cut between "Stop it" and the PUT of the documented procedure does the same, if the machine has already moved.

**Way out (shown).** Copy its `[[joined]]` table into every other file, and restart those nodes. The documents give that only for "All, and no founder is left".

**The tester suggested.** At least document that for one node, and have `status` say "refused at ADDRESS" with this remedy, in place of `--gone`. Better: let an operator give a waiting node an address.

**Why it is left.** The other four hangs were mended from what the *hearer* has on its own disk. Here only the caller's file has changed, and that is exactly a copy of one machine,
started while the real one is down. To admit it is the model's counterexample to `NoOtherCallerMayBeElsewhere`. So the operator must tell the others, and docs/machines.md now says how.

**Left to try.** Let a waiting node take the PUT as an expected address, from a token that it can vouch for, and have `status` name the refusal in place of `--gone`.

**Test.** Expected to fail, in `lab/cases`: `replicas/one_new_address_after_an_outage_stops_all`, on three nodes.
