# A letter's retry can come before its time

**Open. No fix has been tried yet.** A tester, which was a language model, found it.

With `retry: { every: "1s" }` and one node paused for 1.5 s, some retries came 0.3 s after their refusals, in 3 of 3 runs. In two controls no gap was under 1.04 s. So a letter can use up its tries sooner than its policy says.

`finish`, in `crates/vm/src/post.rs`, counts `every` from the time at which the delivery began, and not from its commit. That value is in the record, so it cannot change.
The fix to try is for `first_look`, in `crates/controller/src/letters/mod.rs`, to make such a letter wait for its last entry's time plus `every`.

The tester's script needs a busy object and a program of its own, and has not been brought into `lab/cases`.
