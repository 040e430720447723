# Programs in TypeScript

**Decision.** A TypeScript program is bundled by esbuild, and its module holds that script and the hash of a JavaScript engine. The engine is quickjs-ng,
built once as an ordinary guest, committed, and never changed. Each node runs the script's top level in it, and the memory that this leaves is the
program's image. From there the VM meters, moves and resets it as it does any program.

| Option | A version takes | To start it | |
|---|---|---|---|
| Engine, image and schema in one module, as first designed | 1.3 MB and an image of 0.3 to 3 MB, in every node's catalog for ever | A compilation, and limits on complexity that admit anything as large | Needs no old engines in the binary. Not built |
| **A script that names its engine** | 12 KB; 36 KB for Tallyhall; 245 KB with six packages | 0.1 s | Each released engine adds 1.3 MB to the binary |
| Replaying from the reads, with no asyncify | | | In a prototype 81 µs against 101 for a trade, but 1,426 ms against 549 for 10,000 reads. It does not move the program |

**The problem.** A trial as a new user found that unions, closures, `for…of`, records and every decimal package failed to build in AssemblyScript.

## What it costs

All on four cores of an AMD EPYC that was very busy with other work, so only the ratios mean much. The two Tallyhalls give 60,000 random messages the
same verdicts and claims (`twins.rs`).

A purchase, with 11 reads, by `cargo run --release -p hopwire-vm --example cost [MODULE]` with the system's allocator. Five runs of each in turn: the range of their medians.

| | No hops, µs | 3 hops, µs | Fuel with hops | Bytes at each hop |
|---|---|---|---|---|
| AssemblyScript, before this work | 5.7 to 8.9 | 14.3 to 21.1 | 36,445 | 787, 1,323, 1,539 |
| AssemblyScript, after | 5.3 to 8.5 | 14.6 to 21.6 | the same | the same |
| TypeScript | 35 to 60 | 66 to 106 | 200,078 | 2,088, 3,271, 4,313 |

On a local cluster, paying 10,000 objects with `getAll` took 0.23 s. The example's `submit`, with zod and decimal.js, books 300 rows, and runs out of fuel on 1,000.

Fuel buys about the same time in both, so quotas and turns needed no new price.

Six nodes, six controllers and the generator, all on those four cores, by `lab/measure/languages HOPWIRE 3 --scale 0.01 --seconds 10 --rate R`. The check found nothing wrong in any run.

| | AssemblyScript | TypeScript | Ratio |
|---|---|---|---|
| Offered 9,000 a second with `--accept-overloaded`: settled | 6,410, 5,708, 4,744 | 4,228, 3,990, 3,633 | 0.66, 0.70, 0.77 |
| The same: CPU µs a transaction | 407, 452, 530 | 735, 667, 694 | |
| Offered 1,500 a second: CPU µs a transaction | 1,653, 1,418, 1,554 | 1,538, 1,624, 1,498 | |
| The same: bytes between nodes | 9,400 | 12,700 | |

The aim is two thirds of the rate. These runs just reach it, but they are of overload, and no sustained rate has been found on a quiet machine.

Leaving asyncify out of the interpreter saves only 15% of an offer's fuel. A second, plain copy of the interpreter for runs that have not hopped
was therefore dropped, and it would also have made fuel depend on hops.

Two thirds of the time is in the engine's own code. Two changes to the host were tried, each by itself, in four runs, and neither was kept:

| Change | Best µs of a purchase with hops, against 68 to 70 | |
|---|---|---|
| 4 GiB of addresses an instance, and so no bounds checks | 61 to 63 | About 1% of a transaction, but no instance could be made under a limit on addresses |
| Looking for marks 64 at a time, not 16 | 66 to 68 | Hardly more than the noise |

## A flood of long runs

`lab/measure/long-runs --seconds 8`: members keep 48 requests open, while another sends one light message at a time. Three nodes of a test build shared four busy cores, so only the
comparisons mean much. Each figure is of one run. No light send failed, and no election was held.

