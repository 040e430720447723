# A directory that was restored on new machines kept its seats for dead ones

**Status.** Fixed.

**Found by.** A tester of the fix for [a voided move](voided-move-lets-machines-back-in.md), which had caused it.

**How it showed.** An accepted loss had voided the moves of two seats. The directory was backed up, its machines were lost again, and three new ones accepted that loss on the backups.
Every node turned them away as soon as its catalog was current, so no command was answered.

**Cause.** The backups kept those seats for the machines that had them at the first loss, and nothing changed that.

**Fix.** Whenever a voided seat is kept for another machine than the one that the directory's replicas have admitted to it, their leader logs that one. So that they can get that far,
a directory replica always lets in the machine that its own configuration names for such a seat. That does not make it a witness.

**Test.** `the_directory_goes_on_from_backups_on_new_machines_after_a_second_loss`, on processes, and `directory_replicas_let_each_other_in_while_a_seat_is_kept_for_an_earlier_holder` in `node`.

**Cost.** One more entry in the log after such a loss. A backup in which a directory seat has a move that still holds [does not start on a new machine](backup-after-a-replace.md), as before.
