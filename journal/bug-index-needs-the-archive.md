# Building an index needs the archive

**Open.** Found by a tester of the clients. No fix has been tried.

**How it shows.** With `drop_local_copies`, the archive away, and a controller's three replicas restarted together, pages get `index_building` until the archive returns.

**Cause,** from the code. `scan::list`, in `crates/controller`, reads the last entry of each destroyed object, only to discard it. `Follower::build` tries again for ever, and logs nothing.

**Left to try.** Pass over an id whose tombstone is older than the cut, with no read. Have a build that fails say why.

**Test.** Expected to fail, in `lab/cases`: `indexes/index_needs_the_archive_to_be_built`.
