# Changed tests that their second readers found weaker

Each fix's tester also read the tests that it had changed. These are the ones that they found weaker or narrower, and that are still to be made as strict as they were.

| Commit | Test | What it no longer shows |
|---|---|---|
| `e2ce2194` | `leap` and `leap_over_waiting_sends`, in the check from outside | Service during a long gap. `leap` now demands the closure, which is the price of the fix |
| `f095afcf` | `a_backup_stays_within_five_seconds_if_each_request_takes_three`, now the case `copies/slower_bucket_needs_commits_that_overlap` | A bound on the oldest cut. The case judges the youngest of 30, since a busy machine can add to any one |
| `79770b9e` | The simulator's demand for new work | It excuses `unreachable` beside any job that outlasts the patience, [even an unrelated one](join-seeds.md) |
| `853de6d2` | The test of a fast clock in a halt, which replaced an expected failure | A refusal that passes. It tries again |
| `dee0b257` | The control of the case of heavy transactions in a lane, an expected failure | That over 99% settle without them. It demands only three points more than with them |

## Arguments that no fix is possible

A reader checked two, and neither holds in full.

- **[Proven on a word](bugs/proven-on-a-word.md).** Folders that were left cannot be told from others. But no release has `proven`, so that can be withheld while `whole` stays. It now is.
- **[A slow bucket](bugs/slow-bucket-leaves-a-backup-behind.md).** It holds only for uploads of about 2.5 to 5 s or more. Its own table has a design that meets the failing test, and no release has backups to S3. That design is now built.

A reader who had not written them checked the pairs of runs in these entries, and found that each holds: [whom a node hears](whom-a-node-hears.md#what-is-left),
[an emptied node](bugs/emptied-node-refuses-all-after-a-move.md#what-is-left), [a revoked machine](bugs/revoked-machine-is-heard-again.md#what-is-left),
[moved folders](bugs/renamed-folder-loses-commits.md#what-is-left) and [a moved directory](bugs/moved-directory-is-not-ready.md). [A stolen signer](bugs/revoked-signer-still-signs.md) has fixes that are not merged, of which one was built.
