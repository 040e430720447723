# An audit's work folder vouches for a transaction that is lost

**Status.** Fixed.

**Found by.** A tester of the operator's tools, on real processes.

**How it showed.** A nightly `audit --work --against` had seen four transactions. A restore from snapshots of two ages lost the third, and kept the fourth above its cut.
The same audit of the new cluster exited with 0, counted four, and printed a digest that no fresh audit gives.

**Cause.** A work folder knew its cluster by the last transaction alone. That was enough while a restore kept only a prefix of the record.

| Option | Verdict |
|---|---|
| Read the whole cluster again, as for an export | No. A work folder would then save no reading |
| **Also demand that the digest at the folder's cut is the same under the source's eras, migration and window** | Built. Only a restore takes an earlier transaction out, and it begins an era below that |

**Elsewhere.** Reading the code showed two more ways for a folder to change a verdict. Their tests got "sound" where a fresh audit differs.

- The source was not asked for transactions between the last that the folder knew and its cut. A folder that had seen none fitted any cluster. That span is now read.
- After a crash, the folder's copy of the entries is ahead of its saved place. Those entries were used in place of the source's, whichever record they came from.
  Each part of the copy now keeps the root of the digest that it reaches, and the source must have the furthest of those.

**Cost.** A folder that had read beyond a restore's cut must be begun again, even if nothing was lost. After a crash, the span since the last saved place is read twice.

**Tests.** `a_work_folder_is_resumed_after_a_restore_only_from_below_its_cut`, `a_work_folder_is_not_resumed_over_a_transaction_that_it_never_saw` and
`entries_that_a_crash_left_ahead_of_the_audit_serve_only_their_own_record`.
