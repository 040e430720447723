# Jobs

**Decision.** A run's cursors are ordinary objects, which the TypeScript SDK declares. A step moves a cursor in the transaction that does the work, and the worker only lists and sends.
The nodes know nothing of jobs. [The manual](../docs/jobs.md) has the rules.

| Option | For | Against | Outcome |
|---|---|---|---|
| One send for each object, with a key made from the run | No change to programs | Exactly once ends when keys expire, or they are kept for good. A record and a receipt for each object | What users had to do |
| Controllers scan their own objects | No listing, and no worker | A new log command, which must follow splits, and new rules for the audit | Not built |
| A chain of letters | No worker | A handler cannot list a kind | Not possible |
| Steps of 400 objects, on 16 cursors | Restores, splits and audits see only transactions | A worker must run. TypeScript only | Chosen |

## What a step names

The first design had a step name the last id of its cursor, or a count of steps. Neither is enough across a restore.
A count is used again in the restored history, for another place. A scheduled run is started again under the same name, with a past that may differ, so an id does not prove that the sender has listed the right objects.
So a cursor has a *mark*, which each step replaces with a random one. The step also demands that its ids rise above the cursor's, so that no sender can repeat one on that cursor.

## Other choices

- **Every message goes to one object for the job,** which steps only read. A token then needs one scope for sending, and that object orders the runs.
- **Failures are a `t.sorted` in each cursor.** A retry is then the same loop with another listing, and takes each object out of the collection in the transaction that visits it. An array would have needed a limit.
- **The schedule is the default of a message's arguments.** That shows it in `/v1/programs` with no new field in the stored schema, and so with no gate for the protocol.
- **A job holds its lease only while it has work,** so a daily job writes nothing between its runs.
- **The worker notices a deployment, and a step does not.** A handler cannot learn its own module's hash, so up to a second of steps could run the new code. [A step now notices too](bugs/job-runs-two-versions.md).

## What it costs

The aim was a million objects a minute, or 16,700 a second, over links of 30 ms each way. These are single runs of a `trial` build, from the start of a run to its end.
Three nodes with TLS and two threads each, the worker and the other traffic shared 8 cores of a machine whose load was 70 to 200. The job is the manual's interest, with the worker's scoped token.
The other traffic was 500 payments a second, in which a fifth of the ends fell on 20 accounts.

| Change | Accounts | Alone | Beside the payments |
|---|---|---|---|
| Steps of 200. Any conflict halves the pace. The handler rewrites a plain field | 300,000 | 9,400 a second | About 1,400, and not finished |
| Steps of 400. A conflict halves only that cursor's step. The handler changes only tallies | 200,000 | 9,000 | 8,300 |
| Nodes list 10,000 objects in a page, in place of 1,000 | 300,000 alone, and 1,000,000 | 13,100 | 13,600 |
| Each cursor prefers another node | 1,000,000 | | **16,400, or 60.9 s** |

That misses the aim by a second. During the last run no payment failed, and their median and 99.9th percentile went from 188 and 204 ms to 196 and 260 ms. Tallyhall's trades were not measured beside a job.

- **Larger steps alone gained nothing,** because the listing was the limit. A page took a round trip, and gave 1,000 objects at most. With the larger pages, a run that matches nothing passes 32,000 objects a second.
- **Halving the pace at every conflict was wrong.** A step that rewrites 200 of 300,000 accounts meets one of those payments about one time in five, so the pace only ever fell.
  With the second rule, a handler that rewrites a plain field reached 7,600 a second beside the payments, whose 99.9th percentile rose to 468 ms.
- **One node ran every step,** and used 68 s of CPU where the others used 24. A step runs where it arrives, and a client prefers its first URL.
- **Steps now begin short, and shrink when they are slow.** A test once gave up on a run while six clusters shared four cores. It left no log, but nothing made a step that timed out any shorter. The figures above are from before this change, which should add about 2 s to a run over these links.
- **Failures are slow.** 300 among 900 objects took 47 s beyond the listing, since each was found by halving a long step. After a failure, a step is now no longer than the distance from the failure before. With that, and the steps spread over the nodes, they took 30 s.
