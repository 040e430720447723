# Metering programs

**Decision.** Compile programs with wasmtime, and trust it with nothing that decides a verdict. Our own
rewriter makes each module count its fuel and its stack, and mark every 256 bytes that it writes. A reset
or a hop then looks only at what is marked.

A Tallyhall purchase, with 11 reads: the best batch of `cargo run --release -p hopwire-vm --example cost`,
each continuation encoded and decoded. Medians on this shared machine were up to half as much again.

| | No hops | 3 hops | Bytes at the last hop | Compiling |
|---|---|---|---|---|
| wasmi with its own fuel, comparing and copying all memory (8643af8) | 14.5 µs | 32 µs | 1,507 | 2 ms |
| **wasmtime with our meter, and 8 MiB of addresses for an instance** | **4.5 µs** | **13 µs** | **1,519** | **0.1 s** |
| The same with 4 GiB of addresses, and so no bounds checks | 4.4 µs | 13 µs | the same | 0.1 s |
| † Fuel and stack from `radix-wasm-instrument`, or from `finite-wasm` | +85%, +370% | | | |
| † Copy-on-write pages in place of marks | 4 times | 7 times, and 25 on four threads | the same | |

† In a prototype that ran JavaScript, where our meter cost 7%.

## The problem

Interpreting took 41% of a program's time, and resetting and scanning its one page 24%. A JavaScript
engine has twenty such pages. Worse, a verdict belonged to wasmi: its prices said when fuel ran out, its
frames when the stack did, and its words were written into records. Upgrading a library could have made an
honest history fail its audit.

## How it works

**All state is one array of bytes.** The rewriter adds a page to the offset of every load and store.
WebAssembly adds an offset without wrapping, so the program can no longer reach the first page, and this
costs no instruction. Fuel, stack, marks and the program's globals live there. The prototype kept marks in
a second memory and counters in globals, which took a second mapping, `unsafe` to borrow both memories,
and a call to the engine for each global at each hop. Now globals travel in the same patch as memory, and
an engine need only compile, instantiate, lend its memory, grow it and call.

**The data is not in the code.** The host keeps a program's image, and the compiled module has none. So
many programs can share one compiled JavaScript engine.

**A read is a plain call.** The import calls the world on the program's own stack, and unwinds only if the
object is elsewhere. A store can hold no borrow, so the run is lent to it as a pointer. That is the crate's
only `unsafe` (`engine/lent.rs`, and its call).

**The rules have a version, and the module names it.** A record names its module by hash, so it needs no
field of its own, and an old program keeps its old rules. [The guest interface](../docs/guest-abi.md)
gives them, and `tests/vm/metering.rs` pins each price to the unit. A trade takes about 15,500 fuel, where
wasmi counted 18,000.

## How we know

- The fixture hops back and forth between wasmtime and wasmi. Continuations, verdicts and fuel are equal
  to the byte, up to and including running out of fuel, stack and memory.
- Modules from `wasm-smith` run three ways: unmetered on wasmi, and metered on both. 60,000 seeds gave
  263,603 runs to compare, and no difference (`HOPWIRE_MODULES=0..60000`). It cannot be asked for copies
  and fills without passive segments, so those are tried at every edge by a table.
- Ten planted bugs were all caught. Two were caught only by that table: a store that straddles two marks,
  and a copy whose address wraps round into the first page.

## Bounding the compiler

Deployment only validates, in about a millisecond, so it must predict what Cranelift will do. The example
`compile_time` grows 31 shapes of function as far as they are allowed.

| Limit | The worst that we found |
|---|---|
| Only the module's size | 2,000 nested loops took 9 s, and each doubling seven times as long. One `br_table` was valid, and would not compile |
| Loops 32 deep, and an estimate for the whole module | 15 s, and 3.6 GB for one function |
| **That, and a sixth of it for any one function** | **8 s, and 850 MB** |

This is a fit to shapes that we thought of, and not a proof. Only operators deploy. A module beyond these limits
[is interpreted](bugs/old-modules-stop-running.md).

## Wrong guesses

- We expected bounds checks to matter, and to have to reserve 4 GiB for each instance. A trade spends most
  of its time in the host.
- The prototype kept fuel in a local until the next call. A loop that ended in a trap would have been
  charged nothing. Every check now stores it.
- It also checked only on the way into functions and loops. Thousands of long functions could then return,
  one after another, with no check, and wrap the count.
- Counted frames do not bound native ones: a function with one local can take kilobytes, since the
  optimiser keeps values to use again. The engine has four times the counted stack. If that runs out the
  program [starts again in the interpreter](bugs/second-start-loses-an-add.md), and a test makes it happen.

The price is the build: Cranelift adds one to two minutes to a clean one.
