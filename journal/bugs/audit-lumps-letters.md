# The audit's sum did not name the letter that made money

**Status.** Fixed. `--sum` lists a delivery under its target's kind and the message that the letter held.

| Option | Taken | Why |
|---|---|---|
| Read the letter as it was before the delivery | Yes | The delivery destroys its letter, so the audit already has that entry in hand. It works on old records and exports |
| Put the message in the delivery's record | No | Records are hashed, and old ones would still lack it |

**How it showed.** A program paid interest from a timer, and another handler for letters made money by mistake. The audit printed `+12 by 2 of letter.deliver`.
An auditor who expects that line because of the interest would have passed the books.

**Cause.** The sums were grouped by the record's object and message, and a delivery's record is addressed to its letter.

**Test.** `letters::the_audits_sum_names_the_message_that_a_letter_delivered`.

**Cost.** One letter is decoded for each delivery that changes a sum. A `--work` folder in which the earlier release has summed a delivery is refused, since its totals would go on hiding those.
