# A large controller could not be repaired, or read at an old cut

**Status.** Fixed.

**Found by.** A tester, which was a language model, on the release `80eaa815`.

**How it showed.** A closed index has a row for every living object, and its table of contents has an entry for every page. So that table grows with the controller.

- With 460,000 objects of 8 KB, one replica lost 4 KiB of the table. It never became ready, and its peers logged that a frame of 72 MB was too large.
- With 300,000, a read at an old cut took 80 ms, and a query of 400 objects always got `overloaded`.

**Cause.** A peer sent a table as one message, and a frame has at most 64 MiB. And an old index's table went through the block cache, which keeps nothing larger than one of its shards. So every read decoded and hashed it again.

**Fix.**

- Since protocol 28, a table of over 2 MiB is asked for in parts, each after the last has come (`node/src/repair.rs`). The peer reads only that part. A transfer that stalls goes on from where it was.
- A table that the cache may refuse is kept apart from it (`storage/src/node/large_tables.rs`). The two that were used last stay whatever their size, and more if they fit in an eighth of the budget. Readers of one table wait for one load.
  The reads then took 2 to 11 ms, and the query 0.07 s.

**A wrong guess.** With the parts alone, the node was still not mended after 60 s. Reading the code showed three more costs that grow with the table, and they were removed together. The node was then ready in 6 s.

- Each step of the maintainer searched the same damaged table for a flipped bit again. It now does so only if the bytes have changed, or a copy has come.
- That search came before a peer's sound copy was even looked at.
- Each of 460,000 blocks was checked with a read of its own from the device. A step now reads its blocks at once, and one by one only if the disk refuses that.

A cache of one shard was passed over, since it only moves the limit to the cache's size. So was fetching a peer's whole checkpoint for one bad block.

**Test.** `a_table_of_contents_that_is_larger_than_a_message_is_repaired_in_parts`, in `lab/sim/tests/sim/damage.rs`, and
`a_table_of_contents_that_is_larger_than_the_cache_is_read_once_and_dropped_when_idle`, in `crates/storage/tests/store/memory.rs`. A batch of fresh seeds has parts of 200 bytes. No test pins the three slow steps.

**Cost.** Two new messages. Tables that are kept count as `filters`, so heads give way to them, until they have been idle for 30 s. A repair holds each peer's copy in memory, outside the budget.

**What is left.** Old reads that alternate among more large tables than are kept still load one each time. A checkpoint's sender still checks a whole table for each chunk of it.
