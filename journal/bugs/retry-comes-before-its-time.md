# A letter's retry could come before its time

**Status.** Fixed.

**Found by.** A tester, which was a language model, on the release `80eaa815`.

**How it showed.** With `retry: { every: "1s" }` and one node paused for 1.5 s, some retries came 0.3 s after their refusals, in 3 of 3 runs. In two controls no gap was under 1.04 s. So a letter could use up its tries sooner than its policy said.

**Cause.** `finish`, in `crates/vm/src/post.rs`, counts `every` from the time at which the delivery began, and not from its commit. That value is in the record, so it cannot change.

**Fix.** When a retry falls due, its leader reads the letter's revision, which has the time at which the refused delivery began. The letter's `due` less that time is the pause that was meant, and the leader waits for that long after the refusal's identifier.
A retry that an operator orders has no pause, and goes at once as before. No verdict, record or checkpoint changes, so old records replay, and a leader of the last release merely retries as it did.

| Other option | Why not |
|---|---|
| Look `every` up in the catalog | The outbox does not have the letter's message, and cannot tell an operator's retry from a policy's |
| Put the later time into the outbox | That changes what a released log command does |
| Keep it there, but out of the checkpoint | A leader that has restarted would not know it |

**Test.** `no_retry_comes_sooner_after_its_refusal_than_its_policy_says`, in the simulator.

**Cost.** One or two reads of the letter for each retry. The `due` that a letter shows can be earlier than its retry, by as long as its refusal was held up.
