# Generated programs

Each seed draws its own programs and data, as scripts for one committed interpreter. The checker
runs them again, one at a time, in a model that shares no code with the server. The simulator also
asserts what the models in `lab/spec` assume. [checking.md](../lab/check/README.md#generated-programs)
says how to use it.

| Option | Verdict |
|---|---|
| Compile a generated program for each seed | No. The compiler takes 3 s, and a seed 0.3 |
| Emit WebAssembly directly | Not tried. It must be made suspendable, by Binaryen or by a second copy of that pass, and it would bypass the SDK that real programs use |
| One committed interpreter, with nine kinds of object | **Chosen.** It is a real program that really hops, and a failing script is one line of text that a test can quote. The price is a fixed set of layouts, and no control flow but guards |
| Judge by running the module again in the real VM | No. A bug in the VM would be repeated by the judge. `hopwire audit` does that already |
| Judge by a model in Rust | **Chosen.** Scripts became one more step of the probe's model, so real time, exactly once, cuts and letters are judged by the same code as before |

## The problem, and how it got past the checks

A revision was a 64-bit hash of an object's bytes, seeded with its writer's serial (since `1ffd26b`).
On a few bytes that hash lets a change of the seed cancel a change of the value, so a stale read
could pass validation. [It lost updates with no fault at all](a-revision-names-a-run.md).

The checker already replayed everything serially, and would have seen it. But 40,000 seeds gave it
one shape of object: a growing list of unique values, which never comes back to a few bytes. And the
models name a version by its writer, so in them two cannot be confused.

## What is generated

Sixteen patterns, of which a seed takes one to eight, so that each is sometimes nearly alone. They
share a few families of objects, and so meet each other. The seed also draws each family's kind,
size and home, how large the numbers are, and which programs refuse or trap after their writes or
travel in a letter. Names are computed from what was read, so the audit learns them from the feed.

## Does it find the lost update?

These runs are on `ed27496`, with only the generator and the judges added, and `now()` left out.
Half of the seeds have generated programs. The other half, 500 seeds a row in the first three rows,
never failed.

| Generator | Seeds with programs | Two writes share a revision | Serial re-execution differs |
|---|---|---|---|
| As first written | 500 | 9 | **0** |
| Clients may keep to one node | 500 | 11 | **0** |
| Requests may repeat the last one's objects | 500 | 12 | **0** |
| In some seeds all numbers are small | 2,000 | 81 | 4 |

| `hopwire chaos`, 10 s, three controllers | Runs | Serial re-execution differs |
|---|---|---|
| One draw of programs for the whole run | 60 | **0** |
| A new draw, on new objects, every 1,000 calls | 60 | 1 |

So the assertion found it unaimed, at the first try, in 1 seed of 55. **I had guessed that
re-execution would too, and it did not.** A collision does harm only if it is between consecutive
writes, and a stale read of the first is voted on just after the second. Each later row is a way in
which real traffic differed from mine, and none mentions a hash or a layout. But I added them knowing
what I was looking for, so those rows show less than the first. The assertion is still twenty times
as sensitive as the clients, and real processes have only the clients.

Of the 81, 67 were in one kind, a flag and a number. Without that kind it would have taken several
times as many seeds. A defect that needs a layout outside the nine can hide in the same way.

## What the simulator asserts

Of every message and log write, whether or not it commits (`world/assumptions.rs`): a revision of an
object has one content; an attempt's id names one request, whose claims never change; a participant
proposes one time; an attempt has one outcome, at or above every proposal; a term and an index name
one log entry. Of the whole record, once the cluster has drained (`disk/chronicle.rs`): each write
has a revision of its own, which adds keep; an identifier has one record, and just the entries that
it lists; an attempt commits once. That replicas apply the same things was asserted before.

## Planted bugs

In the real code, one at a time. The numbers are seeds that failed.

| Planted | Of 100 with programs | Of 100 without |
|---|---|---|
| A vote ignores the millisecond that `now()` gave | 11 | 0 |
| A hop carries only the first 256 KiB of memory | 7 | 0 |
| A trap is validated only at the addressed object | 3 | 0 |
| A vote ignores a tally's range if it is nearly all of 64 bits | 0, then 4 of 500 more | 0 of 600 |
| A revision is only the millisecond of its run | 82 | 96 |
| Attempts lack their serial | 100 | 95 |

The probe alone sees none of the first four. `lab/check/tests` plants eight more flaws in a
sequential cluster, such as an object that no script named.

## What went wrong

**Programs that only refused.** Three counters shared one range of invoice numbers, so two of them
were refused for ever, and every check passed. A test now demands that each pattern keeps committing.

**Healing took letters for leaked holds.** In one seed 258 letters all wanted one linked queue. They
were delivered a few a second, and the cluster was still busy after the 25 s that healing allows.
In another, a lone call after healing lost to such letters. Nothing was stuck. In a seed with
programs, each delivery now puts off that deadline, for holds alone and for 300 s at most. Afterwards I also limited a program to 50
letters, since no client waits for one and a long run would pile up thousands.

**A busy replica was taken for a spinning one.** It ran two programs a turn and was sent two, and
its backlog was measured before the arrivals. It is now measured after them.

## What it shows of contention

At 50 requests a second, with four controllers, 30 ms links and no faults, 15 of the seeds 0 to 29
left more than 1% of their requests unsettled (`--seed N --rate 50`, at `09efb0a`). The worst was
seed 20, where a counter that names the object it creates settled 22 of 205. No answer was wrong.

On the mended code, seeds 10,000 to 14,000 passed at `285de42`, in 556,579 transactions, and so did
25 runs of `hopwire chaos` shortly before it.
