# A command that only reads said that it may have been applied

**Status.** Fixed.

**Found by.** The check of the promises from outside.

**How it showed.** The node that `hopwire export` was reading from failed, and the command exited with 5: "it may have been applied;
send again, with the same key". An export changes nothing in the cluster. `audit`, `digest`, `get`, `history`, `status`,
`token list` and `quota list` did the same.

**Cause.** The exit code went by the error alone. A request that got no answer, or a 500, 502 or 504, was always taken for a change in doubt.

**Fix.** A command that only reads never exits with 5. After no answer, a 502 or a 504 it exits with 4, since trying again may work.
After another error of the node, such as a 500, it exits with 1.

**Test.** `a_command_that_only_reads_never_says_that_it_may_have_been_applied` in `crates/hopwire/tests/processes/commands.rs`.

**Cost.** A script that tried a read again on 5 must do so on 4.
