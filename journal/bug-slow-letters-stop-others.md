# One firm's slow letters stop another's

**Status.** Open.

**How it showed.** One firm's 32 slow letters stop every other firm's letters to that controller, for twice as long at each try,
up to 320 s.

**Cause.** A try keeps one of its round's 32 places (crates/controller/src/owner/courier.rs) for up to 320 s
(crates/controller/src/owner/deliveries.rs), and posters take turns only at places that are free.

**Fix.** Not tried yet. This is the plan. Let no poster have all the places: as with memory, none takes more than it leaves free.

**Test.** [`time/one_firms_slow_letters_stop_anothers`](../cases/time/one_firms_slow_letters_stop_anothers.py), expected to fail.

**Cost.** Not known yet.
