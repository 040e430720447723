# A transaction that only reads a hot pointer starves

**Status.** Fixed.

**Found by.** A reader of the code for commits and lanes who had written none of it.

**How it showed.** With no fault, a payment to whichever account a hot pointer names is told `contended` for ever, unless it also
moves the pointer.

**Cause.** A speculation queued only on what it changed. So the pointer's writers passed it while its grant was on its way, and
its next run wanted another account. A refusal changes nothing, so "take a ticket, then refuse" starved too, as did creating the
object that the pointer names.

**Fix.** Once an object has changed under one of its runs, a transaction keeps its place on that object too
(`crates/lane/src/lane/speculating.rs`). The same rule serves [one that is scouting](scout-loses-its-turn.md). To queue on
all that is read would let one rulebook put the whole lane in line.

**Test.** `one_that_only_reads_a_hot_pointer_gets_to_use_what_it_names`, in `crates/sim/tests/sim/starvation.rs`.

**Cost.** The pointer's writers wait for that transaction's grant, which takes a round trip.
