# Filling a replica spent most of a slow link on resends

**Fixed.** A piece goes again after a silence that grows with those already seen, and at once only on a sign that it was lost.

**Found by** a tester of the replicas. With 20 groups at 100 Mbit/s, 210 MiB took 836 MiB on the wire. The rest was [known from the simulator](../join-seeds.md).

**Cause.** After 500 ms without progress, every piece in flight was taken for lost. The duplicates delayed the next pieces, which were then taken for lost too.
A replica with a gap asked for its whole window again, and gave up after 2 s however often it had. The reads of a transfer that was given up were still made.

**Fix.** Both kinds of transfer use `consensus/src/resending.rs`. Silence brings one piece again, and doubles the wait. The wait is also at least twice the longest pause
between two pieces. A later piece that arrives first shows a real loss, and makes resends quick again, as in TCP's F-RTO.
A replica with a gap doubles its patience with each transfer, up to 64 s, and tells its peer when it gives one up. A read whose export has ended is not made.

**What failed.** Doubling the patience alone took the time of 283 pieces to bring 201, at 1.5 s each: every transfer that was given up left a window of them on the link.
So a replica with a gap now asks for one piece first.

**A fault test failed.** The new timing took one seed of the storms another way. A late resend was the first guess, and wrong: it had found [an older bug](demotion-beside-a-fresh-death.md).

**Cost.** If all that is in flight is lost again and again, while the peer answers heartbeats, a resend can take a quarter of the transfer's patience (7.5 s at first), and not 0.5 s.
A replica with a gap takes one more round trip. No message changes.

**Tests.** `a_slow_link_is_not_spent_on_resends`, `nor_is_it_by_a_replica_with_a_gap` and `the_reads_of_a_transfer_that_was_given_up_are_not_made`.
The measurement on real links was not repeated.
