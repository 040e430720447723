# The audit

## The problem
An auditor must be able to prove the record without trusting the cluster: 100,000 transactions a
second on 32 cores, in bounded memory, beside the headline workload and hardly felt by it. The
record is spread over 60 files, each in order of *commit*, which is only nearly the order of
identifiers. And a replay is serial by definition: each transaction reads what earlier ones wrote.

All numbers are from one 32-core VM that other work kept at a load average of 80 to 95. CPU times
mean something; wall times do not. The alternatives below were reasoned about, and not built.

Later, [on a quiet machine](../docs/results-one-machine.md), `scripts/measure-audit` **missed both targets**:
60,020 a second, using half the cores, and a cold p99 52% higher beside audits on the same machine.

## Replay against what was recorded, so that it need not be serial
A transaction's inputs are already in the record: they are earlier entries. If every transaction
gives its recorded entries when run against the *recorded* state before it, then by induction a
serial replay would give the same. So the audit stores a window's entries first, and then checks
every transaction in it independently. There is no scheduler and no dependency graph, and a hot
object costs a binary search and not a queue. A forged entry also spoils only the checks next to it,
where a true replay would disagree about everything downstream.

I expected shared adds to need special care, since the program first ran with a stale tally. They
need none: the vote accepts a range of values that all give the same answers, and the true value is
in it. A program that finished at the owner of a hot object needed none either. Audits after the
`skewed`, `rewrite` and `tangle` workloads found nothing.

## The state lives in the replica's own store
Twenty million objects do not fit in bounded memory, and a pinned read can ask for any past version.
Asking the cluster would be twelve requests a transaction, and would trust it. A table of latest
versions would not serve pinned reads. The replica's store already has a bounded cache, reads at a
cut, and checkpoints, which are what resuming needs. So the auditor keeps 32 of them, split by
object, each behind a lock. The price is disk: 267 MB for the two million entries below.

The same reasoning decided `--from`. The state at that cut has to come from somewhere, so earlier
transactions are read and only not run. A work folder is the way to skip reading them.

## Pages named by identifier, not by offset
A page is "everything after H, as far as half a megabyte goes", and says where it ended. An offset
would read each block once, where this reads most blocks two or three times. But any replica can
continue an identifier, and a page is *complete* for its span, which makes the merge trivial and
gives the change feed its guarantee for nothing: no node remembers a reader.

A replica copies items without decoding them. Streaming one replica's 148 MB took 424 ms of its
thread, HTTP included: about 1.5 ms a page.

Completeness needs more than the floor: no pending vote may have a proposal at or below the cut. With
that condition removed, the feed's test failed on its first run, at a transaction that was not whole.

## A digest that can point
A hash chained through all transactions catches any rewrite and locates none. A Merkle tree locates
one only if the auditor keeps all its leaves. The digest's file instead has up to 8,192 landmarks
along the chain and 8,192 sums over buckets of objects, 367 KB in all. The first landmark that differs
gives a span, the buckets give the objects, and the audit reads that span again to name the entries.
The sums are not collision-resistant and need not be: only the root is proof.

## The export carries each item twice
Columns that are pleasant to query (fields as JSON) cannot be turned back into the hashed bytes. With
both in the file, a forger could change the JSON that the accountants read, and leave alone the bytes
that the audit reads. So the audit derives every column again and compares; a test makes that very
edit with DuckDB. `parquet` is used without Arrow.

## What it costs
After `hopwire bench --scale 0.05 --rate 5000 --seconds 50` on three controllers: 264,585
transactions and 2.03 million entries, half of them from loading a million objects. The figures
charge that loading to the transactions too.

| Command | CPU µs a transaction | Largest memory |
|---|---|---|
| `audit --threads 1` | 101 | 655 MB |
| `audit`, 32 threads | 139 | not taken |
| `audit --cache 64`, resumed near the start | 116 | 505 MB |
| `audit --export` | 178 | 1,132 MB |
| `digest` | 29 | not taken |
| `export` (327 MB written) | 105 | 539 MB |

The target allows 320 µs. By `perf`, the two threads that are serial took 2.2 µs a transaction
(fetching) and 1.2 µs (chaining the digest and dealing out work). So the cores should be the limit, at
about 200,000 a second if all 32 are real. That arithmetic was wrong: the busy machine ran at
23,000, and a quiet one at 60,020, with 4 million objects loaded and 268 µs a transaction.

One pair of runs at scale 0.05 gave a cold p99 of 1,020 ms alone and 185 ms beside audits, which says
only how noisy the machine was.

## Wrong guesses
- I took it that a deploy, once acknowledged, is in force everywhere. A test deployed through one
  node and sent through another, which ran the old version. The audit was right to accept that, since
  the record names the version that ran. It is why the audit cannot say which version *should* have.
- The reader demanded nullable columns, as it writes them. DuckDB wrote the forged file back with
  required ones, so the forgery was refused as a bad file and not located. Both are read now.
