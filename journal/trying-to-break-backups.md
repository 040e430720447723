# Trying to break backups

**A second reader tested [the landmark](a-backup-checks-a-landmark.md) and [the chain of commits](a-followers-commits-form-a-chain.md) on real processes. Both designs stay, with four faults mended.**

| Fault | Fix | Not chosen |
|---|---|---|
| Three kinds of rewind passed unnoticed | [Compare what no landmark covers](bugs/rewinds-that-no-landmark-shows.md) | See that entry |
| A slow copy of a live bucket could end before a cut that had been reported | A chained manifest also has the ranges of the last commit that had ended | To tell operators to copy all slots at one moment, which no tool does |
| Before an upgrade was finished, a new follower made its backup unreadable to `c4310433` | No chain until the cluster gives a landmark | A line in the changelog, which was there. It left a cluster that goes back to that release without a backup |
| The cases' S3 server stored half an upload if the sender was killed | It drops that upload, as S3 does | |

## A slow copy

We found this by reading. A tool copies the sixteen slots one after another. If it comes to the slot of the last reported commit late, a later commit may have taken that slot.
That commit relies on others, whose slots were copied before they arrived. So no manifest at or after the reported cut counted, and the copy ended up to fourteen commits earlier. In `c4310433` every manifest was whole.

A manifest with `pending` now has `carried`, the ranges of the commit before those. Its history is in its place or inline there, so one manifest alone gives that cut.
This replaces the reader's rule of reading the slots up to four times while the writer outran it. It costs a second list of ranges in each chained manifest.

`a_slow_copy_of_a_live_bucket_has_the_cut_that_was_reported_before_it_began` fails without the fix. On real processes, seven copies without the fix did not hit the window.

## The format during an upgrade

We upgraded three nodes of `c4310433` under load, with uploads of 1.5 s, and then started the new follower, as the changelog says. Before `hopwire upgrade finish`, the old release could neither restore nor continue that backup.
It can now do both. The price is that until then a commit repeats all that is on its way, and commits overlap only up to 8 MiB, which was that release's limit too.
The test is `no_commit_needs_version_two_of_the_format_until_the_clusters_upgrade_is_finished`.

## What else was tried

All ran in debug builds, on four cores of a machine whose load was between 30 and 160. The S3 server was that of `lab/cases/lib/bucket.py`.

| Trial | Result |
|---|---|
| Kills, rival followers and splits under load, with uploads of 0 to 3 s. Of all requests 2% were refused, and 2% of uploads failed after they were stored | In two runs of 105 s, all 56 restores reached the cut that had been reported, each with exactly the transactions that were acknowledged up to its own. Of those, 40 were from slow copies and 14 from the live bucket. Each of four rivals took over |
| The same, before the server dropped half uploads | A manifest was damaged for good. Our first guess was the chain. It was the server, and every restore and follower refused the backup |
| The probe of conditions, with answers of 503, 500, 400 `RequestTimeout`, 409 and 501, on a sound server and on two that ignore a condition | All 15 were right. A passing error neither convicts nor clears a server, and 501 ends the backup with its cause |
| Snapshots put back under a follower | It stopped, `status` said why, `open` was refused, and the backup restored all 12 transactions |
| Snapshots from within the landmark's term, and then 66 real elections | The backup was refused twice in a row. With the fix disabled it exited with 0. A sound backup from before the elections went on, and restored |
| Snapshots put back, with [reboots](reboots.md) | `open` and `--last-backup` were refused. The follower waits while the cluster is unconfirmed, so its landmark does not stop an untrue `--last-served`. It stopped once that was given, and `open` was then refused |
| An upgrade under a follower, with splits, and then a scoped token | The new release restored every transaction. The old one refused the backup, and named its version |

## The landmark's tests, with its parts disabled

| Disabled | What failed |
|---|---|
| The node's verdict that a landmark is lacking | `a_landmark_outlives_a_restart_and_one_of_another_past_is_lacking` |
| Showing it to every node, or the refusal of `open` | `every_node_learns_from_a_backup_that_the_cluster_went_back_and_refuses_to_open`, for each |
| The writer's heeding of the verdict | `a_cluster_that_lacks_the_landmark_or_no_longer_gives_any_has_gone_back` |
| That, and the check of old transactions | `a_split_does_not_hide_from_a_backup_that_its_cluster_went_back_in_time`. It now demands the landmark's own message, since either check would refuse the backup |
| The repeat within 5 s | `a_transaction_is_read_again_only_until_a_page_five_seconds_later_has_shown_it` |
| The doubt about what was copied before the first landmark | `what_was_copied_without_a_landmark_is_compared_once_more_however_old_it_is` |

## The tests that those changes had altered

| Test | Verdict |
|---|---|
| The relay of `followed_ranges` | As strict. It matches an offer by its path, and would otherwise have let offers with a landmark through unaltered |
| `if_each_upload_takes_three_seconds_a_followers_commit_waits_for_no_earlier_one` | As strict. If it held up a slot that the commit did not use, its assertion of the cut would fail |
| The bucket in memory, whose `probe` never fails | As strict for a backup's contents. It leaves a failing probe untested, which the trial above covers only by hand |
| The race of rival writers | As strict. It keeps its 40 rounds and its assertions, and gains 20 with large commits |

## Two things that stay

**A follower still sends each byte twice.** To spare a quick server the copies, a commit must upload its objects first and its manifest after them. If the server then turns slow, that commit takes two uploads, and the cut is 8 s old at 4 s each.
A follower could send the copies only once the objects are late by a few tenths of a second, but uploads of 4 s leave only half a second to spare. We did not build that, and [the manual](../docs/sizing.md#a-backups-link) states the cost.

**The format's crate still depends on the model,** for a token's attributes and the log of changes. Copies of those types would repeat the parser of scopes. `backup/tests/folder/spelling.rs` pins their JSON instead.
