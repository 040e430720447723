# Splits in a row froze a following backup's cut

**A split or a move now ends no request of a backup. When a page has been taken, the next ones go by the new ranges.**

**Found by.** A tester of the operator's tools.

**How it showed.** With 14 splits in a row on links of 60 ms and no fault, a restore lost payments that were acknowledged up to 9.4 s before the failure.
Once [the halves shared their check](backup-stops-at-an-old-transaction.md) it was milder, but the cut still got over 5 s old.

**Cause.** At every change of the ranges the copier dropped all requests, and began again. Each range then needed a page and a check before the next change, or it did not advance.

## The fix

| Option | Verdict |
|---|---|
| Drop only the requests of the ranges that changed | No. A range that is split again and again would still stand, and the cut with it |
| Keep the first ranges for good | No. A node asks the parts of a wide range in turn, which soon takes too long |
| **Let every request end, and divide its successor by the latest ranges** | Built |

Any node serves any keys, so the old request is still good. Its parts go on from where it ended. A single backup gives up on no range whose nodes have changed since it was asked for.

The tester's script ran three times on each build, in turn, on a very busy machine:

| | Worst lag | A restore lost |
|---|---|---|
| Before, with the shared check | 5.3, 4.6 and 6.5 s | 2.3, 1.5 and 2.9 s |
| After | 3.1, 8.2 and 3.1 s | 1.4, 4.2 and 1.3 s |

In the run with 8.2 s the cluster itself stalled: a payment took 6.1 s, and in the others at most 1.7 s. The cause of that stall was not sought.

## On S3

A tester of the earlier fixes found that each split put a follower 5.6 s behind if S3 took 1.6 s for a request, and up to 8.1 s if it took 2 s. Both causes were new:

- To begin again was to wait for every overlapping commit, and then make one more. That has gone with the fix above.
- A half's check began just before a commit, which blocks, so its page missed that commit. A tick that begins a check now gathers answers for another quarter of a second first.

## Cost

A request for a range that has just been split many ways may use up its `--patience` before it is divided. A commit after a check is a quarter of a second later.

## Tests

`a_follower_advances_though_the_ranges_change_faster_than_a_page_arrives`, which failed before. A relay changes every offer, and holds each page for two offers.
The case `copies/split_puts_a_follower_on_a_slow_bucket_behind` has four splits on S3 that takes 1.6 s. The cut reached ages of 5.6 to 7.2 s before, and 4.0 to 4.1 s after.
