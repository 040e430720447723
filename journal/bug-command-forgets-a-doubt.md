# The command says that nothing was applied when it was

**Status.** Fixed.

**How it showed.** The answer to `hopwire deploy` or `hopwire token issue` was lost, and the node was then out of reach. The
change had taken effect, but the command exited with 4, "nothing was applied".

**Cause.** The client tried again and reported only its last failure. It kept an earlier doubt only for sends. Also, a node that
lost the time just after saving a revocation answered `aborted`.

**Fix.** Once a try of any change has had no answer, a 504 or a proxy's error, every ending but a success is unknown, and the
command exits with 5. After such a doubt `token issue` says that there may be tokens to revoke. Nothing in a node's revocation can
fail once it is saved.

**Test.** `a_change_that_may_have_been_applied_stays_in_doubt_whatever_fails_later`, in `crates/client`. The change in the node
has no test of its own.

**Cost.** A change that was in doubt and is then rejected exits with 5, and not 2.
