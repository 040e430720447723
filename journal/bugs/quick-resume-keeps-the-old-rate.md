# A job that was paused and resumed at once kept its old rate

**Fixed.** The worker now reads the run again every half second, and starts over from its cursors if it has been resumed. No object was missed or visited twice.

`jobs::each_object_is_visited_once_through_lost_workers_a_lost_node_a_split_a_deployment_and_a_restore` gave up waiting for the run's end twice, on busy machines.
It pauses a run of 20 objects a second, and resumes it at once with no limit. The worker learned of a pause only from a step that was refused. If both commands fell between two steps, it went on at the old rate, which needs four minutes.
The second failure's log showed no error and no change of worker after the resumption, which fits that. `a_run_that_is_paused_and_resumed_between_two_steps_takes_its_new_rate` leaves a second between steps, and fails without the fix.

Our first guess was that long steps timed out on a starved cluster. [Steps now begin short](../jobs.md#what-it-costs) for that reason, but the test failed again with that change.
