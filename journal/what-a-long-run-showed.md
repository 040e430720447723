# What a long run showed

**Two decisions. Each store draws the length of each period, up to a quarter short or long. And a leader doubles the log that it keeps for a
follower with each snapshot in a row.** Both mend something that is harmless once, and harmful when it repeats. [The figures](history/results-long-runs.md) have a page of their own.

| Problem | Option | Result | |
|---|---|---|---|
| Sixty indexes close at once | Every store closes after exactly one period | 105,000 requests failed at the first closing, and 85,000 on average at the later ones | What we had |
| | One merge at a time on a node | The uploads would still come together, and small merges would wait behind large ones | Not built |
| | **Each draws 75 to 126% of the period** | None failed in the first round. The run later failed for a reason that we did not find | Built |
| One snapshot follows another | Keep all the log that piles up | The leader [grew to 1.5 GB](catching-up.md#the-run-that-was-to-confirm-it-found-two-more-faults) | The first design |
| | A fixed allowance, since each snapshot is shorter than the last | Still behind after 300 simulated seconds | What we had |
| | Slow the commits until the follower has caught up | Catching up should yield to commits | Not built |
| | **Double the allowance each time** | It catches up | Built |

## Closing together

Closing an index writes every living object's head again, about 30 MB for a controller of Tallyhall. The leader then uploads that, and a follower reads it back.
Controllers that are founded or started together began their periods together, and stayed in step.

No test has more than a few controllers with much in them. In the first run with sixty, every third minute had over 100,000 late requests. In those ten seconds a node's
storage threads took 12 to 18 s of CPU, where they usually take 2 or 3, and its workers got a quarter less. An hourly period would have done the same once an hour.

The draw is the first byte of the last segment's digest, so the store needs no source of randomness, and the simulator replays it. Seals are drawn in the same way.

We saw five clean minutes of the second run, and took it for settled. Then it lost more than the first had in as long, over three minutes and with no burst of storage work. One region's generator lost
three quarters of those requests. It shared its machine with the busiest S3 server, which is a guess and no more. That machine's report was lost. The run should be made again, with the archive on machines of its own.

## Snapshot after snapshot

A leader keeps only so much log during a transfer. If that is not enough, the follower takes another snapshot, of the difference. We had argued that each is shorter than the last.
But a transfer has costs that do not shrink: the open segment is sent whole, each file that is skipped can cost a round trip, and the receiver loads every filter again. And
[the budget for logs](one-budget-for-logs.md) can cut the allowance to a second or two of a busy controller's log.

This was found by reading. The one test of a second snapshot turned the load off to let it end. With the load left on, the follower never caught up.

Now each transfer in a row doubles the allowance, five times at most, and only while the node's logs are within twice their budget. It is forgotten once the follower has gained nothing for 30 s, because it is level or dead.
A follower whose link or disk is slower than the log still never catches up. On real machines every fill needed only one snapshot.

## Resuming

Only a staged file's last chunk can be torn, so a transfer that resumed asked for that chunk of every file again. That looked cheap. But the receiver can name only the next chunk that it lacks, so each file cost a round trip.
With half of 10 GB there, in many hundreds of files, the rest took 73 s, where all of it had taken 85. A file now gets another name once it is whole, and is skipped.

## What the measuring got wrong

- **A controller with a day's receipts seemed 18% slower than a new one.** The two were measured twenty minutes apart. Run by turns, the new one had lost as much.
- **The check reads a cluster's whole past,** at half a million entries a second. That made a search for the rate on an aged controller too slow to finish, and left the long run unchecked.
- **The script that ages a replica let `hopwire dev` archive some segments, and then ran the cluster without its archive.** The check ended in `archive_unavailable`, rightly.
