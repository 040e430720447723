# Checked from outside, before the join

`lab/outside/check --table` wrote this table, of these runs:

- Seed 41, 220 s, 4 controllers, spread, links of 30ms: 38,475 transactions, 35 faults
- Seed 42, 220 s, 6 controllers, homed, links of 30ms: 30,446 transactions, 41 faults
- Seed 43, 220 s, 4 controllers, spread: 169,215 transactions, 40 faults
- Seed 44, 200 s, 4 controllers, homed: 157,021 transactions, 34 faults
- Seed 45, 150 s, 3 controllers, spread, links of 10ms: 75,472 transactions beside 340,552 of the benchmark's (`--rate 2000 --workload tangle`), 23 faults
- Seed 6, 90 s, 4 controllers, spread, links of 10ms: 31,921 transactions, 18 faults

That is 502,550 transactions and 191 faults, of 33 [kinds](../../lab/outside/witness/drive/faults.py), on one shared machine of 32 cores.
At least 311,000 sends went to a lane, and cluster time leapt by days five times. Seeds 41 and 42 ran a build with
debug assertions. Seed 6 only deleted files under running nodes. The benchmark settled all that it offered.

| Promise | Made in | How it was checked | Facts | Result |
|---|---|---|--:|---|
| Saved means saved | promise 1 | After all faults, each acknowledged request still has its receipt, and each commit its entries | 828,604 | held |
| All or nothing | promise 2 | Each transaction has exactly the entries that a model gives it. Every listing sums to the opening money | 508,206 | held |
| Serializable in identifier order | promise 3 | The model runs each commit alone at its identifier, and gets the same result and the same fields | 942,771 | held |
| An exact read beside adds is true | promise 3 | Read-only transactions over one to three tallies, which others keep adding to, get the model's values | 48,145 | held |
| Two hot objects change as one | promises 2 and 3 | Rewrites of two hot objects on different controllers, taken in either order, end as the model does | 23,816 | held |
| No update to a small object is lost | promise 3, contention.md | Objects of three states, on different controllers, are rewritten alone and together as the model does | 51,076 | held |
| A linked queue stays whole | promise 3, contention.md | A counter names each link. Takers follow links, destroy them and rewrite whom they name, as the model does | 32,607 | held |
| A tally keeps its bounds | promises 3 and 7 | Adds to three tallies of 0 to 16 fit, or are refused, exactly where the model says | 64,114 | held |
| Many objects are read as one | promises 3 and 5, guest-abi.md | 300 are read together, with and without the hint, now and at a cut, while others rewrite them | 4,219 | held |
| `now()` is the identifier's time | promise 3 | In commits, refusals, reads, names of new objects and timers, on hot objects too. It never runs backwards | 47,641 | held |
| In real-time order | promise 3 | Each identifier is above all that any client had been given before the request was sent | 502,550 | held |
| Histories are whole | promise 4 | Numbers, order, one creation, nothing after a destroy, while clients race to create and destroy the same ids | 2,793,934 | held |
| A cut is consistent, and stays so | promise 5 | Every state and page of history, from any node at any time, equals the final histories at its cut | 252,333 | held |
| A read sees all that was acknowledged | promise 5 | Reads without a cut, 404s, receipts and `/v1/now`, against what had been acknowledged when they began | 779,038 | held |
| A program reads the past truly | promise 5 | What a program read at an identifier, its own object included, equals the histories there | 12,665 | held |
| Exactly once | promise 6 | Resends, even to two nodes at once, get one answer. Each entry has one request. A reused key gets 409 | 1,519,289 | held |
| `from_receipt` is true | openapi.json | It is said only if another send could have settled the request, and always once one has been answered | 556,558 | held |
| A resend outlives its version | promise 6 | It gets the first answer once its message is changed, removed or closed, and with blanks after its key | 5,491 | held |
| Refusals are true | promise 7 | The model, run at the identifier of each refusal or trap, refuses for the same reason. Nothing is written | 62,329 | held |
| Letters arrive once, and never early | promise 8 | Each saved letter is cancelled or delivered once, as the model delivers it. The target checks a timer's time | 121,128 | held |
| Letters arrive in order | promise 8 | Immediate letters between two objects are delivered in the order in which they were saved | 13,505 | held |
| A firm gets its share of letters | limits | One firm sets timers until it is told `contended`, which must be at 200,000. Another can then still set some | 4 | held |
| One version at a time | promise 9 | With a deployment every 3 s, a program gives its record's version before and after its hops. No older version delivers a letter | 35,154 | held |
| Arguments keep their names | promise 9 | Versions swap two parameters. Each request means what the version that ran it should make of it | 13,253 | held |
| An old version stops within 8 s | promise 9 | No request is run by a version that was replaced 8 s before it was sent | 11,840 | held |
| Firms are kept apart | promise 10, threat model | Rivals get what an unused id gets. Wrong roles and forged tokens are turned away. `caller()` is true | 724,873 | held |
| A revoked token stops within 10 s | promise 10 | Tokens are revoked throughout, and tried on every node, cut off or restored, from 10 s later | 46,155 | held |
| A revoked token gives no command | threat model | One is tried as soon as each revocation is answered | 873 | held |
| A rejection by a new version is true | table of outcomes | A version in force cannot take the request, and no earlier send settles except under a later one | 9,055 | held |
| Aborted and rejected change nothing | table of outcomes | A request whose every send ended so has no receipt and no entry | 53,098 | held |
| Answers are clear | table of outcomes | Each status has its outcome, and each abort a known code and a message | 851,506 | held |
| An abort names its cause | table of outcomes, errors.md | `unreachable` and `overloaded` name a controller or null, and `contended` an object. `Retry-After` is 1 to 4 s | 190,448 | held |
| `overloaded` means too much work | errors.md | Without the benchmark, a caller's only request at a node is not told `overloaded` when its deadline passes | 769 | held |
| A limit stops only whom it should | what faults cost, operating.md | Only a small quota gives `fuel_quota`, and only a full disk `disk_space`. Neither stops a resend | 59,732 | held |
| Only bad requests are rejected | table of outcomes | No node, whatever its disk, rejects a good token, a deployed program or a cut that the cluster gave out | 1,783,571 | held |
| The feed has no gap and no repeat | audit.md | Followed across nodes and faults, it gives exactly the clients' transactions, whole and in order | 1,485,758 | held |
| A listing shows a cut | audit.md | It has exactly the objects that exist at its cut, in order, with their fields | 1,093,023 | held |
| Audits and digests agree | audit.md | The audit is sound against a digest from before the faults, and counts what clients counted. Replicas and an export give one digest | 77 | held |
| The benchmark's books balance | benchmark.md | Its own check of the traffic that it sent beside these clients, through the same faults, finds nothing wrong | 1 | held |
| Damage is repaired | damage | Bits flip on all replicas of a group, running or stopped, or a file is deleted under one. Each ends a scrub with nothing outstanding, and has its files and its history's old bits again | 176 | held |
| Nodes catch up, and holds drain | README, operating.md | After each fault every node is ready within 2 minutes and none exits. In the end every object can be written | 8,354 | held |

