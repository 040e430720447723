# Raising the retention let a resend pay twice

**Status.** Fixed.

**In the joined node.** Fixed again: see [its dates](../dating-requests.md).

**Found by.** A tester of the operator's tools.

**How it showed.** With a retention of 60 s, `hopwire send` committed, lost its answer, and could not reach the cluster for 85 s. The operator
set the retention to a day, and restarted one node at a time. The command then sent again, and paid again. It was enough that the gateway had the longer setting.

**Cause.** The gateway judged [a doubt's age](late-send-pays-twice.md) by its own setting of that day. The receipt had expired under another. The grace
for a send on its way had the same fault: a new leader allowed a minute, where receipts had been kept for only 15 s more.

**Fix.** The doubt's date goes with the send to its controller, and on to the vote. A send that finds no receipt is too old if any receipt from after
that date may have expired, which the ledger knows. The ledger also keeps the setting under which receipts last expired, and the grace is the shorter of the two.

**Test.** In the simulator, `a_longer_retention_does_not_let_a_resend_in_doubt_pass_for_new` and
`nor_does_it_lengthen_the_grace_for_receipts_that_have_expired`. In the node, `the_date_of_a_doubt_goes_with_the_resend_to_its_controller`.

**Cost.** `PROTOCOL` 14 and `FORMAT` 11: one more byte in a journey and in a logged vote, or nine in a resend's, and a setting in the ledger.
