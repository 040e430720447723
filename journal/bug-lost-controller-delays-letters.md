# A lost controller delays letters that do not need it

**Status.** Partly fixed. Letters that have been tried once hold up no others. But only a try shows what a handler needs, so a
firm's letter still waits for one try of each that it has due before it. That is a round trip for every 32 once the loss is known,
but up to a whole timeout for tries that meet silence. In the simulator, with 800 such letters, the firm's other letters to the
same controller are held up until about 7 s after the loss. Other firms' have places of their own.

**How it showed.** Letters whose handlers need a lost controller hold up their firm's letters that do not, by 1.5 s for every 32.

**Cause.** The 32 places were by the *target's* controller (crates/controller/src/owner/courier.rs). A handler that needs a lost
one kept its place for 1.5 s (crates/controller/src/gateway/transaction.rs), and queued again 200 ms later (courier.rs).

**Fix.** A delivery gives up at its first `Unreachable`. Its letter then waits in the round of the controller that it lacked,
still first on its line, and that round pauses for half a second. `Overloaded` and `DiskFull` likewise pause the round of the
controller that they name, and no longer the target's.

**Test.** `letters_whose_handlers_need_a_lost_controller_delay_no_others_and_arrive_when_it_returns`, in
crates/sim/tests/sim/letters.rs. It waits 8 s for the first tries to end. With the 3 s that it had at first, it failed in spite of
the fix. `nor_do_they_delay_others_before_their_first_tries_have_failed` does not wait at all, and is expected to fail.

**Cost.** After a controller returns, its letters may wait half a second more. A letter that no longer needs the controller that
it lacked still waits for its turn in that round.
