# A rolling restart takes an index away

**Open.** `/readyz` and `hopwire status` know nothing of the indexer. So an operator who follows the manual restarts the next node while the last is still building its part, and soon no replica has one.
A build lists every id that the kind has ever had, even if the index leaves nearly all of them out.

With an index of 500 rows among 800,000 objects, every page got 503 `index_building` for 20 s, in two runs of two. With 600,000 objects that lasted 10 s. No fix has been tried.

[`indexes/rolling_restart_takes_an_index_away`](../../lab/cases/indexes/rolling_restart_takes_an_index_away.py) is expected to fail.
