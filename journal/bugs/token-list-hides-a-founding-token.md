# The list of tokens hid a valid operator's token

**Status.** Fixed.

**Found by.** A tester of the operator's tools.

**How it showed.** The founding token was lost, and the hash of a new one was put in one node's `cluster.toml`. That node did not list the lost one, and could not revoke it. It went on working at every other node, and those did not list the new one.

**Cause.** A founding token was known only from the answering node's own file, until it was revoked or given an expiry.

**Fix.** Each node has the directory list its founding token, whenever it is in touch and finds that missing (`node/src/api/founding.rs`). Any node can then show it and end it. It still works only on nodes whose file has it.

**Test.** `a_lost_founding_token_is_listed_and_revoked_at_the_node_that_was_given_a_new_one`, with real processes.

**Cost.** One command from each node that starts before its token is listed. A token that has been taken out of every file is shown as valid until it is revoked. One whose node has only just reached the directory is missing for a moment.
