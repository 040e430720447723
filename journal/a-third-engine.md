# A third JavaScript engine

**Decision.** New TypeScript modules run on a third engine, which is the same quickjs-ng with [its wrong answers](bugs/engine-differs-from-node.md) mended by substitutions.
It needs protocol 28. The first two stay, byte for byte, for the modules that name them.

| Option | |
|---|---|
| A newer quickjs-ng | Native builds mended 2 of the 15 bugs that testers had found, and Bellard's QuickJS mended 5. Neither mends [the closures in loops](bugs/closures-share-a-loops-variables.md) or the defaults. No later crate holds the source |
| Rewrite the affected forms in the build | It would need no new engine, but a function for each turn of a loop costs fuel, and `==`, `sort` and generators would each need a library. It misses `eval`. Not built |
| Refuse those forms in the build | They are ordinary TypeScript, and packages are full of them. Not built |
| Mend the second engine | Deployed modules name it by its hash, and their records would no longer replay |
| **Mend the same source, as a third engine** | It adds 1.3 MB to the binary, and a new build cannot be deployed until an upgrade is finished |

The fixes are in `fixes.pl`, apart from what makes the engine a guest. Each names its function and must match exactly once, or the build stops.
That file also applies to a native build of quickjs-ng, so the fixes were first tried there, with assertions and AddressSanitizer.

A deployed program keeps the old bugs, and no audit can find what they did. So `hopwire status` names each program in force that is on an earlier engine.

## Keeping the kind closed

test262 met none of the worst bugs, and the SDK's random tests had only expressions. `sdk/typescript/test/statements.js` now makes whole programs: closures that outlive their loop, every way out of a block,
names that hide others, defaults, generators, `for await` and long strings. They go through the bundler, hop, and must do what they do in Node.js. A quarter of them run as a sloppy package. CI runs 1,000 from fixed seeds, in about 13 s.

| `STATEMENT_SEEDS=1-400`, half against Node.js 20 and half against 26 | Programs | That differed |
|---|--:|--:|
| The engine as it was first committed | 100,000 | 1, in the order of two concurrent functions: an asynchronous `yield*` awaited once too often |
| With that mended, at `7445e900` | 100,000 | 0 |

The second run had the same seeds as the first, and took 10 minutes on four busy cores. The programs avoid [two corners](bugs/engine-differs-from-node.md) where Node.js departs from the standard:
a block's function that hides an outer block's in sloppy mode, and an ordinary iterator that an asynchronous generator reads. They use little of the library, for which the random expressions remain.

## What it costs

Tallyhall in TypeScript, built by `80eaa815` and by this change, with `cargo run --example cost MODULE` in the dev profile. Times are the best batch of each of three runs in turn, on four cores of a machine with a load of 70,
so they show only that there is no large change.

| | Second engine | Third engine |
|---|--:|--:|
| Fuel of an `offer`, in one place | 171,999 | 172,113 |
| With three hops | 216,270 | 217,024 |
| Fuel of a `buy`, in one place | 160,960 | 161,010 |
| With three hops | 204,575 | 205,249 |
| µs of an `offer`, in one place | 43.1, 44.9, 67.4 | 42.4, 40.6, 45.2 |
| With three hops | 90.5, 92.1, 143.5 | 92.3, 88.4, 99.1 |
| µs of a `buy`, in one place | 39.7, 40.4, 60.5 | 40.1, 37.4, 42.5 |
| With three hops | 86.2, 85.1, 125.6 | 102.0, 88.0, 93.9 |
| Bytes of a `buy`'s last hop | 4,336 | 4,356 |
| Seconds to build the program | 0.35 to 0.39 | 0.40 to 0.46 |
| Lines that the frozen program's endless loop logs | 31,011 | 30,925 |

Those figures are of the engine as it was first committed, but for the last row. At `7445e900` the four figures of fuel are 171,954, 216,721, 160,966 and 205,013, with the SDK's other changes.

That is under 0.1% more fuel in one place, and 0.3% with hops. The times of the builds also compare a release binary with a dev one. A cluster that has programs on several engines compiles and keeps each of them.

## Modules that are already built

A module names its engine, and has its SDK's code inside it. History must replay as it ran, so no upgrade changes either. A module that an earlier release built therefore keeps that release's bugs of the engine and the SDK, in any language, until it is built again and deployed.
