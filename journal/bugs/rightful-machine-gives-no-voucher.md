# A machine that had rightly replaced a seat took itself for replaced

**Status.** Fixed.

**Found by.** A tester of the fixes for replaced machines.

**How it showed.** A directory seat whose move had once been voided was replaced in the ordinary way. Within 20 s came a power cut, from
which another replica did not return. Every node then answered an operator's token with 503, so `replace` needed the founding token.

**Cause.** [The fix for a replaced witness](replaced-witness-is-let-back-in.md) keeps a replica from vouching while its catalog gives its seat to
another machine. After a restart it has only its checkpoint's catalog. That was allowed for where the seat had been moved, but not where it had been voided.

**Fix.** A machine whose own move is later than its whole catalog is not unseated by that catalog.

**Test.** `a_machine_that_has_not_yet_applied_its_own_move_to_a_voided_seat_is_a_witness`, in `crates/directory/src/replica.rs`.

**Cost.** None.
