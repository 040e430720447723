# A conserved rule was lost after a rollback past its kind

**Status.** Fixed.

**Found by.** A tester, which was a language model, on the release build of `80eaa815`.

**How it showed.** After a rollback with `--drop-rules` to a version without the kind, a version that had the kind but not the rule was deployed with no flag, and a balance of 100 became 105. The log of changes did not say that a rule had been dropped.

**Cause.** A version was held only to the one in force. The node that took the request made that check, against its own catalog, which a `Hopwire-Seen` from the future could outrun.

**Fix.** A tally that the version in force lacks, and the next one has, is held to every version that conserved it. From protocol 28 the directory checks this as it applies `Deploy` and `RollBack`.
Two new commands may drop rules, and their entries in the log of changes name the tallies. Below 28 the old commands apply as they did, and the node that is asked makes the new check.

| Hold such a tally to | |
|---|---|
| The last version in force that had it | Exact, but the catalog, backups and restores would have to keep the order of versions |
| **Every version that conserved it** | It needs no new state. It errs only by asking for the flag once more, when a rule was dropped on purpose before the rollback |

**Test.** The three in `crates/directory/src/catalog/rules.rs`, and `conserved::a_deployment_or_a_rollback_drops_a_rule_only_when_told_to`.
They replace `a_rule_is_dropped_only_on_purpose_and_then_stays_dropped`, which demanded the bug.

**Cost.** That extra flag, and two variants of a command.
