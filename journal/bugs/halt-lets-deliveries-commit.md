# Sends and deliveries committed after `halt` had answered

**Status.** Fixed. `halt` succeeds only when nothing more can commit. Otherwise it names the controllers, and exits with 5.

**Found by.** [The check from outside](../checked-from-outside.md).

**How it showed.** Deliveries committed up to 2.5 s above a cut that was read after the halt, and sends up to 3.8 s.

**Cause.** Only a request's first try asked whether the cluster was closed. No voter did, and `halt` answered as soon as the directory had saved it.

**Fix.** Closing and opening count as deployments, which already shut out earlier tries at votes and in lanes. A leader logs a halt as soon as it hears of it,
and a gateway launches no try while the cluster is closed. So a replica that has applied that entry and has no pending vote proves that nothing more can commit on its controller.
`halt` surveys the nodes until it has that proof for each.

| Passed over | Why |
|---|---|
| Wait for a fixed time | A paused gateway outlasts any |
| Wait for every controller | A cluster is halted when one is lost. Nobody can tell whether a silent one has a vote that will commit, so after 3 s it is named |
| Let a leader vote No by its own copy of the catalog | Just after `open` it would refuse wrongly, and its successor might not have heard of the halt |

**Test.** `halts::a_send_that_had_run_before_a_halt_does_not_commit_after_it`, which failed without the fix, and `a_controller_is_unsettled_while_it_has_a_vote_in_doubt`, in the simulator.
`closing::letters_wait_while_the_cluster_is_closed_…` allows no delivery after a halt that has settled, and at most one after the first halt if that has not.

**Cost.** `halt` takes an entry in each log and a survey, or 3 s if a controller is lost. A query that is running is launched again. A replica's status has one more field.
A restore whose catalog is from before the halt warns that a deployment may be missing, since a controller's log does not tell the two apart.

## What its tester found

Nothing committed after any of 27 halts under load. But lesser faults came with the fix:

- After a deployment while closed, or a short opening, idle controllers were named as unsettled for up to 16 s. Their leaders were woken only when the cluster was seen to close or open.
  They are now woken for each new thing to log while it is closed. `halts::idle_controllers_stay_settled_through_a_deployment_while_closed` shows it.
- The wait of 3 s ignored `Hopwire-Timeout-Ms`. It now ends with that.
- A halt that another operator undid while it waited named no controller, so the command said that nothing more could commit. It now names all. Both have tests in `server/src/api/tests/closing.rs`, which failed before.
- The command exited with 0 while it named controllers. It now asks again for its `--patience`, and then exits with 5. `PUT /v1/closed` still answers 200, since the cluster is closed, as its released document promises.

## Why a silent controller cannot be stopped

Cut a controller's three replicas off together, just after a prepare for it alone has reached its leader. It commits by itself, and the rest of the cluster sees exactly what it would if the three were dead.
Only the directory's consent to each commit could prevent that, and consent that was given just before the cut raises the same question. A vote in doubt may be of a transaction that is sealed everywhere and was acknowledged,
so it must still be entered. All that a halt can do is to say so.
