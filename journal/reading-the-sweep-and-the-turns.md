# Reading the sweep, the turns and four small mends

Six changes were read by somebody who had written none of them. Nothing was built or run, so each verdict rests on the code alone.

| Change | What was looked for | Verdict |
|---|---|---|
| `c4a7cd36`, the sweep and the quota | A value that is deleted though nobody erased it | None was found. The sweep deletes only where it has seen that very person's marker, so `k1@acme` is not taken for `k10@acme` or `k1@acme2`. No marker is ever removed, so a name cannot be used again, and a second cluster on the store deletes only what the first would. A failed listing ends the sweep and keeps the old counts |
| `2d58e841`, turns at an endpoint | A call that is made twice at once, or never ended, and a leak | None was found. A call starts only while it is due, every path gives back its place, and what is no longer listed is forgotten |
| `d89b0b09`, the copier's pages | A skipped page, or a member that gets large ones | None was found. It changes only who is asked and how large a page is, and a scoped operator stays within its quota |
| `c74b25f9`, a feed below a restore's cut | A gap, a repeat or a loop | None was found. All three clients ask again from the end of the last page that they returned, and that request's own error is passed on |
| `5a89311a`, text for a terminal | Output that scripts can no longer read | One case, which is below. All other JSON keeps its value, though DEL and a few other characters are now escaped. No CSV is printed through that function |
| `b9fc1194`, a drain during a split | Another lookup of a controller that the map lacks | None was found in that route, and the new test of a whole controller means the same as the old |

The new tests wait for states. The quota's test asks one node, whose count cannot fall below the quota until the erasure, so its refusals do not depend on timing.

## A value that was saved with CRLF

A personal value is kept as it was written, with its line ends. `5a89311a` spelled every CR as `\u000d`, on the ground that JSON can have one only in a string. But a CR may also stand between tokens, where an escape may not.
So `hopwire personal get` printed such a value as text that is not JSON. The test with CRLF missed it, since its upload repeats a value that is already stored without any. It now drops those CRs before printing.

## A token that was issued in 1970

A founding token has the time of issue 0, which `token list` shows as "at founding", and it has power only where `cluster.toml` names it. [A restore](../crates/restore/src/catalog.rs) makes the old one an ordinary token by setting that time to 1 ns.
[The list](../crates/server/src/api/operator/tokens.rs) hid only 0, and so showed the first instant of 1970. The date was false, but the token's state and powers were right. The restore of `c4310433` sets the same time. The list now shows no date for 1 ns either.

## Sweeps that fail

The pause after a sweep was 110 times its length, even if it failed. So a sweep that waited a minute for a silent store put off the next for nearly two hours. Now only a sweep that succeeds sets the pause, which has no test.
A plain file that was named like a person failed every sweep, and is now passed over.

## What is left

- One folder that cannot be read fails every sweep. No erasure is then finished, and none makes room in a quota. The node logs it each time.
- A sweep can delete a person's values between an erasure's marker and its own deletions. The erasure then counts none, and `hopwire erase` advises checking the name. The window is one write long. Two tests of `personal.rs` demand a count of 1, and would fail if a sweep fell into it, but their nodes sweep only once a minute.
- `hopwire send` prints a rejection, an abort or an unknown outcome to standard error without the escaping. Whether another member's text can get there was not traced.
