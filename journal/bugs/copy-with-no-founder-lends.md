# A copy with no founder lent its catalog to a real node

**Fixed.** Found by the model of [admission](../whom-a-node-hears.md), which then left such copies out, and later two more kinds of run.

**How it showed.** Machines that had joined were copied to other addresses. A real node that did not list them took their catalog, and with it their addresses.

**Cause.** A lender had to agree only on the addresses that the borrower lists.

**Fix.** The catalog says how each machine has moved (`Move`): *alone*, while every other stays and one is heard; *with a founder*, whose address every borrower checks; or *unvouched*.
A copy's first move is never the first kind. A node refuses a lender if any machine that it does not list has moved unvouched, or is not yet logged where it runs.
One machine that moves during an outage now counts as alone, so a node that missed that returns unaided.

The model now copies any set of machines, at any time but during a move of all. What it had left out:

| Run | Now |
|---|---|
| A copy with no founder | Refused, as above |
| A machine joins a copy before its sponsor has logged its own address | The sponsor welcomes nobody until it has |
| A copied disk has missed a founder's move | That founder does not vouch for the copy's move |

**Wrong guesses.** We first called a move alone if the mover listed all others where the catalog has them. In the model, a catalog from another copy overrides the mover's edits, and it then does.
Demanding that the mover's file be unedited failed too, with two copies that no file names. It must still hear a peer.

**Cost.** A node that missed both a machine's joining and its unvouched move must be given a catalog. The catalog, the log's command and a loan each have one more field.
The model's largest bounds now have 3.4 million states, and its test took 112 s on a busy machine.

**Tests.** `admission::a_copy_with_no_founder_lends_nothing_to_a_node_that_has_forgotten_its_machines`, and `a_copy_of_unlisted_machines_alone_lends_nothing`, which was expected to fail.
The model has a counterexample without each of the six new rules.
