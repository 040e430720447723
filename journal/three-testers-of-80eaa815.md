# Three testers of `80eaa815`

Three new testers, which were language models, each had about 45 minutes with the release's own binary. They had the brief, the promises and the list of known bugs, and two or three cores of a very busy machine.
**They found 22 new bugs. Three lose data in a restore, one pays twice, and eleven give other wrong answers.** Each repeated, and passed with its trigger left out. [The bugs' index](bugs/README.md) says what became of them.

| Part | Finds | The worst |
|---|--:|---|
| The core, with a record of clients' requests | 1 | [A retry came early](bugs/retry-comes-before-its-time.md). Nothing was lost, and no answer was wrong |
| Clients, the command, the worker and AssemblyScript | 14 | An erasure that had happened was called aborted, and a barred Greek name was paid |
| The operator's tools | 7 | A restore from the last of three disks dropped payments that it had whole. An identifier of another cluster confirmed a restore. `replace` kept a stale retention, and payments were made twice |

## What held

- **The record.** Eight runs with 245,000 transactions had 3 to 9 nodes, an uneven load, kills of up to all nodes, pauses, cuts, emptied disks, splits and deployments. The tester's own checker ran the feed again as one serial history, and held every answer, read and letter against it. It caught 6 of 6 planted errors. A ninth run failed in the harness before its verdict.
- **Old reads.** With a retention of a minute and `drop_local_copies`, 5,000 reads at old cuts were right, and none of 5,000 resends with no date ran twice.
- **Indexes and streams.** In one storm of 170 s with 23 rollbacks, all 1,548 listings and three streams were exact.
- **Restores.** Over 40 in chains, about 410 from some of the disks after faults, and about 340 from damaged disks kept what they claimed. For the damaged ones only counts were compared.
- **Migrations** of the fixtures of formats 12, 16 and 17, sixty runs of `prepare` into a stand-in for S3, and joins, drains and replacements under TLS.

## After the fixes

Four more testers and one reader then had 15 to 20 minutes each with the fixes, and made 17 finds, of which three were only read. The worst were faults that a fix had brought: [a follower reported cuts that were not durable](bugs/follower-of-many-controllers-falls-behind.md#a-fault-of-the-fix), and [a wide transaction's half could be lost unnoticed](bugs/wide-transactions-stop-the-cluster.md).
Both are mended. Each bug's entry has its own finds. Nobody has yet tried the last round of mends, nor the changes to the Python and TypeScript clients, AssemblyScript, the audit's memory and joins.

One run of the check from outside went through an upgrade from `80eaa815`, with mixed builds, a step back and five faults. All that it judges held, over 113,396 transactions.

## What the first three did not try

The record had no TLS, power cuts, reboots, false clocks, bad disks, moves, drains or restores, and judged no promised time. No upgrade with mixed builds was run. The Rust and Java clients and the Rust SDK were only read.

## Leads

Nobody has shown or refuted these.

- After a rollback, a letter runs the earlier version's message of the same name, even if that is not `posted` and is only for operators. `enclosed_call` does not ask.
- In one run, letters took 51 s to drain after the load.
- `/history?limit=0` gives an empty page, which elsewhere means the end.
- `home=acme` does not list `user:bob@x.com@acme`, since a home begins at the first `@`. The manual says that it lists ids which end so.
- A follower fetches the whole catalog in line with its commits. While 198,000 tokens were issued, it warned three times that it was behind.
- `hopwire drain --cancel` of a revoked node prints "stays".
- Once all founders are drained, no command with `--cluster` works.
- The fallback in `founding_catalog` looks for a map of version 0, but a founded one has version 1.
- A restore's even division of keys could put over 250,000 waiting letters on one controller.
- `export` has no bound on one transaction's rows, but the audit refuses a part of over 256 MiB.
- With `--accept-loss`, a lost transaction that has the very time of the cut is still looked up, and refuses the restore.
