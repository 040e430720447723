# Dates, and an export of one day

**Decision.** A date or a time names the cut just before it, wherever an identifier is taken. An export may begin at a cut, and its manifest says only which.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How a day is tied to its past | It is audited behind the earlier exports, or with the work folder that has read them | Opening and closing hash chains in its manifest. Without the past nothing could check them, and with it they say nothing new |
| Which versions a day has | Those that ran in it | All so far, which needs the earlier export or the whole record. So after a rollback a day's `fields` can lack a later field, though `encoded` has it |
| A time with no zone | Rejected | Taking it for UTC, which silently moves a cut-off |
| The date in a send's answer | `committed_at`, only in a commit. It adds 42 bytes, and its cost was not timed | `time`, which was added and taken out: in `/v1/sends` that name is already a number, and checks that compare two refusals would have to pass over it |
| A time in the future | Rejected, except as a bound of a history | Taking the present, so that an unfinished day would pass for whole |

These were reasoned, and not measured. **The problem** was that a trial as a new user found nothing that took or showed a date.

## What is left

- A refusal's answer has no date.
- An export's `entries` have no column of times. Join them to `transactions`.
- `--sum` needs a version that names its tallies, which a day without transactions lacks when it is audited alone.
