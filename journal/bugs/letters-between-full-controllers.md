# Letters between two full controllers never arrived

**Status.** Fixed for controllers that requests have filled. One harder way to the same wait is left.

**Found by.** A tester, which was a language model, on the release `80eaa815`.

**How it showed.** A firm had a desk on each of two controllers, and each desk set timers for the other until the firm had no more room. Each timer's handler sent one letter. None of the 400,000 timers was ever delivered.

**Cause.** A delivery ends its letter on one controller, and its handler's letter waits on the target's. `Room::admits` credited the ended letter only where it had waited.
So each delivery needed a place that only a delivery the other way could free.

**Fix.** A delivery that ends its letter elsewhere, and adds just one here, may go on until its poster has eight letters for each free place, where anything else stops at four (`controller/src/locks/room.rs`).
That is 22,000 places that no request can take. A minute after the timers fell due, 310,694 had been delivered, on a very busy machine.

**What else was considered.** With no limit on such a delivery, a firm could funnel its shares of many controllers into one, and shut the other firms out there.
To admit it whenever its source is the fuller controller has neither flaw. But the voter does not know how full the source is, so every prepare would need a new form.

**Test.** `timers_between_two_controllers_that_they_have_filled_arrive_though_each_sends_a_letter`, in `lab/sim/tests/sim/letters.rs`.

**Cost.** One firm can leave the others 27,800 places without an accomplice, where it left 50,000. With one it could already [leave 14,700](full-share-blocks-a-line.md).

**What is left.** By reasoning alone, a firm can still fill those places too, on two controllers, with timers that move there from a third. If each of those then sends a letter to the other controller, they wait as before.
