# A body escapes the limits on its shape

**Status.** Fixed.

**Found by.** A reader of the SDKs, clients, commands and audit, who had written none of them.

**How it showed.** A body of the form `{"$serde_json::private::RawValue": "TEXT"}` had TEXT parsed as JSON, with none of the
limits on depth and width. A payment committed whose body named no argument.

**Cause.** Arguments were parsed into `serde_json::Value`, which unwraps that key when the `raw_value` feature is on, as axum
makes it. The check of the shape saw one string.

**Fix.** Arguments are built by a visitor of our own (`crates/model/src/json.rs`), to which every key is only a key, whatever
features are on. So the parser sees just what the check saw. The node, the replica, `hopwire send` and `hopwire test` all use it.
The VM's reading of a letter is unchanged: that text is the VM's own, and its verdicts must replay.

**Test.** `json::tests` in `model`, `a_string_in_a_body_is_never_parsed` in `node`, and
`the_replica_finds_no_arguments_within_a_string` in `controller`.

**Cost.** None.
