# A crowded lane reserves less, and opens side lanes

**Decision.** A lane with over 1,024 transactions reserves only what is contended, and runs on the gateways' copies of the rest. When it is nearly full, it deals unrelated busy objects out to side lanes.
Neither changes what a vote checks, so no model changed. The design in which a near-limit account's leader votes last was not built.

| Option for one account near its limit | Settled a second | |
|---|---|---|
| The lane as it was | 11,400 to 15,000 | Two thirds of its thread went on reserving the other objects of each deal |
| **The lane reserves only what is contended** | **24,900 to 27,800** | Built. The aim of 37,500 is missed |
| The account's leader votes last, and decides | About 32,000 or more | Not built, since it [breaks a promise](#why-no-leader-votes-last). The figure is of the same deals with an account that is never short, each with a vote of its own |
| Gateways hold a reservation for each transaction, and the lane keeps none | | Not built. It survives rivals that rewrite the other objects, but costs a round trip and a second kind of reservation at each leader |
| Credits are dated ahead to the end of an epoch, and a refusal runs at a cut just before that | | Not built. It needs no lane, but each refusal costs a lost vote and a snapshot transaction, and something must choose the mode |
| Several lanes, each with an allowance | | Not built. A refusal needs the exact balance, and nearly a fifth of the money that is asked for must be refused |

## Why no leader votes last

If one entry in the account's log decides a deal, the other participants cannot end a doubt without that controller. While it is lost, every deal that was in flight would keep its objects on healthy controllers:
several thousand accounts. [Seals](votes-and-seals.md) exist to prevent just that, and [the promises](../docs/promises.md) rule it out. To keep the promise, the directory would have to record every such decision before it counted,
and a debit that used an earlier credit would have to fall with it. That is a lane's chain of batches again, with the directory in the path of each deal.

Escrow alone cannot do it either. A credit counts only once it has committed, about 150 ms after its identifier's time. So in the order of identifiers the account always has 150 ms of income to spare, and no refusal would be true.

## Measured

These are `trial` builds on a quiet machine of 32 cores (AMD EPYC): `7fbf94db`, and that with `04bdc168`'s changes. Three figures are three alternating runs, and one figure is one run. Every run was checked, and nothing was wrong.

```sh
lab/measure/hot target/trial/hopwire giant:32000 book:25000 books:45000 skewed:50000
```

