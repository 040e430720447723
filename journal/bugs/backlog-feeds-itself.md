# A leader's backlog fed itself, and objects stayed held for 11 s

**Fixed.** [The run at full size](../where-the-time-goes-at-full-size.md#what-broke-worst-first), which a language model made, found it.

**How it showed.** With no fault, a leader that had just taken over lagged for 7 to 10 s. It voted Yes tens of thousands of times, sealed almost none of those attempts, and held objects for up to 11.2 s.

**The cause.** It took its requests in their order of arrival, so it voted on each prepare after its gateway had given it up. Gateways and other participants sent it most requests several times, and its recovery sorted every overdue vote at every tick.

**The fix.** A leader finishes attempts before it begins any, requests are sent again only on a sign of loss, and recovery touches only what is due. [A backlog that drains](../a-backlog-that-drains.md) has the options and the figures.

**The tests** are in the simulator, and each was seen to fail without its part of the fix.

| File | Tests |
|---|---|
| `backlog.rs` | `a_leader_with_a_backlog_votes_on_no_attempt_that_has_been_given_up`, `a_leader_that_is_slow_but_answers_is_sent_each_seal_once`, `no_outcome_follows_a_withdrawal`, `programs_that_wait_for_an_election_do_not_try_again_until_it_is_over` |
| `bundles.rs` | `inquiries_are_bundled_and_so_are_their_answers_once_the_upgrade_has_finished`, `a_follower_passes_a_bundle_on_whole_and_says_once_who_leads` |

One random storm in seven now gives its leaders a ration of one request, so that requests overtake each other and are dropped.
