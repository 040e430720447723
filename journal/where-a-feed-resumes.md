# Where a feed resumes

**Decision.** After a restore the worker tells the sink the cluster's whole past, and goes on from what the sink has left. The lease is only a guess, for a receiver that does not say.
[The manual](../docs/worker.md#after-a-restore) has the rules, and `crates/worker/src/feed/resuming.rs` has them with no I/O.

| Option | For | Against | Outcome |
|---|---|---|---|
| Better guesses from the lease | No receiver changes | A cluster cannot know of a restore that came after its backup, or of a lost `seek` | Kept for receivers that answer with no body |
| Send everything again after each restore | Always right | Years of events, and a member's stream reaches back a day | Not built |
| Probe the receiver's era with empty batches | Works with released receivers | It shows that the era is unknown, but not what was undone | Not built |
| The receiver keeps a list of the restores that it has followed | It keeps `undo_events_above` | One that joined later has no list, and would undo too much | Not built |
| The notice lists where each era ends, and the receiver answers with its last event | No new state in a receiver, and a repeated notice gets the same answer | A quiet feed reads again from its last event | Chosen |
| For a bucket, walk back to the last folder that is there | No new object | A reader that deletes what it has loaded would get everything again | Not built |
| For a bucket, one object with the last notice and the place that it resumed from | It also tells readers which notice is the present one | One more object | Chosen |

## The problem

[Five sequences of restores](bugs/feeds-guess-after-a-restore.md) left a sink with a gap or with dropped events. In each, the lease was older than what the sink had been told.

## Details

- An identifier carries its era's tag, so `kept` lets a sink judge each event by itself, whichever clusters it has followed.
- A feed goes back beyond the cursor with which its lease was opened only if its sink has earlier events. That cursor is read from the lease's history, since `from` in the file counts only the first time.
- A member's feed without a lease may be new, or may have lost its lease. It begins at the cut only in the first 23 hours that the restored cluster serves.
  Doing so for ever would have each new feed of a cluster that was once migrated read a day of every member's history. After that, only its receiver's answer shows that the feed is an old one.

## The model

The test takes every sequence of trades, deliveries, saves, kills, seeks and restores, where a restore may go to any transaction of any earlier cluster, with or without transactions kept above its cut.
It then lets a worker catch up, and compares the sink with the cluster. It has the manual's receiver, the released receiver and a bucket whose reader deletes all that it may.

CI runs five steps from a new cluster, and four from one whose feed has run. One run with a step more of each took 11.5 million sequences in 136 s, and found nothing.
It fails within five steps if the sink's answer is ignored, if a lost lease reports only the last restore, or if a member's feed always begins at the present.
The released receiver is tried only with restores from the last cluster's own past. The model has no late request of an old worker. A later step empties the bucket, and has a worker begin to fill it again.

## What it costs

A notice costs one read of the lease's history, and on a restored cluster a feed to S3 gets one object each time that a worker takes it.
After a restore, a feed with `kinds` or `member` reads the history again from its receiver's last event, and events that an operator left out since that one come again. Neither was timed.
