# When the override takes time back, an intact controller aborts what it acknowledged

**Status.** Closed: no loss is accepted any more, and [the way back is a restore](../backups.md#what-was-retired).
On real processes, `an_old_directory_and_an_old_controller_stop_beside_intact_ones_and_are_restored` strikes this fault and restores.
The rest of this entry is as it stood before.

**Until then.** Open.

**Found by.** A tester of the fixes for accepted losses.

**How it showed.** The directory and controller 0 were backed up. The directory then accepted a loss twice, on intact disks, which put cluster time 19 s ahead of
the wall clocks. Sends wrote on controller 1 and read on controller 0, and all nodes died. The backups were restored 10 s later, and
`--trust-disk-and-risk-losing-commits` excused controller 1. [Time went back](time-goes-back-with-an-accepted-loss.md), to 8 to 10 s before the crash. Controller 1 then returned with
all its disks. In two runs on `2222cca`, 8 and 2 of 60 clients lacked their last acknowledged send there. On `23f71df`, 5 did. **Every wall clock was right,** so checking them does not help.

Nothing was lost when controller 1 was awaited in place of the override, when there was no earlier loss, or after only one, which put time 7 s ahead and did not take it back. Each was run once.

**Cause.** This was read in the code, and not traced. `Dissent::note_passed` ends the span of controller 0's loss a second after the time that resumed, which is below the votes that it lost.
So `is_unsure_for_a_loss` is false, its fence is a No where it should be `Lost`, and controller 1 aborts its seals.

**Fix.** None. It was found at the very end of the work, and no mend was tried. Start every controller that still has its disks, and excuse only one that is gone for good.

**Test.** The case `storage/excused_controller_aborts_what_it_acknowledged` is expected to fail. In its one run, on `2222cca`, 5 of 60 clients lacked a send.

**Cost.** None so far.
