# A replica kept every version that it had run ready to run

**Status.** Fixed. A node now keeps the code of the last four versions that were replaced (`crates/task/src/programs.rs`).

**Found by.** A tester of the core suspected it, and a measurement then showed it.

**How it showed.** A program of 47 KB was deployed in 100 versions, and each was run. A controller's replicas grew by 54 to 61 MB, and the directory's, which only keep the modules, by 22 to 28 MB.
A program may have 8 MiB of memory, so a version could cost far more.

**Cause.** A replica's machine never dropped a program's compiled code or its instance.

**Fix.** When it loads a version that is in force, it drops those that are not. A lane may still hold a request for one, so the machine remembers the module, whose bytes it shares with the catalog, and compiles it again if need be.

**Test.** `a_replaced_version_is_dropped_and_work_that_was_accepted_under_it_still_runs`, in `vm`. In the same measurement a controller's replicas now grow by 14 to 28 MB.

**Cost.** Work that is under way across a deployment may compile its version once more. Every node's catalog still keeps each version's module and schema, which the feed, the audit and resends need. An audit loaded them all, until [a later fix](audit-outgrows-its-memory.md).
