# A file paid twice when another operator sent it again

**Before an operator's file is sent, the command looks for its lines in the other callers' receipts, and refuses a file that one of them has sent.**

A tester, which was a language model, sent a file of 1,000 as the operator `olga`, and restored the cluster. Her token was then told to use the restore's `operator.token`. With that the file paid 2,000, since keys belong to their caller.

| Option | Verdict |
|---|---|
| Note the caller in a file beside the payments | No. After a disaster the file is sent from another machine, or from standard input |
| Give all operators one set of keys | No. It changes what a stored receipt means, and two operators' counters would collide |
| Look up every line for every operator | No. It costs a read for each line and each name |
| **Look up 256 lines, evenly spread from the first, for each operator's name and each firm that the object names** | Built, in `crates/cli/src/send/other_callers.rs` |

The first version took the firm only from an `@` in the id. A tester of the fix then had an operator pay a member's file again, from `account:acme`. So the object is now read too.

The summary also says how many lines had committed before, so that a harmless repeat no longer looks like a second payment.

## What is left

A file of over 256 lines passes if none of the sampled ones was sent before, as when a few paid lines are copied into a new file. A lookup that fails counts as no receipt, so that one unreachable controller does not hold back the whole file.
A member or a scoped token cannot read others' receipts, and a single `hopwire send --key` is not checked.

## Cost

An operator's file first lists the tokens, and makes up to 256 reads for each name. Those are sent in bulk.

## Test

`a_file_that_another_operator_has_sent_is_not_paid_again_and_steers_no_terminal`.
