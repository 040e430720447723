# A false history overwrote a paused node's landmark

**Fixed. A node replaces its landmark of the directory only by one that is known to descend from it** (`directory/src/rollback/remember.rs`). No message or file changed.

| Option | Verdict |
|---|---|
| Take any higher landmark | The bug. Old disks that serve soon reach a higher position than the real ones did |
| Take landmarks only from answers to polls | No. Every command would wait for one more round of polls, and a late answer can be to a poll that showed an earlier landmark |
| Keep the old landmark beside the new one until a replica has checked it | No. It changes three files and the poll, and needs a bound on how many are kept |
| Have each bulletin repeat the landmark that it checked | No. It needs protocol 27, and the poll's id already says which that was |
| **Take a landmark of the same leader at once, and any other only in answer to a poll that showed the node's own** | Built |

## How it showed

A node was paused, the directory's disks went back, and the directory served again. An operator's command then asked every node to save a landmark of the new history.
The node woke, read that request before it had polled, and took the higher landmark. Its own had been the only proof of the loss, so the directory never stopped.

## The fix

A landmark has its term and a random mark that the term's leader drew. One leader's log has no branches, so a higher landmark with the same term and mark descends from the node's own. That is every landmark between two elections.

Across an election only a replica can tell. Each poll shows the node's landmark, and a replica now puts its own into the answer only if its log has the one that was shown.
The node believes that answer only if its landmark has not changed since that poll.

A node that is asked to save a landmark of another term polls within 20 ms, and saves once it has reached that landmark. If its own contradicts the directory, that poll stops the directory.

## What it costs

The first command after an election can take one more poll. A node that reaches no replica of the directory cannot help to acknowledge that command, just as if it were down. No speed was measured.

## What it does not cover

- The directory keeps the ends of its last 64 terms and the marks of its last 1,024. It can only assume a landmark that is older, as before.
- At a start a node takes the highest of the landmarks on its disk, in its notes and in its boot note. They are of one history, unless an operator has run that machine on another disk in between.

## Tests

`so_it_does_if_that_history_has_acknowledged_a_command`, in `sim/forgetting/directory.rs`, is the run above. The unit tests in `remember.rs` have the late answer to an earlier poll.
