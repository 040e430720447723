# A body escapes the limits on its shape

**Status.** Open.

**How it showed.** A body that wraps its JSON in a string is parsed with none of the limits on depth and width.

**Cause.** `crates/node/src/api/input.rs` parses into `serde_json::Value`, which unwraps the magic key when the `raw_value`
feature is on. Both `crates/bench/Cargo.toml` and axum's `json` feature turn it on.

**Fix.** Not tried yet. This is the plan. Parse arguments with a small visitor of our own, in `model`, that takes every key as a
plain string and itself counts depth and values. Use it also where the replica parses again
(`crates/controller/src/gateway/named_call.rs`), and in `hopwire test`. Dropping the feature is not enough, since any dependency
can bring it back. Nor is searching the bytes for the key, which `\u0024` hides.

**Test.** [`edges/json_in_a_string_passes_the_shape_check`](../cases/edges/json_in_a_string_passes_the_shape_check.py), expected
to fail.

**Cost.** Not known yet.
