# Slow uploads failed reads of the archive

**Reads and uploads each have a circuit breaker of their own.**

A tester of the guards gave a cluster an archive that answered reads at once, and took 15 s over each upload. In our rerun, 12 of 100 old reads got `archive_unavailable`.
One breaker served both. An upload that timed out opened it, the next upload took the only probe, and meanwhile every read failed unasked.

When the archive is wholly silent, the first reads now wait their 2 s even if an upload has already found that out.
`uploads_that_fail_slowly_fail_no_read`, in `server/src/archive.rs`, shows it.
