# Notes that hung kept landmarks off a sound disk, and a revoked token worked again

**Status.** Fixed. It came with `54b8affc`, and was never released.

**Found by.** A tester of [that fix](old-directory-goes-unnoticed.md#the-notes), with an `fsync` that sleeps for paths in `cluster.notes`.

**How it showed.** On six nodes a token was revoked, and 8 s later the directory's five disks went back. The token worked again, 2 times of 2, though the sixth node had kept its disk.
On seven nodes, with only the two outsiders' notes hung, every `token issue` ended `undecided`. All nodes said that they were ready, and logged nothing.

**Cause.** One thread did all chores, and wrote each landmark to the notes before it wrote it to the disk. The checks of free space and of a moved folder, and the storage's repairs, stood still with it.

**Fix.** The notes have a thread of their own (`server/src/notes/writer.rs`). The chores hand it one update at a time, and wait for up to 0.5 s. While an update is overdue they do not wait at all,
and keep the newest landmark for the next. After about 5 s the node warns, and it says when the hang is over.

| Option | Against | |
|---|---|---|
| Undo `54b8affc` | Old disks go unnoticed again in more cases, and a change of machines could still stop the chores | Not done |
| Write the disk first | It saves one landmark more, and then hangs all the same | Not built |
| A thread that is never waited for | A command could be acknowledged before sound notes had its landmark | Not built |
| **A thread, and a wait of 0.5 s** | The cost below | Built |

**Test.** `a_node_whose_notes_hang_says_so_and_still_saves_landmarks_on_its_disk`, on processes, with a pipe in place of the note's draft.

**Cost.** One thread, woken ten times a second. Notes that take over 0.5 s lag behind what the node has said it saved, as full or read-only ones do. No speed was measured.

**What still waits for the notes.** A start, which must read them. And a node whose files were deleted while it ran: it must [note that run as outlived](renamed-folder-loses-commits.md)
before it goes on, and its chores then look for that note every second until it restarts. That is as before `54b8affc`, and was read in the code, not tried.

**A fault that kept its notes.** `old_directory_plain` ends by putting the real disks back, which are old too if the directory went on meanwhile. One run that kept the notes at that step did not heal:
three of five disks had gone back again, commit 838 was remembered, and the voters reported logs to 837. So it stopped, as it must. The fault now deletes the noted landmarks at both steps, and one run with the same seed healed.
