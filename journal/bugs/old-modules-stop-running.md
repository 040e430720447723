# Modules that had been deployed stopped running after an upgrade

**Status.** Fixed for fuel, the stack, `memory.grow`, a module's size and four extensions of WebAssembly.

**Found by.** Testers of the operator's tools, and of the engines.

**How it showed.** A timer was waiting at the upgrade from `89f71486`, for a call that this release had committed. It was then refused for good.

| The program | Became |
|---|---|
| Summed 12,000 amounts with `shift()` | `out_of_fuel` |
| Recursed 210 deep, with 28 live values | `stack_overflow` |
| Had a function of 8,000 tests | Too complex to compile, even if built again. Its sends were `undecided` |
| Grew its memory past 4 GiB, and was told -1 | `out_of_memory` |

**Cause.** [The meter](../metering-programs.md) replaced the interpreter's own counting. Its prices were chosen afresh, and called version 1, which is also what a module
that names no version gets. Only the audit kept the old rules. The limits that bound the compiler's time refused modules too.

**Fix.** Version 1 has not been released, so it now allows whatever the old interpreter did (`meter/prices.rs`).

| | `89f71486` | Before | Now |
|---|---|---|---|
| A copy or a fill | 1, and 1 for 64 bytes | 10, and 1 for 8 | 1, and 1 for 64 |
| `memory.grow` | 1, and 1,024 for a page | 50 | 1 |
| Growing past 4 GiB | -1 | `out_of_memory` | -1 |
| The stack of one page | 256 calls, and 56 KiB | 64 for a call, and 8 for each local and operand | 32 for a call, and 8 for each local and each operand beyond 128 |
| Slow to compile | Interpreted | Refused | Interpreted |

Scripts keep their prices. A call that the old release refused for a limit may now commit. One that it refused for a trap may get other words, or
`out_of_fuel` for a fill of gigabytes. Its records are still audited by its own rules.

| Option | Why not |
|---|---|
| Old prices only where there is no `hopwire.abi` | Neither the AssemblyScript nor the Rust SDK writes that section. If they began to, building an unchanged program would break it |
| Run old modules in `hopwire-rules12` | It cannot suspend a program, and would make every migrated program slow |
| Count no operands | The interpreter's own stack would have no bound, and an endless recursion could get no verdict |

**Extensions.** The old interpreter also accepted functions with several results, reference types, passive segments and extended constants, and did not count parameters
among a function's 1,024 locals. No SDK's module was seen to use any. The meter now handles all of them. The model of the compiler's time was not fitted to them, so
such a module is interpreted, as it was. One call can now push 1,000 operands, so their number has a bound, far above what the interpreter can translate.

**What is left.** A recursion with over 128 operands in a frame may be a little less deep than it was. That follows from the prices, and was not shown.

**Test.** `crates/vm/tests/vm/released_rules.rs`, whose tests of the old rules all failed before. Half of the random modules, which are run unmetered and on both engines, may now use the extensions.
Three rows of `hostile.rs` still demand a refusal, with more exact words. `metering.rs` pins the new prices to the unit, as it did the old.

A lane's capacity is in fuel, so the new prices moved its batches, and [a test that had passed by chance](lane-drains-late.md) failed.

**Cost.** A module's fuel buys eight times the copying: up to 3.2 GB in a transaction, as in `89f71486`. A very large module now deploys and runs slowly, where it was refused.

Such a module is also translated when it is deployed, which at first [stalled the directory](deployment-stalls-the-directory.md).
