# One late status had a drain refused

**Fixed.** Found by the second reader of `admission::retire`, which had been changed to repeat a refused drain.

**How it showed.** On a busy machine, a drain was refused as `unsafe` though its heir ran.

**Cause.** A node that missed one survey, of 500 ms, counted as down. Clients do not repeat such a refusal.

**Fix.** The drain surveys up to four times, until every other admitted node has answered once.

**Cost.** While another node is down, a drain is answered after 2 s, and not 0.5 s.

**Test.** `admission::retire` again demands that the first try is accepted. No test delays a status on purpose, and we did not see the refusal again before the fix.
