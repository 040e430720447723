# A table that was sent again after a deployment was rejected

**A row that does not fit the programs in force is still sent if its key has a receipt. After `key_reused`, the command reads the row by every version that was ever deployed, and offers the node each reading.**

A tester, which was a language model, paid a CSV file and deployed a version that made `memo` optional. Sent again, the paid line with an empty memo got `key_reused`, which invites a new key and a second payment.
After a version that added an argument, the whole file was called bad input. The command reads cells by the version in force, while a node compares a resend by the version that first ran it.

| Option | Verdict |
|---|---|
| Let the nodes read cells | No. It is a large new part of the API |
| Take any receipt for the row's own | No. It would call a different payment under the same key paid |
| Offer the node two more spellings: all empty cells as texts, and all left out | Built first, and taken out. A tester showed that it fails for a row with several empty cells, and for `5.00` once its argument has been dropped |
| Offer every combination of the cells' possible meanings | No. There are too many, since other messages' columns are empty too |
| **Read the row by each version's own types** | Built, in `crates/cli/src/send/source.rs`. A member could not fetch an earlier version's schema, so `GET /v1/programs` has gained `all=true` |

A cell that the version in force cannot read at all, such as a text where it wants JSON, now also makes only its row a misfit, which is sent if it has a receipt.

It costs nothing for a file that fits. A node of `80eaa815` lists only the versions in force, so during an upgrade such a row can still get `key_reused`.
The tests are `a_table_that_is_sent_again_after_a_deployment_gets_its_receipts`, and the case `clients/paid_rows_are_rejected_after_an_argument_is_dropped`.
