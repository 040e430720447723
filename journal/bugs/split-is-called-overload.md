# A split was called overload

**Found by** reading, while tracing the breaches of F6b in [the check from outside](../checked-from-outside.md).

**How it showed.** A send that a split had blocked for 1.5 s got `overloaded` with no `limit`, and was told that the cluster had more work than it could finish. The cluster might be idle.
In two runs of the witness with `--reshape`, 50 of the 218 such answers named a controller that was being split just then.

**Cause.** The gateway had no word for a split. It first said `unreachable`, and then `overloaded`. The node's queue took that for load too, and counted a refusal against the caller.

**Fix.** `Failure::Splitting`, which the API gives as `overloaded` with the `limit` `split`. A `limit` already means that load is not the cause. Since a block ends by itself, a send now waits
for three quarters of its timeout, and not 1.5 s. A new error code was not tried, since released clients would not know to resend after it.

**Tests.** `splits::votes::a_healthy_controller_that_is_splitting_is_called_neither_unreachable_nor_overloaded`, and `a_patient_send_waits_out_the_longest_block_of_a_split` beside it.
The witness takes `split` only for a controller whose split was ordered then. Its second reader noted that an order whose command failed excuses it from then on.

**Cost.** One more value of `limit`. A blocked send holds its place for longer.

## Sends to busy objects

A tester of this fix found that 13% of sends to busy objects get `contended` during a block of 2 s, as they did before it. Without the split none of 1,645 did. Nothing is applied.

Their guess was that the wait for the split uses up the patience for rivals. Renewing it at each `Splitting` was tried in the simulator: 21 of 200 sends failed either way, and only later.
So it was not kept. The likelier cause is that a lane which gets no grant from the barred controller says `Blocked`, and never hears of the split.

That was the cause, and it needed no change of protocol. The gateway's map shows the order to split. So the gateway now takes `Blocked` for `Splitting` if the object's owner has such an order, and the object is among the keys that will leave.
The first try ignored the key, and so also called true contention in the other half a split. That still happens while an order that names no key lasts, since only the controller knows where it will cut.

`splits::votes::a_send_to_a_busy_object_waits_out_the_longest_block_of_a_split` failed before the fix. `a_blocked_send_is_told_of_the_split_only_if_its_object_is_in_the_barred_half` pins the two halves.

## A wrong guess

This was taken for the cause of F6b's breaches. It is not. The six that were traced ended at their deadline of 2 s, and not after 1.5 s, and three that were looked up were in no split of the controller
that they named. The machine's load was near 300. The likely cause is `Blame`, which says `overloaded` when a node says that it lags, as a starved one truly does.
After this fix F6b broke in three of five runs of the witness at a load of about 200. One of those seeds was run again at a load of about 40, and held.
