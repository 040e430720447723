# A transaction that only reads a hot pointer starves

**Status.** Open.

**How it showed.** With no fault, a payment to whichever account a hot pointer names is told `contended` for ever, unless it also
moves the pointer.

**Cause.** crates/lane/src/lane/speculating.rs joins an object's queue only if the run changes it, or it has a queue already. So
writers pass while the grant is on its way, and crates/lane/src/lane/running.rs starts again. A refusal changes nothing, so "take
a ticket, then refuse" starves too. So does creating the object that the pointer names, or sending it a letter. All three were
seen. A queue that others keep up hides the bug, and on a busy machine some get through when the pointer's writers pause.

**Fix.** Not tried yet. This is the plan. Remember the objects whose claims `take_speculation_if_true` found false, and queue on
those at the next speculation, with the version as it was read. Do not queue on all that is read: one rulebook would put the whole
lane in line. Keep the limit at speculating.rs.

**Test.**
[`core/a_transaction_that_only_reads_a_hot_pointer_starves`](../cases/core/a_transaction_that_only_reads_a_hot_pointer_starves.py),
expected to fail.

**Cost.** Not known yet.
