# A process forgot that it had had its disk all along

**Status.** Fixed.

**Found by.** A reader of the storage code who had written none of it.

**How it showed.** With one replica dead, another met two damaged places in a row, under load. It started again inside
its process each time. The second time it waited for both peers, so the controller stopped.

**Cause.** A life handed trust on only if it had caught up with the leader's log. One that began trusted, and met damage
before it caught up, counted as having forgotten.

**Fix.** A life hands trust on if it became whole or began trusted, as long as the log still has the same number of
batches. A start that fails changes nothing. An empty disk is never trusted, whatever the operator says.

**Test.** `trust_outlasts_lives_that_do_not_catch_up_but_not_a_log_that_has_changed`. The simulator's nodes still follow
the older, more cautious rule.

**Cost.** None.
