# Waiting programs are not bounded in bytes

**Status.** Open.

**How it showed.** Members that stay within their quotas take a node beyond its 1 GB, with programs that wait there for a held
object.

**Cause.** The lobby takes 16,384 of any size (`crates/controller/src/owner/lobby.rs`), and the backlog any number (`hop.rs`). A
fuel quota is asked only when a program's turn comes, and lets each member send 500 MB a second.

**Fix.** Not tried yet. This is the plan. Keep one count of bytes for the lobby, the backlog and gatherings (`gather.rs`), by
payer, and send a program home as `overloaded` if its payer would hold more than is left free. Count its copies too, and never
turn away a small one for another's large ones. By reading, stranded prepares (`errands.rs`) need the same, though they stay only
400 ms.

**Test.** [`security/waiting_programs_are_not_bounded_in_bytes`](../cases/security/waiting_programs_are_not_bounded_in_bytes.py),
expected to fail.

**Cost.** Not known yet.
