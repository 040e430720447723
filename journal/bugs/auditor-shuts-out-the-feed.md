# One auditor shuts others out of the feed

**Status.** Fixed.

**Found by.** A reader who looked for security holes, and had written none of the code.

**How it showed.** One auditor, with a few requests open, has every other auditor and the operator refused the feed and all
listings.

**Cause.** Eight permits go to whoever comes first (`crates/node/src/api/places.rs`). They are taken (`feed.rs`, `scan.rs`,
`cluster.rs`) before the wait for a cut that may be a second ahead (`crates/controller/src/gateway/read.rs`).

**Fix.** A scan waits for its cut, and only then for a permit, within its timeout (`api/scans.rs`). No auditor holds more permits than it leaves
free, so the last is kept for operators, and an operator holds six at most. At the replica, too, no caller has more stretches gathered than
it leaves free, or one auditor could fill those places through many gateways.

**Test.** `auditors_whose_scans_hang_leave_permits_for_others_and_wait_for_their_own` and `a_scan_takes_no_permit_until_its_cut_has_come` in
`crates/node/src/api/tests/holdings.rs`.

**Cost.** One auditor has four scans under way at a node, not eight. Its others wait, where they were refused.
