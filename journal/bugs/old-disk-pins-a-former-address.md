# An old disk can pin a peer's former address

**Fixed.** Found by a tester of [a node's notes](machines-are-forgotten-with-the-disk.md). It is older than those.

**How it showed.** All machines move, with a joined node's table copied into every file. That node later moves alone. A third then came back on a disk from before both moves,
listed it at its former address for good, and reached it only by a detour. That showed twice in two runs. One more death then stopped every group, with two of three nodes up.

**Cause.** To `Edits::since`, the old disk made the table look freshly edited. The address that the edit overrides was taken from the noted catalog, so no later catalog ended it.

**Fix.** A node notes what its file said off its disk too, in `NAME.addresses`. If the noted catalog is later than the disk's, it compares its file with that. So it starts as it would have with its latest disk.
An empty disk still knows of no edits.

| Passed over | Because |
|---|---|
| Take the overridden address from the disk's own catalog | An edit that really is new would be void on an old disk, and a copy's node would dial the real machines |
| Ignore an entry that is among the node's former addresses | A move of all machines clears those |

**Cost.** One more small file, which is written when an edit is made or settled.

**Test.** `admission::a_disk_from_before_two_moves_does_not_take_its_node_back_to_the_first` failed without the fix.
It also failed with it on a loaded machine, in 11 of 48 runs. The first guess was that the node was killed between the writes of the notes' two files, so the test now waits for both. That was not the cause.
In a run that hung, the node had reached its peer at the right address, but its old disk had been copied before its certificate was saved. With no signer ready, the test's client could not connect.
The copy now waits for the certificate.

## Lesser finds of the same tester
Both are fixed, and their tests in `admission` failed before.

- Notes that were deleted under a running node were not written again until machines changed. If its disk was then emptied, it no longer refused a revoked machine. It now looks for them each second,
  unless the folder above them has gone too, as after a move. See `notes_that_are_deleted_under_a_running_node_are_written_again`.
- The command that `join` and `replace` print left out the `--notes` that they were given, and `--keys` and `--listen`. See `the_command_that_join_prints_has_the_places_that_it_was_given`.
