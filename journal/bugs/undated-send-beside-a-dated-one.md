# A send with no date paid twice, if a dated send of its key had committed

**Status.** Fixed, at a lasting cost in disk.

**Found by.** A tester of the transaction core, on real processes.

**How it showed.** A payment committed through `hopwire send`, which dates it. Once its receipt had expired, the same payment came by plain HTTP, and paid again.
It made no difference whether a send of it with no date had been told `committed` meanwhile.

**Cause.** Only the send that commits decided whether its receipt lasts. Nothing bounds the age of a send with no date.

**Fix.** Each sealed segment adds a run of `used` keys: 8 bytes of the hash of each key whose receipt can expire. Such runs are merged, repaired, linked at a split, sent at a move and
made again by a restore as any others, and never dropped. They have no filter, and nothing of them stays in memory. A send with no date that finds no receipt looks there at its first stop,
on the store's threads, and is `too_old` if it finds its key.

That replica may be a whole retention behind. So the send takes along the time before which the replica had every receipt, and the vote says No if any later one has expired.
Without that, the second test below still pays twice. Such a send now needs no age of its own, so a node that has just returned no longer calls it `too_old`.

[The life of a key](../the-life-of-a-key.md) has the options that were passed over.

**Test.** In the simulator, `late_sends::a_send_with_no_date_does_not_run_after_the_receipt_of_a_dated_one_has_expired` and `nor_if_it_starts_at_a_replica_that_has_never_heard_of_the_dated_one`.
The store's tests and the simulator's disk hold every such look against their references, through restarts, damage, splits and moves.

**Cost.** Reckoned, and not measured: 10 bytes for each dated transaction on each replica, for good, even with an archive. That is 11.5 GB a day for each of nine nodes at Tallyhall's peak.
Once any receipt has expired, a send with no date reads a page of 32 KB in each run, of which a controller at that peak gains about 130 a year. Dated sends read nothing more.
`FORMAT` 17 has one more kind of file, and the protocol one more failure.
