# Retention

**Decision.** A receipt expires by its controller's *uptime*, which leaders measure on their monotonic clocks
and log. The count starts once the controller knows the outcome.

| Option | |
|---|---|
| By the newest record's identifier (before) | A leap of time frees every key. A long doubt ends in a receipt that has already expired |
| Each replica by its own clock | Not built. Replicas would disagree, and a restart loses the count |
| Stamp each record with the uptime | Not built. It is exact, but puts a number in every row of the history for the sake of one index |
| **Log the uptime, and note now and then which outcomes are in** | About 64 notes in the ledger. The store is told only a time before which receipts have expired |

## The problem

One key paid twice in two ways. A cluster that restarted with wall clocks a day fast leapt a day, and its next
transaction expired every receipt. And a payment that was in doubt for longer than the retention committed
with its old identifier, so that its receipt had expired before anybody could read it. The client had
been resending without a pause. Both date from `2ecba10`.

## The rule

- A leader counts time only while it leads and can tell the time, and counts a pause as at most a second. It starts
  again only when its last count has committed, so no time is counted from before a note was saved.
- A note says that every receipt before some time is in: the time before which attempts are closed, or the oldest
  pending vote on a receipt. When a note is old enough, those receipts expire.
- The leader logs its own setting with each count. So replicas agree even if their configurations do not.
- A resend can be held up *inside* the cluster, between a run that found no receipt and its vote. So
  receipts are kept for a grace beyond the retention (a quarter of it, between 5 s and a minute), and a request older
  than the grace gets No. That applies only once something has expired, and never to a letter. Its age counts from
  [its sending](bugs/late-send-pays-twice.md): from its first launch, [a key paid twice](a-second-hostile-review.md).

Every error is toward keeping a key for longer. An outage is not counted, up to 10 s are lost with each leader (a 64th of the retention, if it was idle), and one
vote in doubt holds back the expiry of all later keys on its controller. That costs index on disk, and its filters in memory.

Four scenarios in `lab/sim/tests/sim/retention.rs` play an ordinary expiry, a leap with an outage, a
long doubt, and a resend that is held up. The last at first passed without its rule: its prepare
arrived before the receipt had expired. A test on processes plays the long doubt too, which takes 100 s.

## What failed

The store used to work out expiry from the records alone, so it could drop old receipts while it imported a peer's
history. Now it cannot know until the peer's checkpoint has arrived, and an existing test found 120 index runs
piled up. Beyond 40, runs are now merged however long they span. An import therefore indexes every receipt that there ever
was, until the first checkpoint after it.

## How it got past the checks

The rule lived in the file store, and the simulator has a store of its own, which never expired anything. The file
store's test held it against a reference with the same rule. No test on processes shortened the
retention, so none ever saw a receipt expire.
