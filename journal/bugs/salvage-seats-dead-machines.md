# A new directory gave its own seats to dead machines

**Status.** Fixed.

**Found by.** A tester of the fix for [an accepted loss in the directory](accepted-loss-of-a-deployment.md), which had caused it.

**How it showed.** Two directory seats had once been replaced. All three machines were then lost, and the loss was accepted on three new ones. These logged that their seats had moved to the dead
machines, and had no leader from then on.

**Cause.** The directory took back every move in the nodes' copies of the catalog, also those of its own seats.

**Fix.** The replica that is handed a copy logs it with the machines that take part in the three seats. A move to any other machine is noted as void, and the nodes then [keep that seat for its holder](voided-move-lets-machines-back-in.md).
A move to the machine that does have the seat, or of a seat in which none takes part, is taken back as before, so the machine that it replaced stays shut out.

**Test.** `processes/ways_out.rs`: `the_directory_goes_on_with_the_nodes_copies_after_all_its_machines_are_gone_for_good`. `salvage.rs`: `a_move_of_a_directory_seat_is_taken_back_unless…`.

**Cost.** The directory's log and the catalog changed (format and protocol).
