# At a later loss, an earlier one counts as a lost deployment

**Status.** Closed: no loss is accepted any more, and [the way back is a restore](../backups.md#what-was-retired).
On real processes, `idle_restores_withhold_no_program_when_the_directory_then_goes_back` strikes this fault and restores.
The rest of this entry is as it stood before.

**Until then.** Open. It is an outage with a way out, and no answer is wrong.

**Found by.** A tester of the fix for [a node that stayed with the old directory](node-stays-with-the-old-directory.md), which had caused it.

**How it showed.** The directory accepted a loss, and nothing was sent. It then went back to a backup from before that, while no node had its file `catalog`. Reads got `unreachable`, though the backup had every program.

After two such losses, a controller that the override had excused, and that came back without those files, never became ready. `status` gave no reason.

**Cause.** Even an idle controller now logs the version of the catalog that follows an accepted loss, as it does a deployment's. Nothing tells the two apart. So a directory that finds no copy of that version withholds its programs,
and a controller whose log is ahead of a directory that is already serving takes itself to have missed a loss. Before, the first needed a transaction between the losses.

**Fix.** None was tried. An entry of its own for such a version would change the format. To undo the fix would bring back stale reads without end, which is worse.
Never delete `catalog`. Otherwise accept the loss while every controller runs, and deploy the latest version of each program again.

**Test.** The cases `storage/idle_loss_withholds_programs_at_a_later_loss` and `storage/excused_controller_is_never_ready_after_idle_losses` are expected to fail. With `WAY_OUT=1` they play the way out.

**Cost.** None.
