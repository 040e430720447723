# A program that started twice lost an acknowledged add

**Status.** Fixed.

**Found by.** A tester of the transaction core.

**How it showed.** With no fault, a payment was told `committed`. Its payer went from 100 to 90, and its payee stayed at 100. The feed stopped at
that transaction, and the audit failed. The payee was leased, placement was homed, and after the credit the handler recursed 350 deep in a
function with a large native frame.

**Cause.** The native stack ran out, so `Machine::start` ran the program again in the interpreter, against the same `World`. That broke the
trait's contract, that a need which has been met is never asked for again. The executor's world noted the leased read twice, and
`Leasing::finish` struck out only one of the two. `Attempt::push` trusted that list, took the add for a leased read, and gave it to no voter.

**Fix.** Either of the first two is enough for this case.

- The machine answers a second start from what the first had read, and asks the world only for what is new. A program is deterministic, so it
  asks for the same things again. Every world (executor, lane, audit, tester) sees one run, and needs no code for this.
- `Attempt::push` never spares a claim its vote if it appends, whatever the record says of leases.
- It then counts the appends in the shares against the record's list, in release builds too. Every transaction passes there, alone or in a
  lane. A mismatch stops the node before any voter is asked.

A program that outgrew the native stack after a hop was lost, until its gateway launched it again. `hopwire test` has no gateway, and took that for
a failure of the engine. Such a program now starts again too, from the reads that it carries.

**What was not done.** Giving the second start a fresh world would need a reset in each of the four, and the executor's cannot be undone: it has used up
gathered copies, and counted reads at replicas. Removing repeats in `Leasing::finish` would mend one of the lists that a read touches.

**Test.** `crates/vm/tests/vm/second_start.rs`, and the two in `crates/gateway/src/coordinator/attempt.rs`. All four failed before.

**Cost.** One more pass over a transaction's claims, which was not measured. A script that starts again would repeat its `console` lines in `hopwire test`.
