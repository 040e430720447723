# `hopwire test` passes what a cluster turns away

**Status.** Fixed.

**Found by.** A reader of the SDKs, clients, commands and audit, who had written none of them.

**How it showed.** `hopwire test` does not have "the same limits and access rules" as a cluster, and skips some files unannounced.

**Cause.** `crates/tester/src/judge.rs` reads without regard to the caller, applies none of the limits on a body. Steps before any
`test` line are only a setup (`script.rs`), so a file of nothing else never runs.

**Fix.** The limits on a body are now in `crates/model/src/json.rs`, and both use them. A member's `get` finds only what that member owns.
A file with steps and no test is an error.

**Test.** `a_member_gets_only_its_own`, `arguments_have_the_limits_of_a_body` and `steps_that_no_test_would_play_are_an_error`, in
`crates/tester/tests/scripts.rs`.

**Cost.** A test that looks at another's object needs `as operator` first. Its failure says so.
