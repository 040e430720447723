# One slow rival got a query turned away

**Status.** Fixed.

**Found by.** The simulator, at seed 41000273.

**How it showed.** In a healed cluster, a transaction that changed nothing was told `contended` after 715 ms. By then nothing held its objects.

**Cause.** It lost its vote to the hold of the transaction before it, and so placed a bookmark. Its run at that cut had to wait for a delivery,
which took 300 ms to commit. The seed's `withdraw_after` was 180 ms, so the bookmark lapsed. Its owner was already aborting it when the
gateway's withdrawal came, so the gateway heard nothing until it asked again, 200 ms later. By then `give_up_after`, 656 ms, was over.
So the gateway gave up after its first bookmark, which had lost to nobody and had only run out of time.

**Fix.** The first bookmark of a request that lapses is followed by another try, however long it has taken, unless that try might still be
undecided at the client's deadline (`excuse_lapse`, in `controller/src/gateway/transaction.rs`). The bookmark is known to be aborted by then,
so the try is like any other.

**Test.** `a_query_whose_only_bookmark_has_lapsed_is_tried_again`, in `crates/sim/tests/sim/second_runs.rs`.

**Cost.** If a query's first bookmark lapses after `give_up_after`, and its object stays held, it hears `contended` one try later.
