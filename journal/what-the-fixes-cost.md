# What the fixes cost

**Decision.** Keep every fix of lost data, wrong answers and lasting doubts, though a transaction now takes four round trips where it took one.
One is [the directory's date](bugs/stale-reads-by-clocks.md), one [the seal](bugs/lost-controller-locks-objects.md), and one the wait for the third disk. Nothing has been tuned since.

`hopwire bench --scale 0.2 --seconds 20 --link-delay 30ms --workload W --rate R`, on a 32-core EPYC that ran nothing else.
Each figure is the worst of three runs, and the two commits took turns. Every run's own check found nothing wrong.

| | `9ad5f53` | `e99759f` |
|---|---|---|
| `skewed` at 8,000 a second: cold wait, p50 / p99, in ms | 73 / 106 | 218 / 235 |
| Its CPU in µs, and messages, for each transaction | 2,319; 20 | 2,411; 40 |
| `rewrite` at 8,000: hot wait, p50 / p99, in ms | 191 / 274 | 373 / 475 |
| `skewed` at 28,000: cold wait, p50 / p99, in ms | 117 / 196 | 338 / 590 |
| Its CPU in µs, and messages, for each transaction | 748; 20 | 771; 30 |
| Its share that settled within 2 s | 100% | 100% |
| A whole run of all three, with loading and checking, in s | 108 | 140 |

Nothing has run on separate machines again, and **40,000 a second is not shown for this code.**
These runs are an operator's. A member's add to another firm's bounded tally takes [one more round trip](bugs/escrow-room.md), which they do not show.
Nearly all of the cost was there at `b6814b1`, before the fixes of quotas, stalls and full disks: 216 / 239 ms and 2,350 µs in the first rows.

Since then, a vote and a seal each [wait for the third disk](bugs/old-disk-beside-an-empty-one.md), which makes four round trips: 247 ms in the simulator, against 187.
That was measured in the same way, but the host was busy: in some runs the cores waited for up to 290 s in all. So both columns are worse than above.

| The worst of three runs, and the best in brackets | `9ad5f53` | `6275aea` |
|---|---|---|
| `skewed` at 8,000: cold wait, p50 / p99, in ms | 102 / 170 (71 / 100) | 336 / 397 (277 / 307) |
| Its CPU in µs, and messages, for each transaction | 2,180; 20 | 2,222; 41 |
| `rewrite` at 8,000: hot wait, p50 / p99, in ms | 209 / 313 (188 / 268) | 490 / 684 (471 / 602) |
| `skewed` at 28,000: cold wait, p50 / p99, in ms | 223 / 7,930 (116 / 245) | 766 / never (401 / 541) |
| Its cold share that settled within 2 s | 94.8% (100%) | **78.9%** (100%) |
| Its CPU in µs, and messages, for each transaction | 743; 20 | 885; 33 |

Each commit fell behind at 28,000 in one run of three, and no run's check found anything wrong.

The sustained rate was searched for with `--rate 24000 --find-rate --seconds 30`, on the same kind of machine. It has fallen by about a third.

| The worst of three searches, and the others in brackets | `9ad5f53` | `4226b8c` |
|---|---|---|
| The sustained rate of `skewed`, a second | 31,461 (33,941; 34,308) | **20,843** (22,730; 28,849) |
| At that rate: cold wait, p50 / p99, in ms | 129 / 185 | 356 / 442 |
| At that rate: CPU in µs, and messages, for each transaction | 678; 20 | 992; 32 |

The later fixes change only what follows a fault, a command, or a refusal by a member's bounded add.

## Since the join

`bench --scale 0.2 --link-delay 30ms --members --tls --rate 8000`, on 32 EPYC cores that ran nothing else. The commits took turns, and every run kept up with nothing wrong.
`4dbcec8f` is the joined tree. `adfc1bc0` has [the new admission](whom-a-node-hears.md) and [orders that end](orders-that-end.md).

| Each of three runs | `4dbcec8f` | `adfc1bc0` |
|---|---|---|
| Settled in a second | 7,976; 7,984; 7,988 | 7,976; 7,974; 8,008 |
| The servers' µs for each transaction | 1,077; 1,051; 1,071 | 1,080; 1,140; 1,102 |
| p99, in ms | 207; 281; 281 | 436; 212; 283 |
| p99.9, in ms | 243; 557; 322 | 582; 537; 541 |

The median wait was 199 ms in both, and a transaction's bytes went from 9,340 to 9,601.

The sustained rate was searched for with `DEV_FLAGS='--memory 3GiB' lab/measure/steps target/release/hopwire 57000 --threads 8`, in the same way. Every run was checked, and nothing was wrong.
`e242c809` has all the later fixes but two, of streams and certificates.

| Each of three searches | `4dbcec8f` | `e242c809` |
|---|---|---|
| The sustained rate, a second | 54,286; 59,850; 57,000 | 51,701; 57,000; 57,000 |
| At that rate: CPU in µs for each transaction | 390; 361; 367 | 410; 372; 390 |
| At that rate: cold wait, p50 / p99, in ms | 279 / 573; 272 / 696; 264 / 477 | 259 / 705; 260 / 606; 291 / 872 |
| At 8,000 for 6 s: cold wait, p50 / p99, in ms | 199 / 205; 200 / 206; 199 / 205 | 200 / 206; 199 / 205; 199 / 205 |
| At 8,000: CPU in µs for each transaction | 1,081; 1,064; 1,054 | 1,133; 1,035; 1,093 |

The medians are equal, and the steps of 5% could hide a cost that small. CPU at the limit was 3 to 6% higher in each round. An earlier search from 54,000 gave 51,429, 54,000 and at least 62,512 (cut short by a timeout)
for `4dbcec8f`, against 56,700, 54,000 and 51,429 for `f79c80c2`. All these medians are below the 62,500 of `0da2b0b0`, which was measured on another day. Whether the machine or the code is the cause is not known.

## Availability

- Without the directory's majority, service [stops at once](bugs/short-loss-of-the-directory.md), and not after 5 s.
- Two disks of one group that come back empty or old [stop it](bugs/complete-leader-cannot-fill-two-followers.md), even if the third has everything.
- A replica that restarts waits for the directory too, unless both its peers are sound and have a leader.
- A controller that is short of a replica [waits for the directory's log](bugs/old-disk-beside-an-empty-one.md) at every vote and seal.
- A directory that is short of a replica [waits for the controllers' disks](bugs/one-node-remembered-the-answer.md) at every command and decision.
- A directory that has restarted [waits for the controllers' nodes](bugs/directory-goes-on-before-it-is-told.md).
- A lane whose batch is being sealed waits for the directory, if a controller is lost just then.
- After an accepted loss, what was in doubt [stays held until its other participants are back](bugs/doubt-decided-twice.md). If one of them has lost its vote, it [waits for the directory too](bugs/lost-vote-counts-as-no.md). So it does [if one is restored and any doubts](bugs/restored-doubt-counts-as-unanimous.md).
- After a long pause of every machine, timers are late until the operator runs `hopwire leap`.
- A line delivers one letter in about four round trips, so 1.2 a second on links of 100 ms. A busier line falls behind.
- Where only a group's third replica can bear the link between the other two, that detour is found [at least 300 ms later](bugs/third-replica-bears-its-groups-link.md).
- On links of 100 ms, heavy programs that call `now()` and add to another firm's tally [go through the lane](bugs/dated-add-starves.md), and up to a third fewer settle.
- While the directory cannot log, new requests wait [after 1 s](bugs/work-ahead-of-the-directorys-log.md), and not after 5 s.
- A firm that has stored more on a controller than is still free there [is refused](bugs/member-fills-the-disks.md), and its letters [wait for its quota](bugs/letters-outlive-quotas.md).
- `/v1/now` [needs one controller](bugs/time-goes-back-with-an-accepted-loss.md) that has worked in the last 5 to 15 s.
- Every node must be able to dial every other.

## Formats

`FORMAT` went from 7 to 12, and `PROTOCOL` from 8 to 15. The log, its new note, the history's frames, manifests, checkpoints and the
directory's log all changed, and nothing converts an older disk. Exports keep their format. The API gains the code `too_old`, the routes
`/v1/catalog` and `/v1/modules`, and [headers that date a request](../docs/api.md#late-requests). AssemblyScript programs that are built again [trap on overflow](bugs/i32-wraps.md). Each bug's entry has its own costs.
