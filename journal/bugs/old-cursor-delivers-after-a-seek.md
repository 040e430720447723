# A receiver that was being filled again got the newest event first, and dropped all the rest

**Status.** Fixed.

**Found by.** A tester, which was a language model, on the release `80eaa815`.

**How it showed.** A receiver was stopped and emptied, and started once `seek` had been answered. It ended with 2 of 52 trades.

**Cause.** The holder learns of a seek only at its next save, and delivered from its old place until then.

**Fix.** `hopwire worker seek` reads the lease as its own transaction left it, and waits until that would have run out. A holder stops by its own clock before then.
Returning as soon as the lease is taken again would be wrong, since a second worker takes it at once while the first goes on.

**Test.** `nothing_comes_from_the_old_place_once_a_seek_has_been_answered`.

**Cost.** `seek` takes up to one lease, which is 10 s by default and 10 minutes at most. It says how long it will wait.
