# Reading the last mends

The last changes of protocol in the joined tree were made quickly, to mend [stalls](stalls-that-seeds-found.md). A model that wrote none of them read them, as far as `8d61a139`.
It read the judges as far as `0e6e9dc7`. **It played no new scene against them.**

**Verdict.** No lost data, half transaction, stale date or panic was found. One limit on latency was looser than the released one, and is restored. One test of `chaos` has become easier.

## The changes

| Change | Suspicion | Why it came to nothing |
|---|---|---|
| `a032a9ee`: the directory's followers commit on each other's word | A word bears the term in which it is collected, and not that of its append | Messages are collected after each step. They wait for the sync, and are dropped if the term has risen |
| | A follower still counts its leader after admitting that leader's next incarnation | It does. But all that it has from the old one came before the admission, so its report sets the new one's bar |
| | A follower that has restarted counts before it has heard the voters | It takes neither a word nor an append until then |
| The same: a nearby replica tells of a landmark | A laggard's record replaces a newer one | A lower term or landmark is ignored |
| `7e631c65`: patience with a seal, and no deposed leader is named | A batch is answered too soon, or an unknown node is looked up | Only the blame after a commit has changed. A named leader must be a host on the gateway's own map |
| `d0877ddc`: only the owner's grant counts | A lane that has not heard of a split drops the child's grant, and keeps an old copy | Copies are hints, which the vote validates. The lane asks again once it has the new map |
| `ad177d2e`: a newcomer is not on old maps | Other look-ups of a region abort likewise | Those in `lease_news.rs` and `ahead.rs` take a sender's id or a run's, and both are on the map by then |
| The same, and `b607cfdf`: an order wakes a leader, and clears a doubt | A dead node is taken for sound | It may be. But no commit is counted by doubts |
| `500b5803`: a seat that speaks moves later | A stale date | It only delays the motion. When a new keeper may speak is unchanged |

`8d61a139` moves a `cfg` to its right line. `f2322a84` and `ed3c2543` change no product code.

## Judges and tests

| Change | Finding |
|---|---|
| `lane::two_that_each_need…` | **It was not as strict:** 600 ms if both are sent at one instant and both are handed over, where `383fbcbf` allows 520. That case was split off as an expected failure, but did not fail: the test's seed now meets 520 in all six cases. So the released assertion is back. Nothing has mended the 584 ms of other seeds, which is a known issue with no test. That the released tree would also take 584 ms on another seed is inferred, and no run of it is recorded |
| `f2322a84`: a short freeze does not end a long one's allowance for revocations | Accepted. It excuses only what one of the freezes would have excused alone. As in `383fbcbf`, a freeze excuses every node, and not just the frozen one |
| The same: `await_last_move` | Accepted. Both limits stand. After a change of the map, the 10 s for draining begin up to two of the balancer's rounds later |
| The same: a scrub before disks forget | Accepted. Rot beside two forgetful disks is not promised to be survived. But storms no longer meet that case by chance |
| `c0b20c14`: three disks forget, and groups are parted | Accepted. No judge is loosened. The new faults take half of the draws for broken links, and up to 40% of those for two forgetful disks |
| `93a46ea8`: a split's child is judged after disks forget | Accepted. The child too must serve, or say why not and then heal with a real disk |
| `0e6e9dc7`: stranded requests count at their fewest in a second | Accepted as a judge of leaks, which show at every look. The first census can only be lower. Growth in what is dropped within each second, which one look caught by chance, now passes |
| `f72677cd`: `chaos` orders one move before the other faults | **Easier.** Every promise is judged as before. But a run in which no order is taken amid the faults failed, and can now pass on the first order alone |
| `directory::Cluster::planned` keeps its plan's tuning | The same for all older tests, whose plans have the default |
| The other tests since `68610f9e`, and that of `ed3c2543` | Additions only. None excuses a known issue |

## What is left
- `chaos` could repeat an order amid the faults until it is taken, and drop the early one.
- Each freeze could excuse only its own node's revocations.
- The allowance for timekeeping, in the same function, is still cut short by a later freeze. That can fail a sound run, and hides nothing.
- **Not read:** the `quorum` model, `32a0b5b7`, the remaining look-ups of a region, and the parts of `a032a9ee` and `7e631c65` that concern neither the directory nor lanes, beyond a glance at their diffs.
