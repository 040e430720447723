# A client takes any 200 for a commit

**Status.** Fixed.

**Found by.** A reader of the SDKs, clients, commands and audit, who had written none of them.

**How it showed.** A proxy in maintenance answered 200 with `{"status": "maintenance"}`, and no node saw the payment. The
TypeScript client's `send` returned, which means "saved". The Python client raised a bare `TypeError` with no key to resend with,
and tried no other node.

**Cause.** Both demanded a node's own word for a failure, but took any JSON object with status 200 for a success. The Rust client
did the same for a move and a leap.

**Fix.** Each request names the members that a node's answer has, and for a send or a receipt the outcome must be `committed`.
That is checked inside the loop of tries, so anything else is `Unknown`, carries the key, and turns the client to the next node.
Reads, the feed and listings are checked alike.

**Test.** "a proxy's 200 does not pass for a commit", in both clients' tests of resending, and
`a_proxys_200_does_not_pass_for_a_move_or_a_leap` in `crates/client`.

**Cost.** None.
