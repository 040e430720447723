# A backup joined two pasts where no landmark showed the rewind

**Wherever no landmark covers a range's last transaction, a backup now compares that transaction with the cluster's before it takes another page. Where a landmark does, it still reads nothing old.**

| Option | Verdict |
|---|---|
| Refuse to go on whenever the cluster cannot vouch for the landmark | No. Every backup would end at an upgrade, and a monthly one after a few rolling restarts |
| Keep the end of every term in the directory | No. It mends one of the three cases, and changes a stored type |
| Have each half of a split fetch its parent's last transaction by itself | No. With many splits that is a request for every pair of ranges |
| **Bring back the shared check of `c4310433`, but only for what no landmark covers** | Built |

## How it showed

[The landmark](../a-backup-checks-a-landmark.md) replaced a check of old transactions, and its author listed three cases that only the old check had caught. All three were therefore regressions.

1. **No landmark yet.** Until `hopwire upgrade finish`, nothing checked half of a split, or a range whose last transaction was a page away. Nor did the first backup after that.
   We upgraded three nodes of `c4310433`, took a backup, put the nodes back to snapshots, and split both controllers. The next backup exited with 0, before the upgrade was finished and after.
2. **A forgotten term.** The directory keeps the ends of 64 terms, and took any older landmark to be its own.
3. **A controller's last moment.** A landmark does not cover the last 5 s of a controller, and after a split no page repeated that transaction.

## The fix

`Writer::past_to_check` names the transaction unless a landmark covers it or the page repeats it, and the copier holds the page until a `Check` has compared it.

The directory now says when it can only assume a landmark, and the offer has `cannot_tell`. The backup then treats all that it has as copied without a landmark, so each range is compared once.
That doubt is in the manifest, so a second run does not lose it. If such an offer comes in the middle of a run, the pages since the last commit are fetched again, since their own transactions would pass the comparison.

A check waits for an archive that is away. `c4310433` left the check out.

## What it costs

- About 130 lines that the landmark had deleted are back.
- For 5 s of history after a split, a half without rows of its own waits for one more request at each beat, which both halves must answer.
- A slow archive can hold up the first backup after an upgrade or after 64 elections, and any backup before the upgrade is finished. We did not measure these costs.
- A rewind that only this check finds is told to no node, since the directory has nothing to contradict.

## Before an upgrade is finished

The first fix kept two exceptions of `c4310433` for a backup without a landmark, since its checks never end. Each could join two histories, and both are now deleted.

| Exception | How a rewind passed | Test |
|---|---|---|
| A check was left out if its transaction was in an archive that is away | The backup took the next page unchecked | `nor_does_one_before_an_upgrade_is_finished` |
| A running follower checked no page without rows | A follower can outlive a rewind, since it repeats its requests within its patience. A quiet range then advanced unchecked beside the new rows of other ranges | `until_then_a_follower_reports_no_cut_that_it_could_not_compare` |

We knew only of the first. The second showed when we asked why a follower did not wait once the first was gone.

The price is paid only until the upgrade is finished. A follower with a quiet range whose last transaction is archived stands still for a whole outage of the archive, and warns that it is behind.
A quiet half of a split costs one more request at each beat. We did not measure that.

## Tests

`followed_ranges` gives a backup a transaction that the cluster lacks, and splits the controller, for each of the three cases. With the check disabled all three failed.
Its relay stands in for the missing landmark and for the 64 elections. Another test shows that the backup of a sound cluster goes on. `backup/tests/folder/landmarks.rs` has the writer's rules.
