# Disks that were replaced by empty ones restored as whole

**Fixed. A disk no longer counts towards the directory's majority if the best log shows that its node went on without it.**

**Found by.** A tester of the operator's tools.

**How it showed.** Each node in turn had its folder put aside, and was refilled on an empty disk. A restore from most of the old folders had 15 of 40 acknowledged commits, said that nothing was lost, and gave no warning.

**Cause.** A majority of the directory's disks has every commit only if none of them has been replaced. No copy was made here, so [nothing marked the folders as left](proven-on-a-word.md).

| Option | Verdict |
|---|---|
| Log an identity of each refilled disk | Not needed. Each start of a node of the directory takes its witness's seat anew, and the log has that |
| Count only disks that have the best one's last commit | No. A follower that lagged at the crash would cost the verdict |
| **Do not count a disk that lacks a commit, if its node has taken a seat since its log ended** | Built |

**Cost.** The restore replays each directory log that is behind. A node that had just restarted at the crash, and had not caught up, does not count either.

If most disks are replaced at once, or a replaced node's seats have all moved away since, no log shows it. The restore's proviso covers that.

**Test.** `proofs::disks_that_were_replaced_in_turn_by_empty_ones_are_not_called_whole`.
