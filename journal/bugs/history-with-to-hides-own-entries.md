# A span of a member's history lacked its own entries

**Status.** Fixed.

**Found by.** A tester of the clients.

**How it showed.** A firm lent an object overnight. Its whole history had entries 1, 2 and 4, but the day before had none, and the day after had 4.

**Cause.** `to` became the read's cut, and a member is shown a history only if it owns the object at the cut.

**Fix.** It is enough to own it at `to`, or at the request's own cut. The answer's `at` is the one that counted, so the next page is shown too. Each entry is sifted as before.

**Test.** `a_span_of_history_has_its_owners_entries_though_it_ends_while_another_had_the_object`.

**Cost.** One more read, if the member did not own it at `to`.
