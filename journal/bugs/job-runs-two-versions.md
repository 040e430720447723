# A run treated objects by two versions unasked

**Status.** Fixed for programs that are built again.

**Found by.** The developers, who admitted it in [Jobs](../jobs.md). A tester, which was a language model, then showed it on the release build of `80eaa815`.

**How it showed.** For about a second after a deployment, a run's steps ran the new code, until the worker paused it.

**Cause.** Only the worker compared versions, twice a second. A handler cannot learn its module's hash.

**Fix.** The build puts a hash of the bundled code into that code. A run stores the hash that it began or was resumed under, and a step that has another pauses the run and visits nothing.

| Option | |
|---|---|
| A header that ties a send to one version | It would cover old modules too, but is a new feature of the API, and of sends that share a request |
| The worker passes the hash with each step | A worker that knows only an old module has none to pass to a new one |
| The step refuses as stale | After a deployment and a quick rollback the worker can see no change, and would try for ever |
| **The step pauses the run** | It needs nothing of the worker |

**Test.** `jobs::a_step_that_meets_other_code_pauses_its_run_and_visits_nothing`.

**Cost.** A run has one more field. A module that `80eaa815` built has no such check, so the gap remains when one of those is put in force. The worker's metric counts the objects of the step that paused the run as done.

## Faults that a tester of the fix found

**A resumed run took new code unasked.** A half-done run was resumed under one version, and another was deployed before a worker had sent `begin`. It charged 5 accounts by the first and 195 by the second, and was called done. A retry had the same gap.
`begin` overwrote the hash that `resume` had stored. Now it pauses a run whose hash differs, if a cursor has moved or the run is retrying.
The tester suggested that `begin` only fill in an empty hash. That would miss a run that was resumed under a module of `80eaa815`, which stores none.
The test is `jobs::a_deployment_pauses_a_resumed_or_retried_run_but_not_one_that_has_done_nothing`.

**A hash outlived a module that knows none.** The tester saw by reading that a run which is resumed under a module of `80eaa815` keeps its earlier hash, so that steps would pass the check after rolling forward again.
The stored hash now includes the run's `version`, which such a module does change. No test runs an old module through this.

**What is left.** If a module of `80eaa815` is put in force between a resumption and the worker's `begin`, it finishes the run unasked. Its `begin` checks nothing, and `resume` has erased the version that the worker could compare.

**A lead that was only read.** `restore --module` puts a version in force with no check of rules. It takes only a version that a restored transaction ran, and so one that passed that check when it was deployed.