## While controllers split and nodes come and go

The table above is older than splits, moves, leases, dated ids and the archive. These runs, with `--reshape`, have them all. Each began
with 4 controllers on 9 nodes, on a machine of 32 cores whose load was 50 to 250, so they say nothing of speed.

| Build | Seed | Seconds | Links | Transactions | Faults | Splits | Joins, and drains | Leased reads | Result |
|---|--:|--:|---|--:|--:|--:|--:|--:|---|
| 4dae502 | 1 | 60 | | 22,625 | 7 | 5 | 3 | 901 | Failed: a |
| 4dae502 | 2 | 180 | | 22,144 | 13 | 19 | 10 | 2,460 | Held, but the self-test failed: b |
| 4dae502 | 3 | 180 | 30ms | 12,195 | 13 | 11 | 8 | 1,830 | Failed: c |
| 4dae502 | 4 | 180 | 5ms | 16,123 | 12 | 14 | 9 | 1,592 | Held |
| 4dae502 | 5 | 150 | | 47,217 | 16 | 14 | 9 | 3,465 | Failed: d, e |
| 4dae502 | 6 | 150 | | 61,944 | 23 | 18 | 11 | 4,357 | Held |
| Just before cd06f15 | 5 | 150 | | 46,843 | 16 | 16 | 8 | 3,747 | Held |
| Just before cd06f15 | 7 | 90 | 5ms | 25,606 | 13 | 11 | 7 | 2,568 | Held, and the self-test caught all 88 corruptions |
| Just before cd06f15 | 8 | 80 | 5ms | 29,605 | 12 | 8 | 7 | 1,317 | Held |