| Flood | Members | Threads a node | Light p50, ms | p99 | Longest |
|---|---|---|---|---|---|
| None | | 4 | 4 | 46 | 65 |
| AssemblyScript loops | 4 | 4 | 10, 10 | 36, 32 | 46, 41 |
| TypeScript loops | 4 | 4 | 8, 6 | 28, 22 | **606, 1,133** |
| The same as queries | 4 | 4 | 5, 6 | 20, 14 | **1,486, 1,489** |
| Long runs that rewrite one object | 4 | 4 | 6, 6 | 32, 23 | 291, 600 |
| TypeScript loops; as queries | 1 | 4 | 7; 6 | 21; 20 | 39; 23 |
| AssemblyScript loops; TypeScript loops | 1 | 1 | 6; 8 | 26; **317** | 27; 390 |

So four members could hold up another, and one could on a node with one thread. [Long runs are now interrupted](bugs/long-runs-take-every-thread.md), which ends both.

With only Node.js on the path and empty caches, `hopwire new` and the first `hopwire test` took 3.9 s together, and a test after an edit 0.5 s.

## Compiling the engine

It takes about 4 s of processor time, and 2.2 to 2.6 s on four busy cores. The aim for building and testing is 2 s in all.

| Option | |
|---|---|
| In `build.rs` | Cranelift would be built twice, and run again at every change to the VM or the model. Not built |
| Commit machine code | It is for one processor and one version of wasmtime. Not built |
| **A file in the user's cache, under a lock and a hash** | `hopwire test` on a new program takes 0.56 to 1.0 s, with the type check. The very first takes 2.8 s, after 2.3 s in `hopwire new` |

## What the comparison with Node.js found

The first 140,000 generated expressions differed in 12, for two reasons. Both are bugs in quickjs-ng 0.18, and `patch.pl` mends them.

- **A negative bigint and a negative number were compared by magnitude,** if their exponents differed. So `balance < -5` was true of `-1n`. That is a
  credit limit, and the prototype had it too.
- Some powers of two, such as 2 ** 89, were printed with a digit too many.

With those mended, and with random limbs and digits added, 200,000 differed in 3. Each raised a bigint to 100,000 bits or more, and ran out of fuel.
The generator's exponents are now smaller. It leaves out what the standard leaves open, such as `Math.pow`.

## Traps

- A promise that nobody awaits would have been dropped, with half of the handler's work: `ids.forEach(async ...)`. Jobs now run before the commit, and an
  unhandled rejection traps.
- Encoding runs no getter. One could change an object that had been saved already, and would need asyncify in the encoder.
- Tallies and `id` are own properties, or `{ ...account }` would lack what its type promises.
- A script's image has more pages than the engine declares, so a new instance must grow first.
- Growing past the image costs a new instance at every hop, at about 0.36 ms. With 512 KiB of spare heap, creating 2,000 objects one by one did so. It is now 2 MiB.
- esbuild writes file names in a source map as URLs, and the engine counts columns in bytes.

## For queries, indexes and streams

- **The SDK is bundled into each module, so it can change freely. The engine cannot,** once it is released. `crates/vm/quickjs/README.md` has the steps.
- Only a script may give `open` a time. For any other module that would change a verdict, from `invalid_identifier`.
- `Kind`, `Message` and `Field` are stored by position. A new member of one needs a new `FORMAT`, and a new variant at the end of an enum does not.
  [Real values](real-values.md) has the rest.

## What is left

- A transaction can run for about ten times as long as an AssemblyScript one, and a run is never interrupted. So several members' first long runs can take every thread.
- The simulator and the checks from outside deploy no TypeScript program.
- Deep recursion of eleven sorts ends as `stack_overflow` before the native stack does, but that was tried only on x86-64. Otherwise the program is interpreted from then on.
- CI checks that the engine and its source were committed together, and does not build it.
