# The command says that nothing was applied when it was

**Status.** Fixed.

**Found by.** A reader of the SDKs, clients, commands and audit, who had written none of them.

**How it showed.** The answer to `hopwire deploy` or `hopwire token issue` was lost, and the node was then out of reach. The
change had taken effect, but the command exited with 4, "nothing was applied".

**Cause.** The client tried again and reported only its last failure. It kept an earlier doubt only for sends. Also, a node that
lost the time just after saving a revocation answered `aborted`. And a node sends an order to the directory again every 0.4 s: if
the first copy was obeyed and its answer lost, a second could be `overtaken` or `unauthorized`, which says that nothing was applied.

**Fix.** Once a try of any change has had no answer, a 504 or a proxy's error, every ending but a success is unknown, and the
command exits with 5. After such a doubt `token issue` says that there may be tokens to revoke. Nothing in a node's revocation can
fail once it is saved. The directory remembers the last 1,024 orders that it obeyed, and answers their copies as it did the first.

**Test.** `a_change_that_may_have_been_applied_stays_in_doubt_whatever_fails_later`, in `crates/client`, and
`a_second_copy_of_an_order_that_was_obeyed_is_not_rejected` in the directory. The change in the node has no test of its own.

**Cost.** A change that was in doubt and is then rejected exits with 5, and not 2. The directory's checkpoint has one more field (format).