Each run of seed 5 had about 250,000 of the benchmark's transactions beside it (`--crowd 1500`). Seeds 4 and 6 dealt only five kinds of fault.
Every check of the table above was made, but for a firm's share of letters and damage. So were three more:

| Promise | Made in | How it was checked |
|---|---|---|
| A leased read is the latest | leased reads | Each version that the feed names as leased is the last before the reader's identifier, while others rewrite it |
| A dated id is created once, in time | promise 4 | Clients race for ids at both edges of the window, and long past it. A refusal for the date is true |
| Splits, drains and replacements are done | balancing.md, operating.md | Each key always has one controller, of three replicas or more. What a command reports stays so. A dead node is replaced |

Each failure was put down to the check, which was being written, and the check was changed:

| | Violation | Cause, and what was done |
|---|---|---|
| a | The audit of an export disagreed about dated ids | It was not given `--dated-id-window`, as audit.md demands. Now it is |
| b | Two corruptions were not caught | One named a controller that a split had made. The other changed a short page of a listing, which is not summed. Both are now aimed properly, and listings are read page by page |
| c | An abort named a controller that did not exist | It did. A split that gives up leaves a gap in the numbers. The same record passes now that the map is consulted |
| d | The benchmark counted 313 wrong | Its examples are orders refused as `id_too_old` 11 s after their date, and refusals beside those. The window of 10 s was shorter than its resends, against operating.md's advice. Not all 313 were examined. A crowd now gets an hour |
| e | A finished split was missing from the placement | Asking all the nodes took as long as if none had answered in its half second, in which case the check recorded its own older copy. Now it waits 2 s, and records only an answer |

One small promise of the command line was broken on both builds: `hopwire split` gives up if the first of its URLs refuses the connection.

## After two more fixes

Two small fixes followed those runs: to `prefetch` on a nearly full disk, and to a lane that takes over from another.
These ran on a build that had both, with debug assertions, and are not counted above.

- Seed 47, 130 s, 4 controllers, homed: 88,155 transactions, 24 faults. Nothing was violated.
- Seed 46, 130 s, 4 controllers, spread, links of 30ms: 26,072 transactions, 24 faults. **It failed**, with "a node exited
  by itself", and violated nothing else. The node died while the check had it stopped, in the second in which the shell that had
  started the check ended. Started in the same way, a stopped `sleep` dies of SIGHUP while a running one
  lives. That is very likely the cause, but the node's exit status was not kept. The run was not repeated.

## What failed before

These ran on earlier code, while the check was being extended.

| Seeds | Violation | What was done |
|---|---|---|
| 2, 3, 4 and 5 | After a fault, a request's only send was answered `from_receipt`, 137 times. Three were a rival's, which thus differed from an unused id's | The system was fixed |
| 6 | A `stamp` that was deleted under a running node was not written again in 2 minutes | A running node now checks its stamps every second |
| 2 | The model gave an operator's letter a `member` | The model was corrected |

Seed 1 once gave up before any load, because the check misnamed a quota.
[The journal](../checked-from-outside.md) has the runs against an old build with known defects, and what they missed.
