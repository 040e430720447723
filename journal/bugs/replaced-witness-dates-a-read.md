# A witness that had been replaced dated a read

**Status.** Fixed.

**In the joined node.** Fixed in another way: see [its dates](../dating-requests.md).

**Found by.** A reviewer of the fix for [stale reads](stale-reads-by-clocks.md).

**How it showed.** A witness was paused with its clock, and replaced. A second witness and a reader were paused too, and a payment was
acknowledged. All three woke, and the reader answered a GET with the balance of before.

**Cause.** The reader asked the old machine and the second witness. It learned of the move from the latter, but still counted the old
machine's reply toward its majority. `hopwire replace` cannot tell a paused machine from a dead one.

**Fix.** When a witness's address changes in a node's catalog, the node voids that seat's replies to all questions so far, and asks again.

**Test.** `the_reply_of_a_replaced_witness_dates_nothing`, in `directory/src/subscriber.rs`.

**Cost.** Requests that are being dated at that moment may take another round trip.
