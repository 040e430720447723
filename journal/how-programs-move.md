# How programs move

**Decision.** A program unwinds its own stack with Binaryen's asyncify, and travels as that stack and
the bytes by which its memory differs from the program's image. Each thread keeps one instance of each
program, and resets it.

These were prototypes before the project: 12 reads, 3 hops, 4 writes, about ±20%.

| Method | CPU µs | Bytes at each hop |
|---|---|---|
| AssemblyScript, asyncify, wasmi | 45 | 538 / 900 / 1,302 |
| The same on wasmtime, with fresh instances | 35 | the same |
| **The same on wasmtime, with one that is reset** | **15** | the same |
| Run again from a log of reads, wasmi | 45, quadratic in hops | 304 / 592 / 880 |
| QuickJS inside WebAssembly | 95 | 1,725 / 2,219 / 2,680 |

**The problem.** The requirements have a running program hop to the controller of each object it needs,
3 to 5 controllers a transaction, 40,000 transactions a second. Auditors later run the same program
in one place. So a hop must be cheap, and it must be invisible: the same verdict and the same
claims with hops and without, even when the verdict is "out of fuel".

Running again from a log is simpler and smaller, but it repeats every step at every hop, and the
requirement is that the running program move. We began on wasmi, which built in 29 s against 207, and
[changed to wasmtime](metering-programs.md) later. That entry has today's costs.

The starting design said a fresh instance for each hop, which cost nearly three times as much as
resetting one. Keeping an instance is safe only if all of its state can be reset. So `inspect` rejects
a module that could keep state outside its memory and globals, and an instance whose memory grew is
thrown away.

## Making a hop invisible

Three things could give a hop away.

**Fuel.** Unwinding and rewinding run guest code, which is charged for. Measuring the cost and
refunding it turned out to be more than is needed. Fuel is charged on entering a block, so all that is
charged after `open` returns depends only on where the program is. The host notes the fuel at the
call, moves on a separate budget, and sets the fuel back at the same call on the other machine. A
test searches for the last loop count that passes, and checks that hops leave it alone. It fails if
20 units of the 50 million go missing.

**Room for the unwound stack.** The usual asyncify buffer can overflow, which would trap a deep
program only if it hops. Growing memory for it would show in `memory.size`. Instead the host
records memory *before* unwinding and restores it *after* rewinding, so in between it can use the
start of memory as it likes. The limit on the call stack is set so that any stack that runs also fits.

**A limit on a continuation's size.** The first plan had one. But a run without hops has no
continuation and could never meet it. So there is none: the limits on memory and on bytes read and
written, which hold in both, keep it under 32 MiB. The price is that a wasteful program can send
megabytes at a hop.

**Trusting that a module was instrumented.** One that was not can behave differently when asked to move. That gives
nobody any power. Only an operator, who is trusted wholly, can give a node a module (`nobody_but_an_operator_can_give_a_node_a_module`).
A forged export can give an audit one, but an audit never asks a program to move, and meters it like any other
(`a_module_that_was_not_instrumented_is_metered_and_never_asked_to_move_by_a_whole_world`). So asyncify is not run again at deployment.

## Keeping it small

Memory travels as 64-byte blocks with a mask of the bytes that differ from the initial image, since
a heap is mostly zeros. In the SDK a `Tally` is a number and takes no memory, a `Ref` keeps its id
as the host's bytes and not as UTF-16, and one buffer serves for all encoding. These were chosen by
reasoning; none was measured against its alternative. Each object travels twice, as
read and as decoded, because the read set must be complete for the transaction to be run again.

The last hop of a Tallyhall offer takes 1,558 bytes: 852 of memory, 176 of stack, and the rest objects.
Masking the stack's zeros too would save about 90 of them, and was not thought worth a second patch.

## Tallies stay on the host

If the guest held a balance, the host could not know what it did with it. So the guest asks, and
each answer narrows the range of starting values that would have given the same answer. A property
test checks that both ends of the range give the same answers and the same claim. It found that
bounds with `min > max` narrowed the range although nothing fits them.

## What went wrong

- Random damage to a continuation, 1,000 cases, still passed with the consistency check taken out.
  It was replaced by damage to every byte in turn with a stricter check of the claims, which fails.
- Fuel is generous so that a 256 KiB list can be read and written. An endless loop therefore holds
  its thread for tens of milliseconds.
