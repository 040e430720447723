# One firm's slow letters stop another's

**Status.** Fixed.

**Found by.** A reader of the code for time, letters and deployments who had written none of it.

**How it showed.** One firm's 32 slow letters stop every other firm's letters to that controller, for twice as long at each try,
up to 320 s.

**Cause.** A try kept one of its round's 32 places (crates/controller/src/owner/courier.rs) for up to 320 s
(crates/controller/src/owner/deliveries.rs), and posters took turns only at places that were free.

**Fix.** No poster takes more places than it leaves free. A round now has 64, so one firm alone still has 32. Seven firms
could still fill those, so there are 448 more, for posters that have none, one each.

**Test.** `one_firms_slow_letters_leave_a_place_for_anothers` and `so_do_the_slow_letters_of_many_firms`, in crates/sim/tests/sim/letters.rs.

**Cost.** With several firms, up to 512 deliveries to a controller are under way, where there were 32.
