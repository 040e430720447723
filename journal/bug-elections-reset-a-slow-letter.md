# Each election resets a slow letter's time

**Status.** Open.

**How it showed.** A letter whose handler takes 8 s is never delivered while its controller changes leader every 10 s.

**Cause.** The count of timeouts (crates/controller/src/owner/deliveries.rs) is only in the leader's courier
(crates/controller/src/owner/courier.rs), so each leader begins at 5 s.

**Fix.** Not tried yet. This is the plan. Give a first try as long as the letter has been due, within the same 320 s. The ledger
has that time, so nothing new is logged. It makes slow deliveries keep their places for longer, so mend
[that](bug-slow-letters-stop-others.md) first.

**Test.** [`time/each_election_resets_a_slow_letters_time`](../cases/time/each_election_resets_a_slow_letters_time.py), expected
to fail.

**Cost.** Not known yet.
