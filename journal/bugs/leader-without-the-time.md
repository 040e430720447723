# A node without the time kept the lead

**Status.** Fixed.

**Found by.** The developers, who admitted it in [Limits, timeouts and retention at random](../limits-and-timeouts-at-random.md).

**How it showed.** A leader that could not reach the directory went on leading, beside followers that could. Its controller served
no read and delivered no letter, a transaction that had called `now()` kept its objects, and after a million votes it said No to
everything. A lane on it kept hot objects of other controllers reserved. The lead was even handed back to such a node.

**Cause.** Fitness to lead took no account of the time or the catalog.

**Fix.** The time now reaches a node [by way of another](broken-link.md). A leader that still lacks it, or a current catalog,
hands over after a second to a follower that has both, and is not handed the lead meanwhile. If no replica has the time, the
leader enters a commit that is dated ahead at once, since it could never tell that the date had passed (`owner/desk/dating.rs`).

**Test.** In `crates/sim/tests/sim`: `broken_links::a_leader_that_no_bearer_can_bring_the_time_hands_over_until_it_has_it_again`
and `now::a_controller_without_the_time_lets_go_of_what_a_dated_commit_holds`.
`broken_links::no_lead_moves_when_all_lose_the_time_together` guards against needless elections.

**Cost.** The protocol changed: followers tell their leader whether they are hampered. On a controller without the time, a dated
commit can put off later answers until its date.
