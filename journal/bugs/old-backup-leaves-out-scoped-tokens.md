# An earlier release's backup leaves out scoped tokens

**Status.** Open. The loss is no longer silent, but that is no fix.

**Found by.** It was [a known cost of scopes](../scoped-tokens.md). A tester, which was a language model, showed it in the case `old_backup_leaves_out_scoped_tokens`.

**How it shows.** A follower of `c4310433` runs on after `hopwire upgrade finish`. A restore from its backup lacks the scoped tokens and the log of changes. No token gains power, and no transaction is lost. A follower of `80eaa815` is not affected.

**Cause.** That build drops the fields of the catalog that it does not know.

| Option | Verdict |
|---|---|
| Refuse such a follower the catalog | No. It would stop copying payments. A node also cannot tell it from a follower of `80eaa815`, whose request for the catalog is the same |
| Have `upgrade finish` refuse while one runs | Not built. Before the finish no follower has a landmark to show, so the two builds' requests for an offer are the same too |
| Hide the lost fields in one that it keeps, such as a quota's name | No. That release's restore would make real quotas of them |
| **The restore warns if its catalog rests on a backup with no log of changes** | Built. It also warns of a backup from before the upgrade, which lacks nothing |

**Test.** `frozen_17::the_backup_restores_all_up_to_the_last_cut_that_it_reported` demands the warning. The case needs a build of `c4310433`, so it was not run again, and is not in `lab/cases`.
