# Renaming and widening fields

**Decision.** Neither rewrites anything. A renamed field carries all its earlier names for ever. A type may be widened only where the encoding stays
the same, with `--one-way`, and no narrower version can be rolled back to.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| May a later version drop `was`? | No | The widest version is found by comparing schemas in pairs. With a link missing, a rollback could take a middle version for the widest, and the next deployment could put another type in a stored field's place |
| Which name reads show after a rollback | The new one | The old one: reads go by the widest version, so that could hold only for a release that added no field |
| May another field take an old name? | No | `audit --sum` and old clients would then name the wrong one |
| Adding a member to a stored record | Refused | The frozen engine traps on a record of another length. It needs a second engine |
| Making a field optional | Refused | It was not asked for |

These were reasoned, and not measured. **The problem** was that a trial as a new user could neither rename a field nor add a word to an enum.

## A replaced version must not read a wide value

Every SDK cuts an integer down to its field's 32 bits without a word. Votes keep a replaced version from committing on what its successor wrote, and runs at
a cut are shut out in the same way. But a pinned read in an ordinary transaction gets no vote, and its cut may lie just above the successor's first commit. So the host
now checks a pinned object against the running version's types, and traps. No earlier record can have met that, since no type had ever changed.

## The audit

It chose the version with the most fields to show an object by. Among equals that could be a narrower one, under which a record would have been exported as a bare array.
It now prefers the version that extends the other. `--sum` takes a tally by any of its names.
