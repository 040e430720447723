# A voided move let replaced directory machines back in

**Status.** Fixed.

**Found by.** A tester of the fix for [a new directory that gave its seats to dead machines](salvage-seats-dead-machines.md), which had caused it.

**How it showed.** Two directory machines were suspended with their clocks, and replaced. Later all three seats were lost, and the loss was accepted on new machines.
When the first two resumed, every node of a controller answered a read with the balance of before an acknowledged payment. If they merely ran again, no node became ready.

**Cause.** When a move was voided, a node went back to its configuration, which named the founding machine, and held no caller to be replaced any more.

**Fix.** The catalog keeps, with the voided move, the machine that had the seat. Every other is treated as replaced, until the seat moves again or [a later loss gives it to another](backup-keeps-seats-for-dead-machines.md).
At first that did not [outlast a second loss](second-loss-drops-voided-moves.md), or [cover detours](replaced-witness-is-heard-by-side-ways.md).

**Test.** `a_move_that_an_accepted_loss_has_voided_lets_no_replaced_machine_back_in`, in `node`.

**Cost.** Eight more bytes in the catalog for such a seat.
