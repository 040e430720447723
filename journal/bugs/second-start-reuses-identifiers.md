# A second start of a restore gave identifiers out again

**Status.** Fixed if `--last-served` is true. It is not if the operator gives a time, or an identifier from before the first run, and accepts the loss.

**Found by.** It was known from [the closure of a restored cluster](first-start-is-not-confirmed.md). A tester, which was a language model, showed it in the case `second_start_of_a_restore_reuses_identifiers`.

**How it showed.** A restore's folders served, were put back as they were written, and were confirmed with `--accept-loss 10m`. A read at an identifier of the first run gave 10 before, and 0 afterwards.

**Cause.** Both runs have the era that the restore drew, and the confirmation looked only at an identifier's time.

**Fix.** An identifier that has this restore's own tag, and lies beyond what it kept, can only come from an earlier run. It has the folders refused, whatever loss is accepted, and the refusal says to restore again.

**Not tried.** Drawing the tag at the confirmation would need no true word. But the restore has already printed identifiers with its tag and logged it, and nodes, workers and backups all take a cluster's eras to be fixed for its life.

**Cost.** An identifier that `hopwire dev` gave out from the same folders is refused too. The old cluster's last one still confirms them.

**Tests.** `reboots::a_restore_that_dev_has_run_still_asks_for_its_loss_and_no_loss_lets_it_serve_twice`, and `an_identifier_of_a_restores_own_era_shows_that_it_has_been_started_before`.
