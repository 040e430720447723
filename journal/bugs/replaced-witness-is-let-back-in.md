# A replaced directory machine was let back in, and dated a read

**Status.** Fixed.

**In the joined node.** Fixed in another way: see [its dates](../dating-requests.md).

**Found by.** A tester of the fix for [an old catalog that turned the directory away](old-catalog-turns-the-directory-away.md).

**How it showed.** A directory machine was suspended with its clock, and replaced. A second was suspended too, a payment was acknowledged, and the other
two lost power. When the suspended machines resumed, nodes that had logged the replacement answered a GET with the balance of before the payment.

**Cause.** A few seconds into an outage of the directory, no node knows that its catalog is current. It then lets in a caller at an unknown address, which may be a
successor that it has not heard of. It also took that caller's word for the time. Only the address in its own `cluster.toml` was held to be a replaced one,
so the second machine of a seat got in, and so did the first where that file had been updated.

**Fix.** Being let in no longer makes a machine a witness. If a node's catalog gives the seat to another address, the caller's answers to polls and to questions
about the time are reduced to the version of its catalog (`without_testimony`). The node fetches that if it is newer. A true successor is seated by it, and is heard
from then on. A replaced machine never is. A process that no catalog has ever seated is a claimant, and after a loss of two machines its move
cannot be logged without its word. So a caller now names the last catalog that seated its process, even if it has heard of its replacement since. [Replies from before a move](replaced-witness-dates-a-read.md) were void already.

At first every claimant was heard, even one that had been suspended before its catalog seated it, and then replaced. Now it is heard only while its catalog is as new as the hearer's,
so it has every move that the hearer knows of. And no replica testifies once it has applied a move to another machine that comes after its own move or claim.
That hole was shown only between two transports: an attempt to stage a stale read through it, on processes, got none.

**Test.** `only_the_machine_that_the_catalog_seats_is_heard_as_a_witness`, `nor_is_one_that_was_replaced_before_it_had_heard_that_it_was_seated` and
`a_claimant_is_heard_only_while_its_catalog_is_as_new_as_the_hearers` in `crates/node`. `a_machine_that_may_have_been_replaced_is_asked_for_its_catalog_but_is_no_witness` and
`a_claimant_that_has_applied_a_later_move_to_another_machine_is_no_witness` in `crates/directory`.

**Cost.** A node that has missed a seat's second move hears that witness one fetch and one poll later. There is one more kind of reply in the protocol.
