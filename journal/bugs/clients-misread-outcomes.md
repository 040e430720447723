# Two clients went by a status or a code, and not by the outcome

**Status.** Fixed.

**Found by.** Not recorded.

**How it showed.** Against scripted servers. The Rust client, and so the command, said that nothing was applied after a proxy's 503 or 4xx whose body had any
`outcome` at all, even `unknown`. The TypeScript client sent again when a *program* refused with the code `too_old`, and could then report `Aborted`,
which invites another try, for a key that was settled.

**Cause.** The first looked only whether the member was there, and the second only at the code.

**Fix.** Nothing was applied only if the outcome is `aborted` or `rejected`. Only an abort is `too_old`. The Python client had neither fault.

**Test.** `only_the_word_aborted_or_rejected_says_that_nothing_was_applied` in Rust, and "a program's refusal is final, though its code is too_old" in TypeScript.

**Cost.** None.
