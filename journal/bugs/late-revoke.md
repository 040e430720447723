# A late `revoke` shut out the machine's replacement

**Status.** Fixed.

**Found by.** A tester of the core.

**How it showed.** A proxy held up the first try of `hopwire revoke n6`, and the second passed. The operator replaced n6. The proxy then delivered the first try, and the new machine was revoked, in 3 of 3 runs.

**Cause.** A replacement takes its predecessor's name, and the request named no version of the catalog. The node also looked the name up before it refreshed its catalog, so one that lagged could have answered 200 for the former machine.

**Fix.** `DELETE /v1/members/NAME/machine` needs `Hopwire-Seen`, as `replace` does, and the client reads it once for all tries. The name is looked up in the refreshed catalog. No release has that route.

**Elsewhere.** A split names no version either. Its client asks only once, and a late one undoes no command, so it was left. If an operator repeats one that seemed lost, the controller may be split twice.

**Cost.** One more request.

**Test.** `membership::a_late_copy_of_a_revocation_spares_the_machine_that_has_taken_the_name` runs real processes, and failed without the fix.
