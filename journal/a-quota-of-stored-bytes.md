# A quota of stored bytes

**What a member stores is counted exactly, in each controller's state machine, and its quota is enforced loosely, before a program
runs.** So the count survives whatever the history does, and no vote, verdict or audit depends on it.

| Where the count lives | Survives restarts and moves | Overshoot | Why not |
|---|---|---|---|
| A tally for each member, added to by every transaction | Yes | None | One more participant and entry in each transaction, so the quota would itself store more. The audit would have to replay it |
| A bucket in each node, as for [fuel](quotas.md) | No | The quota times the nodes | It limits a rate, and fuel already does |
| A share of the quota for each controller | Yes | None | A firm lives mostly on one controller, and would get a sixtieth. Every split would change the shares |
| Totals in the directory's log | Yes | Seconds | Each change of the catalog sends its whole listing to every node |
| **Counts in the controllers, summed in memory** | **Yes** | **About three seconds of sending** | |

Only the last was built. The others were rejected on paper.

## The problem

Fuel bounds how fast a member stores: at 32 for each byte, the built-in quota allows 31 MB a second on each node. Nothing bounded how
much. History is never deleted, so one firm could fill the disks, or the archive, and [a full disk](quotas.md#disks) stops everybody.

## Counting

The machine knows the size of every object that a program appends to, so the run brings the sum home. It goes to the vote with the
receipt and the payer's name, and **the one controller that takes the receipt counts the whole transaction** when it commits. The
other participants do not know who the caller is, and need not. An attempt that aborts counts nothing, and nor does a resend.

The count is in the checkpoint, so a replica that restarts, moves or is filled from a peer has it. A split leaves all of it with the
parent. That is wrong for each half and right for the sum, which is all that is asked.

## Summing

A count only rises, so whoever hears two keeps the higher, and nothing needs an order, an acknowledgment or a disk. Once a second leaders
report to the directory's nodes, and every node asks one of those for the totals. A page has 4,096 members. With more than that, a
total is a second older for each further page.

A total is never too high. It is too low for some seconds after the whole cluster restarts, and stays so if a controller does
not come back. So the first stop also looks at its own controller's count, which is there as soon as it starts. A firm that lives on one controller is
stopped by that, with no delay.

## Refusing

The check comes after the look for a receipt, so a resend still gets its answer, and before the program, so there is nothing to undo.
The answer is `overloaded` with the limit `storage_quota`, and not a refusal. A refusal would be final for its key, would leave a record, and would have to replay.

Letters are counted but never held back, as with fuel: a member could otherwise put off a deadline by filling its quota. So a
program that lets members start an endless chain of letters lets them past the quota.
