# The Python client sends after its patience has ended

**Status.** Fixed.

**Found by.** A reader of the SDKs, clients, commands and audit, who had written none of them.

**How it showed.** With one controller down, 6,000 sends took all of the client's 256 places in turn. A payment that waited behind
them was first sent long after its patience had run out, and committed then.

**Cause.** The wait for a place had no deadline.

**Fix.** It ends with the call's patience, which then raises its earlier doubt, or else `Aborted` with the code `overloaded`. Only the
wait has that deadline, or a request that had left would be called aborted. A patience of 0 means one try, and waits as long as one may take.

**Test.** `test_a_send_that_finds_no_place_in_time_never_leaves`.

**Cost.** None.
