# A second accepted loss let replaced directory machines back in

**Status.** Fixed.

**Found by.** A tester of the fix for [a voided move](voided-move-lets-machines-back-in.md).

**How it showed.** Two directory machines were suspended with their clocks, and replaced. All three machines were lost, and that loss was accepted, which voided the moves. Later the three disks
were lost, and that was accepted too. When the first two machines resumed, every node of a controller answered a read with the balance of before an acknowledged payment.

**Cause.** The new directory took back the moves in the nodes' copies of the catalog, but not the voided ones. So the nodes went back to their configuration, which named the founding machines.

**Fix.** It takes back voided moves too, and a node keeps its copy until it has. Each such seat is [kept for the machine that has it now](backup-keeps-seats-for-dead-machines.md).

**Test.** `a_voided_move_outlasts_a_second_loss_and_the_seat_goes_to_its_present_holder`, in `directory/src/catalog/salvage.rs`.

**Cost.** No encoding changes, but a logged copy now does more. Do not accept a loss in a directory whose replicas run versions from both sides of this fix.
