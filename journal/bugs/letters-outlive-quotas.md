# Letters outlive their quota and token

**Status.** Fixed.

**Found by.** The developers had written it into the documents as an exception, and who met it first is not recorded.
A reader of the code for time who had written none of it showed it on real processes.

**How it showed.** The threat model's cure for a firm that burns fuel and disk in letters is "Lower its quotas, or revoke its
token". Neither has any effect: letters that send letters go on at full speed, in the name of a firm that has no token left. A
member with a small fuel quota sends ONE request whose letters multiply. Its token is then revoked.

**Cause.** The poster paid (`crates/controller/src/owner/hop.rs`), but the quota was asked of the courier, who is an operator.
`Courier::set_out` (`owner/courier.rs`) looked at neither quotas nor tokens.

**Fix.** Every run of a delivery brings its cost home, even one that has timed out, and the courier holds a member's letters back while they
are over its fuel quota (`owner/pacing.rs`). Once all of its tokens have ended, the quota is a million at most. No letter is dropped: a revoked
firm's timers are still owed to others. The bucket is apart from requests', or a firm could put off a deadline by sending.

A letter that is held back goes all the same if a firm that is not held back has one behind it on its line. Its poster still
pays. Without that second condition, two firms could keep each other's chains at full speed. They still could, if one's letters were too light
ever to be held back. So for firms whose tokens have all ended, a controller lets only one letter a second go out of turn.

**Test.** `letters_that_send_letters_keep_to_the_fuel_quota_and_go_on`, `they_slow_to_a_trickle_once_the_firms_last_token_has_ended`,
`nor_can_two_firms_without_tokens_keep_each_other_going` and
`a_letter_that_is_held_back_goes_for_another_firms_behind_it_but_not_for_one_that_is_held_too`, in crates/sim/tests/sim/shares.rs.

**Cost.** `PROTOCOL` 13. The timers of a firm whose letters are over its quota are late, and `hopwire status` does not list them as blocked.
Another firm's letter waits up to half a second for each held one before it, and a revoked firm's a second or more. A new leader starts with empty buckets.
