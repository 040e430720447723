# A routine `prepare` undid `prepare --afresh`

**Found by** a tester of the operator's tools.

**How it showed.** The archive lost a segment, and `--afresh` replaced it. A routine run that had begun earlier ended later. Every later run and restore exited with 0, but the restored cluster's feed answered 503.

**Cause.** Every run replaced `latest`, so the last to end won. We had assumed that every base is sound, which is false exactly when `--afresh` is needed.

**Fix.** A run from the beginning of history starts a *series* with a random number, and is the only kind that writes `series`. Any other run writes only its own series' `latest-SERIES`.
It then reads `series` again, and fails if that has changed, so that it reports no cut that a restore would not find. Safety does not rest on that check.

| Option | Why not |
|---|---|
| Replace `latest` with `If-Match` | A folder has no such write, and the archive asks for no conditional writes from a server |
| Read `latest` again before replacing it | The upload itself can be what is slow |

Neither was built.

**Cost.** Two more small requests for a run. The layout of `prepared-17`, which is not released, has changed.

**Test.** `prepared::a_run_that_ends_after_one_that_began_afresh_does_not_bring_back_the_old_base`.
