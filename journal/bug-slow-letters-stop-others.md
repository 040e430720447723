# One firm's slow letters stop another's

**Status.** Fixed.

**How it showed.** One firm's 32 slow letters stop every other firm's letters to that controller, for twice as long at each try,
up to 320 s.

**Cause.** A try kept one of its round's 32 places (crates/controller/src/owner/courier.rs) for up to 320 s
(crates/controller/src/owner/deliveries.rs), and posters took turns only at places that were free.

**Fix.** No poster takes more places than it leaves free. A round now has 64, so one firm alone still has 32. It takes seven firms
with slow letters to one controller, all at once, to fill them.

**Test.** `one_firms_slow_letters_leave_a_place_for_anothers`, in crates/sim/tests/sim/letters.rs.

**Cost.** With several firms, up to 64 deliveries to a controller are under way, where there were 32.