| Load | Offered a second | Settled before | Settled now |
|---|---|---|---|
| `giant` | 32,000 | 11,362; 14,954; 14,331 | 26,286; 27,814; 24,908 |
| `giant` | 22,000 | | All in time, with a p99 of 655 ms |
| `giant` | 40,000 | | 24,190 |
| `giant`, impolite, with a late generator | 64,000 | | **780** |
| `giant` as a quarter of the traffic | 50,000 | | All in time. The others' median was 299 ms and their p99 455, against 272 to 289 and 362 to 424 in `skewed` |
| One rewritten book | 25,000 | 13,382; 13,024; 12,700 | 17,270; 16,542; 15,746 |
| The same | 18,000; 50,000 | | 16,642; 15,726 |
| The same, impolite | 50,000 | | 12,306 |
| Four books, before [the mend](#what-failed) | 45,000 | 6,330; 12,069; 7,228 | 13,472; 14,220; 12,745 |
| `skewed`, with its CPU for each transaction | 50,000 | All in time: 407, 419, 407 µs | All in time: 411, 434, 418 µs |

These shapes were added afterwards, and each was run once, with no tuning.

| Shape | Offered a second | In time |
|---|---|---|
| `giants`: four such accounts at once | 50,000 | 99.98% |
| `prices`: eight unrelated prices | 50,000 | All, with a p99 of 346 ms |
| `giant-makers`: each deal also rewrites one of 10,000 other accounts | 22,000 | 69% |
| `rich-giant`: no deal needs a lane | 32,000 | All, with a p99 of 426 ms |

- One giant and one book have no side lanes, so their gains are those of reserving less, with three smaller changes that were not timed by themselves: longer turns for a lane with a backlog, fetching a transaction's data ahead,
  and a gateway that no longer looks at each waiting transaction at every tick, which had taken about 5% of all CPU in an overload.
- Offered three times its limit, one book settles 95% of it if clients obey `Retry-After`, and 74% if they do not.
- **The impolite flood on `giant` collapsed.** The lane shed nothing in that run, so little reached it. [The likely cause](bugs/impolite-flood-fills-the-http-threads.md) was found later. The earlier build was not given that load.
  Three nodes on ten busy cores, offered 45,000 impolitely, still settled 10,700.
- `skewed` never crowds a lane. Its CPU was 1 to 4% higher in each pair, and the host withheld more time from the new build's runs, which were twice as long.

### Four books, after the mend

The quiet machine was not available again, so these are `e370d6e8` with three nodes on 14 cores of a machine whose load was over 160. Each was offered 20,000 a second for 6 s. **The aim of three times one book's rate is not shown.**

| Books | Settled a second | In time |
|---|---|---|
| One | 12,216 | 60% |
| Four, in two runs | 17,798, with a late generator; all that was offered | 83%; 99.87% |

On that machine, `prices` at 14,000 a second with the main lane's node killed had 81% in time over 14 s, and nothing wrong. Its last doubt was seen 3.3 s after the kill.

### Pauses on 100 ms links

[One pair of real runs](batches-in-flight-tried-from-outside.md#what-was-found) had suggested that batches in flight make the slowest sends slower, but its pauses struck different nodes. The simulator can give both sides the same pauses, and shows no such loss.
Forty clients rewrote one to three of eight objects for 40 s, while one node after another was paused for up to 2.5 s. A cluster at protocol 26 has neither followers nor guesses. The commit "Compare the lane's waits under pauses" has the scene.

| Four seeds | Protocol 26 | Protocol 27 |
|---|---|---|
| Median, s | 2.3, 2.7, 1.8, 2.9 | 1.4, 1.6, 1.1, 1.7 |
| 90th percentile, s | 7.9, 6.9, 6.1, 6.8 | 5.3, 5.2, 4.4, 5.5 |
| Sends that had to be made again | 121, 161, 105, 147 | 77, 99, 75, 105 |

## What it costs

- A transaction outside the lane that rewrites an unreserved object at the wrong moment fells the batches in the vote. The kind is then reserved for 10 s, and for twice as long each time that it soon happens again, up to 640 s.
  So a member can bring a lane back to its earlier rate for one kind, but can fell it only seldom.
- A lane that is not crowded works as before, so the waits at light load should be the same. They were not measured again.
- One transaction that links two busy objects brings both back to the main lane for at least half a second. A steady 1% of such transactions keeps them there.
- A transaction waits for a cold object that another lane has until that lane's vote has ended.

## What failed

- **Four books gained nothing at first.** A full lane kept a moved book until its queue had drained. The side lane's transactions were kept waiting, their gateways reported them as stuck, and everything went back to one lane for 5 s.
  The simulator's scenes had had no queue. The queue now goes with its object. One transaction that waited twice for a slow rival's account had the same effect, and now counts only when a second does.
- **One stray run made a lane speculate for good.** A newcomer speculated at once behind any queue, and then waited there for its grants, so the queue never emptied. Over half of a book's transactions speculated.
  A crowded lane now does that only while runs are finding new objects.
- We expected a book to gain as much as the giant. But its trade rewrites the sender's account and often an order, and those must still be reserved. `giant-makers` shows the same: with one more object to reserve, the lane no longer keeps up with 22,000.

## What is left

- **One lane is still bound by its thread.** On a busy machine, a book's lane spent 13% of it on the program, 19% on taking hand-overs, 22% on the rest of a run, 14% on dividing batches, 9% on ending them, and 17% on asks and grants.
  Most of that is waiting for memory that another core wrote. To divide and encode a batch in a task of its own would take about a fifth off.
- **Most of an overload's CPU goes on programs that are then refused,** since a gateway knows the busy object only if it is the one addressed.
- **A GET of an object that a lane keeps changing still waits for a vote.** Its cut must cover all that was acknowledged, and a batch that is dated below that cut may already have been. Only a change to how batches are dated could avoid the wait.
