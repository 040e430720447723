# Letters that are refused

**Decision.** A retry rewrites its letter as a timer, under the same id, and each try has its own key. An operator's `retry` and `discard` are ordinary
transactions, which the VM runs without the program. Each outbox counts the refused letters, and does not list them.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What a retry is | The same letter, rewritten | A new letter. No rule would have changed, but `cancel` of the first id would have returned false while the tries went on |
| Knowing how many are refused | A count in the state machine, which a split leaves with the parent | Their ids: any member could then fill a replica's memory, since a refusal frees its letter's place. A scan for each status: it would read every waiting timer |
| The export | The existing `code` column | New columns, which would have needed two layouts, since old exports are checked byte for byte |
| Discarding a waiting letter | Refused | An operator could then break a program's promise of delivery, which it cannot do otherwise |

These were reasoned, and not measured. **The problem** was that in a trial as a new user a cut-off timer was refused, and no status, log or metric showed it.

## Traps

- A delivery's key was its letter's id, so a retry would have been answered from the first try's receipt.
- The outbox, the dispatcher and the restore each took a letter's second entry for its end.
- After every answer the dispatcher looks at the letter again in 200 ms. It would have sent a retry then, dated at its due time.
- A letter from `FORMAT` 12 may wait in another controller's outbox, which drops it by a logged command. That command could have followed the retry, and dropped it too.
- The count of retries is stored only when it is not zero, or old records would not replay to the same bytes. An export leaves it out for the same reason.
- Several places took any request to a letter for a delivery, which is spared the check of its age. An operator's late `retry` could then have run twice.

## What is left

- The seeds and the checks from outside use no retry. [The squalls](trying-to-break-the-late-date.md) do, and tests on real processes, through a killed leader, a split and a restore.
- Listing the refused letters reads all the waiting ones too.
- A delivery that succeeds does not name its target or message in the feed. Its letter's first entry does.

## A refusal needs no room

A tester suspected that a firm with its full share of letters might be told `contended` in place of its refusal, since a refusal claims the letters that it would have sent.
It is not: those claims write nothing, and both the vote and the lane count only letters that are written. A lane may return such a run together with its firm's posts when they fell a batch, and it is then tried again.
In `refused_posts::a_refusal_settles_though_its_callers_room_for_letters_is_full`, all of 100 settle among such posts.
