# A replaced witness was still heard by three side ways

**Status.** Fixed.

**In the joined node.** Fixed in another way: see [its dates](../dating-requests.md).

**Found by.** Readers of the fixes for [a replaced witness](replaced-witness-is-let-back-in.md) and [a voided move](voided-move-lets-machines-back-in.md).

**How it showed.** In the tests below, a node took the word of a machine whose seat its own catalog gave to another. No stale read was staged by these ways.

**Cause.**
- A message that came by a detour was checked against the seat's move, but not against the holder of a seat whose move was voided.
- A node's replies from a seat were [made void](replaced-witness-dates-a-read.md) when its address changed, but not when only that holder did.
- A machine that was being dialled when the node heard of its replacement passed for a claimant, since only a caller names its catalog.

**Fix.** The first two now ask the catalog one question, `Catalog::machine_in`. The third is closed by [the rule for claimants](replaced-witness-is-let-back-in.md).

**Test.** `nor_is_one_from_a_machine_whose_seat_an_accepted_loss_has_given_to_another` in the simulator's `broken_links`, `nor_does_that_of_one_whose_seat_an_accepted_loss_has_given_to_another` in `directory`,
and `a_machine_that_is_replaced_while_it_is_being_dialled_is_no_witness` in `node`.

**Cost.** A hash of an address for each message that comes by a detour from a seat that has moved.
