# A following backup fell behind with the number of controllers

**A folder's commits now run beside the fetching, overlap, and take two rounds of syncs however many ranges there are. A range waits for its fresh cut without a permit to scan.**
Two parts of the promise are still open, and are under [What is left](#what-is-left).

## How it showed

Testers, which were language models, ran both of these on `80eaa815`. The later figures are of one run each, with a debug build on three cores of a very busy machine.

| The case | Its cut's age before | After | The change that gave that |
|---|--:|--:|---|
| 36 controllers, 200 trades a second, and syncs of 0.5 s | Up to 10.5 s | Up to 1.5 s | The folder's commits |
| 144 idle controllers on three nodes 100 ms apart, with a scoped token | 12 s in the middle | 0.9 s in the middle, and 1.1 s at most | The permits |

At full size, beside 150,000 trades a second, [it fell 90 s behind](../where-the-time-goes-at-full-size.md#2-a-following-backup-fell-90-s-behind). That has not been run again.

## The causes

A commit synced each range's file on 8 threads, then the manifest, and then its folder: seven syncs in a row for 36 ranges. No fetch began meanwhile. Each new file's name took another sync as it was made.

A node took one of its few permits to scan, and held it while the controller logged the fresh cut. So a beat took several round trips for every few ranges.

## The fix

`crates/backup/src/folder/commits.rs` gives each commit a thread. It syncs all its files, their new names and a draft of the manifest at once. It renames the draft once the commit before it has, and then syncs the folder.
A commit that fails also fails every later one, since their manifests name its history. If 16 commits or 512 files are on their way, a beat begins none, and the fetching goes on.
The stored form is unchanged, but for drafts named `manifest.N.new`.

The node first makes an empty read at the fresh cut, and takes the permit only for the page itself. That costs one more read for each range at each beat. A page that small could have been answered at once, but one transaction can make it megabytes, which only the permits bound.

## A fault of the fix

A tester of the fix made each sync of the folder fail after a second. The follower went on reporting new cuts, and with an emulated power cut 85 payments below the last one were lost.
A failed commit had renamed its manifest, the writer took that for committed when it began again, and a report no longer waited for a commit. The writer now syncs the folder before it reads the manifest. The case is `copies/follower_reports_cuts_whose_sync_failed`.

## What is left

- **A folder bears syncs of about 2 s, by reckoning, where 4 s are promised.** One round would need a manifest that may reach the disk before its history, and so a reader that checks the end of each file and can fall back on an earlier manifest. That is a change of the backup's format, and has not been tried.
  A change of the catalog and a new range's folder also still take their syncs in turn.
- **A range has one page in flight,** and none is taken in while the offer is renewed. By reckoning, a controller that writes over about 30 MB a second still outruns it.

## Tests

`a_follower_goes_on_beside_a_stuck_commit_and_no_later_one_counts_if_that_fails` and `a_backups_ranges_wait_for_their_fresh_cuts_together`.
The case `copies/folder_with_syncs_of_three_seconds_leaves_a_follower_behind` is expected to fail.
