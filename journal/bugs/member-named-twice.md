# `{"amount":1,"amount":900}` paid 900

**Status.** Fixed.

**Found by.** A user of the HTTP API.

**How it showed.** The payment committed with the last amount. A gateway that checks the first would have seen 1.

**Cause.** The parser put each member into a map, over any earlier one.

**Fix.** The one parser of JSON from outside fails at a name that it has seen in that object, however it is escaped
(`model/src/json.rs`). Every route's body now goes through it, and the answer is 400 `malformed_json`. `hopwire send` and `hopwire test` use
it too. A module's schema is read into structures, which already refused a second member of any name that they use. A letter's arguments are
written by the node itself. The headers that hold a date or a version may not come twice either.

**Test.** `no_member_is_named_twice` in the model, `no_body_may_name_a_member_twice` in the node, and
`malformed_requests_are_rejected_with_the_reason` on processes.

**Cost.** A resend of such a body gets 400, even if an earlier version committed it. Its receipt can still be read.
