# A dropped index was called an expired cut

**Found by** CI, in `indexes::over_the_budget_the_largest_index_says_so_and_all_else_goes_on`, which it failed once.

**How it showed.** A member paged through an index just after the nodes had started, while its share outgrew the budget. A later page got
`cut_expired` for a cut that was a fraction of a second old. That tells a caller to go on at a fresh cut, which cannot help.

**Cause,** from the code. The run itself was not recorded. Replicas finish building an index at different times, and none has a cut from before its own end.
So at first only one has the cut of a page. When that one drops the share it says `TooLarge`, and the others said `Expired`, which stood for both
"over a minute old" and "built since". Of several refusals the client is told the first in a fixed order, and that was `Expired`.

The first guess was that a dropped share raises its floor before it says why. It does not: a drop changes no floor.

| Option | Against | |
|---|---|---|
| Put `TooLarge` first | A cut that is really too old would get `index_too_large` if one node had dropped the whole index, though the others would serve a fresh one | Not built |
| Have a table look at its dropped shares before its floor | The other replicas may not have dropped theirs yet | Not built |
| **Tell the two meanings apart:** `Expired`, then `TooLarge`, then `BuiltLater` | | Built |

Within a cut's minute, `cut_expired` now needs every replica that answers to have been built since. Streams have no such refusal: a place that memory
lacks is replayed from history. A split copies its table's phases, so it moves no floor.

**Cost.** One more refusal between nodes. A page without `at` can get one `index_too_large` if it is waiting at the moment when one replica finishes building and another has dropped the share.

**Test.** `a_cut_whose_only_replica_has_dropped_the_share_is_not_called_expired_before_its_time`, in `crates/indexer`, gave `Expired` without the fix.
Two older assertions there name `BuiltLater` where they named `Expired`. The test on real processes is unchanged.
