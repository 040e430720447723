# Late news of a split ended a backup

**Status.** Fixed.

**Found by.** A reader of the code.

**How it showed.** A backup that had copied the halves of a split was offered the whole range again. It exited with "a page of keys ... does not continue the backup", even with `--follow`. Nothing was lost from its folder.
That was shown with a relay that changed the offer. It has not been seen with nodes alone.

**Cause.** Every offer follows a refresh from the directory. But a node also takes a replica's word of a split before the directory has heard of it (`Subscriber::learn`).
So one node can offer the halves, and another then the whole. The copier took each offer's ranges as they were, and the writer rightly refuses a page that spans two of its ranges.

| Option | Verdict |
|---|---|
| Offer only what the directory has logged | No. A node would have to keep two placements |
| Try again after that error | No. A cluster that had gone back to before a split could keep a follower trying for ever |
| **Never ask for more keys than one of the backup's narrowest ranges has** | Built |

Any node serves any keys. At a start, the copier divides the offered ranges wherever the backup is divided. [While it runs](splits-in-a-row-freeze-a-follower.md), a fetch is only ever divided.
A cluster that has really gone back is still told by its catalog's version, and by each range's last transaction.

**Cost.** None is known.

**Test.** `a_backup_goes_on_and_resumes_through_a_node_that_has_not_heard_of_a_split`, which failed before.
