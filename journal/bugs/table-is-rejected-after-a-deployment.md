# A table that was sent again after a deployment was rejected

**A row that does not fit the programs in force is still sent if its key has a receipt. After `key_reused`, the command also tries the other meanings of a row's empty cells.**

A tester, which was a language model, paid a CSV file and deployed a version that made `memo` optional. Sent again, the paid line with an empty memo got `key_reused`, which invites a new key and a second payment.
After a version that added an argument, the whole file was called bad input. The command reads cells by the version in force, while a node compares a resend by the version that first ran it.

| Option | Verdict |
|---|---|
| Read the row by the version in its receipt | No. A member cannot fetch an earlier version's schema |
| Let the nodes read cells | No. It is a new part of the API |
| Take any receipt for the row's own | No. It would call a different payment under the same key paid |
| **Leave the comparison to the node, and offer it each spelling** | Built, in `crates/cli/src/send/source.rs` |

## What is left

The spellings are all empty cells as texts, and all left out. A row with several, of which a deployment changed only some, still gets `key_reused`. So can one whose argument has since been dropped or has changed its type.
This entry first said that texts and numbers were safe. A tester of the fix showed that an empty text and `5.00` are not: `clients/paid_rows_are_rejected_after_an_argument_is_dropped`.
More spellings would only move that limit. The fix to try is to give a caller the arguments' types of the version in its receipt.

It costs nothing for a file that fits. The test is `a_table_that_is_sent_again_after_a_deployment_gets_its_receipts`.
