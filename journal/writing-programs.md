# Writing programs

A program could be built and deployed, but it could be tried only on a cluster. An editor marked
every `Ref` and `Tally` as unknown. A division by zero gave no line, and a bad index gave a line of
the standard library. There was one language.

All times here are from the dev profile on 32 cores shared with other builds, at load averages of 28
to 62. The options that lost were reasoned about and not built, unless they have numbers.

## Tests are transcripts

| Option | Against it |
|---|---|
| Test functions inside the module | A test is several transactions, so the guest would need calls that only tests may make |
| JavaScript, driving the VM in another process | Numbers lose amounts above 2^53, and a Rust author would write JavaScript |
| **Lines in the words of `hopwire send`** | No loops and no variables |

A transcript serves both languages and teaches the command. A wrong outcome is printed as it would
be written, so it can be pasted. Whoever needs loops has the clients and `hopwire dev`.

Each read is a hop, through bytes, to a second instance. A refused letter fails the test unless the
next line expects it, because in a cluster nobody is told of it.

The tests themselves take 2 to 17 ms. The rest is the build, which at first ran every time. Now a
stamp holds a digest of each file that the compiler read or looked for. The template, three runs each:

| `hopwire test` | AssemblyScript | Rust |
|---|---|---|
| Source unchanged | 0.10 to 0.11 s | 0.18 to 0.23 s |
| After an edit | 1.3 to 1.4 s | 1.9 to 2.3 s |
| The first time | 3 s more, to install the compiler | 8.2 s, for the macros' dependencies |

So "about a second" is missed after an edit, narrowly for AssemblyScript. Keeping V8 to its baseline
compiler cut that build's CPU from 3.5 s to 1.6 s but not its wall time. It is not used: Node stops
at a V8 flag it does not know. A Rust program is now compiled again [even if it is unchanged](bugs/stale-rust-dependency.md).

## A trap's line

Not every engine says which instruction trapped, and a verdict must be the same on all, so a source map
beside the module would be of no use.
The program has to keep its place in a global, and the question was where to set it.

- Before each statement, in the syntax tree. In `a / f(b)` the call overwrites it, and the division
  is blamed on a line of `f`.
- Around each divisor, with a generic function. That changes the type a literal is given, so
  `a / (1 << 40)` could change its meaning without a word.
- **In the compiled code, before each call, loop and division**, using the compiler's source map.
  The operands are on the stack by then. It also gives a line for an endless loop or recursion.

On `cargo run -p hopwire-vm --example cost` it adds 0.8% to the instructions (48.15 to 48.54 billion
under cachegrind; wall times were too noisy to show it) and about 9 bytes to a hop. Tallyhall grew from
42,205 to 44,561 bytes. The benchmark's rate was not measured again for it.

Three things went wrong:

- I assumed that the source map has an entry for every instruction. An `assert`'s call has none, so
  it had no line. I first blamed the global's index, which was right all along. Instructions are now
  decoded, and one without a line takes the last.
- The module must be optimised after the splice, and I used Binaryen's usual passes. Runs took about
  8% longer (medians of 137 against 127 µs). AssemblyScript's own passes took that back.
- The same source built different bytes the second time in one process, because Binaryen's settings
  are global. The test of the committed modules caught it.

A line of library code is reported as the line that called it. If the library traps after calling
back into the program, the line may be the callback's. Rust needs none of this, since a panic knows
its line; but it has no line for running out of fuel, memory or stack.

## Rust

**Aliasing** is the one real difference. In `pay(&mut self, to)`, `to` may be `self`. Handing out a
second `&mut` is undefined behaviour, and copies written back at the end would lose one change, which
for a payment to oneself makes money. So each object is in a `RefCell`, and a conflict refuses with
`same_object`. Tallies change through `&self`, so the usual payment never meets it.

**A macro sees one item**, and the schema is about the whole program. Each macro leaves a line in a
custom section, which the linker joins. The schema must also say which messages are ever sent. A
mark written by hand could be forgotten, so each sending method calls an import of its own, and the
build reads off those that survive linking.

**Memory.** The default stack is 1 MiB and the default allocator begins by growing memory, while the
host resets all of memory for each transaction and discards an instance that has grown. With a
16 KiB stack and a bump allocator, the template's hop is 193 bytes against AssemblyScript's 175, and
the auction's largest was under 500. The module is 24 KB against 5 KB. `std` is kept: `no_std` would
be ceremony in every program. I did not measure Rust's CPU time per transaction.

**The toolchain.** The starting design expected rustup to be unable to fetch the target, and offered
Debian's Rust 1.63. In the event rustup could. The fallback is there all the same, but with Debian's
`rustc-web` (1.96), whose standard library `scripts/wasm32-rustc` compiles in 32 s: writing the SDK
for 1.63 would have been a high price for one kind of machine. The Rust tests passed by that route,
and the template by rustup's 1.95 and 1.85.

Binaryen comes from npm for both languages, so that one version makes every module movable. The
price is that a Rust author needs Node.js.

## The tutorial

A test runs the page's shell blocks, and looks in their output for the lines that the page shows.
From a fresh clone, with empty npm, pip and SDK caches and a fast network, they took 23 s in all,
15 s of it the Python environment. That is a machine pasting. No person has been timed.

Trying it by hand found: `hopwire new my-app` was refused for its hyphen; `hopwire test` in the
project's own root gave a TOML error; and every
run of the tests waited for the compiler. All are fixed. `hopwire deploy` still does not build, so
that an operator needs no compiler; an edit that was neither built nor tested is not deployed.
