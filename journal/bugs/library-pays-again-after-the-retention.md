# A library's call pays again once its key has expired

**Status.** Fixed from protocol 28, for as many keys as a node has the memory for. That is 58 million for each GiB of `--memory`.

**Found by.** A reader of the documents listed it, and a tester showed it. Both were language models.

**How it showed.** The Python client paid one invoice twice under one key, 100 s apart, with a retention of 60 s.

**Cause.** A library dates its sends, and a dated send that found no receipt was a new request. A hash of every used key was kept for good, but only sends with no date were held against it.

**Fix.** A dated send is held against those hashes too, through filters in memory, and is rejected as `key_expired`. [The life of a key](../the-life-of-a-key.md#holding-dated-sends-against-expired-keys) has the design, the options and the figures.

**Test.** The case `replicas/library_pays_again_after_the_retention`, `retention::a_key_is_kept_for_its_retention_and_then_is_turned_away_on_every_replica` and
`late_sends::nor_does_a_new_call_with_its_key_that_starts_there` in the simulator, `used_keys.rs` in the store's tests, and the model `expiry`.

**Cost.** A program that used a key again on purpose after the retention must now choose a new one.

## What is left

A node whose replicas have had more keys than that keeps the newest filters that fit, and logs a warning. A dated send with any other expired key pays again.
At Tallyhall's peak a node with 8 GiB has room for ten hours' keys, so only a part of its expired keys is covered. `keep_keys` has no such limit.
The test `a_node_that_is_short_of_memory_recalls_the_newest_and_reads_nothing_for_the_others` shows the limit.
