# No page arrives over a modest link

**Open.** Found by a tester of the clients. No fix has been tried.

**How it shows.** Over 4 Mbit/s, `hopwire backup` never gets its first page. Nor do an export, an audit or the feed, at a speed that rises with the number of controllers.

**Cause,** from the code. All three clients give a whole answer 6 s, however steadily it comes. A backup asks every controller for 4 MiB at once, and an export for 512 KiB.

**Left to try.** Once a read's answer has begun, time out only on silence. Bound how many pages are fetched at once, since they share one connection. The Rust client's pings wait behind the same bytes.

**Test.** Expected to fail, in `lab/cases`: `clients/backup_fails_on_a_modest_link`, `clients/export_fails_on_a_modest_link`.
