# `hopwire test` passes what a cluster turns away

**Status.** Open.

**How it showed.** `hopwire test` does not have "the same limits and access rules" as a cluster, and skips some files unannounced.

**Cause.** `crates/tester/src/judge.rs` reads without regard to the caller, applies none of the limits on a body. Steps before any
`test` line are only a setup (`script.rs`), so a file of nothing else never runs.

**Fix.** Not tried yet. This is the plan. Move the rule of who may see (`crates/node/src/api/privacy.rs`) and the limits on a body
(`input.rs`) into `model`, and use them in both. Make a file with steps and no test an error. Tests that look at another's object
will need `as operator`.

**Test.**
[`edges/test_command_passes_what_a_cluster_turns_away`](../cases/edges/test_command_passes_what_a_cluster_turns_away.py), expected
to fail.

**Cost.** Not known yet.
