# A lost controller delays letters that do not need it

**Status.** Fixed.

**Found by.** A reader of the code for time, letters and deployments who had written none of it.

**How it showed.** Letters whose handlers need a lost controller hold up their firm's letters that do not, by 1.5 s for every 32.

**Cause.** The 32 places were by the *target's* controller (crates/controller/src/owner/courier.rs). A handler that needs a lost
one kept its place for 1.5 s (crates/controller/src/gateway/transaction.rs), and queued again 200 ms later (courier.rs).

**Fix.** A delivery gives up at its first `Unreachable`. Its letter then waits in the round of the controller that it lacked,
still first on its line, and that round pauses for half a second. `Overloaded` and `DiskFull` likewise pause the round of the
controller that they name, and no longer the target's.

The first tries meet silence, and kept their places for a whole timeout, so the firm's other letters were still held up for 7 s. A try
that has been out for a second now moves to a second set of places. By then the loss is known, and later tries learn of it in a round trip.
A letter still waits for one try of each that its firm has due before it, as it does with no fault.

**Test.** `letters_whose_handlers_need_a_lost_controller_delay_no_others_and_arrive_when_it_returns`, in
crates/sim/tests/sim/letters.rs. It waits 8 s for the first tries to end. With the 3 s that it had at first, it failed in spite of
the fix. `nor_do_they_delay_others_before_their_first_tries_have_failed` does not wait at all.

**Cost.** A firm with slow letters may have 64 under way to a controller. After a controller returns, its letters may wait half a second more. A letter that no longer needs the controller that
it lacked still waits for its turn in that round.
