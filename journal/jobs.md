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
- **The worker notices a deployment, and a step does not.** A handler cannot learn its own module's hash, so up to a second of steps can run the new code.

## What it costs
