# A leftover `--gone` revoked a healthy machine, and `origin` was not written again

**A node that would obey `--gone` does not start unless it has saved its note of that. A running node writes `gone` and `origin` again if they are deleted.**

A tester of the operator's tools kept the file `gone` from being replaced. The node dropped the error and obeyed the flag. After the next power cut it obeyed the flag again, and revoked the machine's replacement.
A deleted `gone` had the same effect. The check from outside had found that neither it nor `origin` came back after a deletion, since only a start wrote them.

The note is now saved before the flag reaches any replica. A start that fails after that has used the flag up, and the next says how to give it again. To ignore the flag and run on would also be safe, but the operator is waiting for its effect.

Each second, the node also empties an `origin` that no longer fits its files. It would otherwise fit again if files that the node had left were put back.
We did not have it write a fitting one instead, since that would vouch for an old copy that was poured over the running node.

It costs a few small reads each second. The tests, in `server`, are `a_node_does_not_obey_a_gone_that_it_cannot_note`, `the_notes_of_a_start_are_written_again_if_they_are_deleted`
and `a_file_that_the_node_has_left_is_not_original_once_it_is_put_back`.
