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
