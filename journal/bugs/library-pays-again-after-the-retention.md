# A library's call pays again once its key has expired

**Open. No fix has been tried yet.** A reader of the documents listed it, and a tester showed it. Both were language models.

The Python client paid one invoice twice under one key, 100 s apart, with a retention of 60 s. A library dates its sends, and a dated send that finds no receipt is a new request. The promises allow that, and `keep_keys` prevents it.

A hash of every used key is [kept for good](../the-life-of-a-key.md), but only sends with no date are held against it. Holding every send against it would make this a refusal.
The hashes are on disk with no filter in memory, so that is a read for each of the main job's trades once keys have begun to expire. It must be measured first, also at ten times as many keys. The audit and the checkers also allow a key to be used again after the retention.

The case is `replicas/library_pays_again_after_the_retention`.
