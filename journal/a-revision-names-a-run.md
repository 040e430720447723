# A revision names a run

**Decision.** An object's revision is a time and a fresh serial, drawn by whoever runs the program that
writes it, and carried in the claim. Running again draws another. Apart from that, a vote checks that each
claim can be applied at all, without trusting its revision.

| A revision is | Can two different writes share one? | |
|---|---|---|
| A count of the object's writes | Yes. A program may read write 7 from a leader's log. That is lost, and the next leader makes another write 7 | Never built |
| The attempt's serial | Yes. A new leader runs the same attempt again at the owner, with another result | The first version |
| A 64-bit hash of the fields, seeded with that serial | Yes: **20 of 40** races lost an update | From `1ffd26b` |
| A 256-bit hash of the fields and the attempt | No, but it adds 24 bytes to every read in every hop and vote, and hashes every write on every replica | Not built |
| **A time and a serial, drawn for the run** | No: **0 of 40**. It adds 8 bytes to a read and 24 to a write, and hashes nothing | Chosen |

## The problem

A program takes no locks as it runs. Its claim on an object names the revision that it read, and the vote is Yes
only if the object still has it. So if two writes share a revision, a stale read passes.

`1ffd26b` made the revision `xxh3(fields, seed = serial)`, to tell apart two runs of one attempt. For an input of a few
bytes, xxh3 first combines the input with the seed by addition and exclusive or, and only then mixes. A node's serials count
upward, and so does a counter in a field, so the two changes cancel about as often as not. It was never one chance in 2⁶⁴.

A show with a flag and a count of tickets is such an object. Two customers in different regions bought 12 ms apart,
with no fault, and 20 of 40 shows sold ticket 1 twice. The audit did notice, afterwards. A member could also aim, since
identifiers show the serial and xxh3 does not resist a search. One cancelled a Tallyhall order twice, and doubled its
securities. Another gave an object the revision that its destruction would have. An add then got a Yes on the
destroyed object, and each replica stopped when it applied that, and again at every restart.

## How it got past the checks

- **Every check used one shape of object.** The probe's cell has a list that only grows, by unique values. Two versions
  of it differ in length, and so hash apart. Tallyhall keeps its money in tallies, which have no revisions.
- **The models assumed it away.** There a version is named by its writer, so two cannot be confused.
- **Nobody checked the assumption.** The simulator now asserts it of every prepare that it sees.

## What follows from drawing it

- **The runner supplies it.** `Machine::start` and `resume` take a revision, and the writes bear the one from the stop
  where the program ends. It is not part of the invocation, because a duplicated message would then give two runs one name.
- **A second run at the owner that writes the same fields** to another controller's object keeps the revision that was
  voted on there. That name still stands for those bytes, and no amendment is needed.
- **The audit cannot compute it.** It compares the fields, the tallies and the sort of change, and demands that a write
  changed the revision and an add did not. An entry's hash covers the revision as before, since it is in the log.
- **The serial alone would not do.** No disk can be trusted to remember a count, so each start of a node counts from a random
  point among 2⁴⁸. Two lives that each draw 2³⁵ serials overlap with a chance of 1 in 4,000, which years of restarts
  would find. To share a revision they must draw the same serial for the same nanosecond. A cloned disk starts a new
  count. A *running* process that is cloned does not, which the promises exclude.
- **The node's part of a serial had 12 bits,** and the configuration allows 12,291 nodes. It now has 14.

## No Yes for what cannot be applied

A commit that cannot be applied is the worst of faults, for it is in the log. So `Claim::fits` refuses, whatever the revision
says: an add to, or a destruction of, what does not live; a write to what was destroyed; a write that keeps the
old revision, or takes that of an unborn object; a range in which the add could overflow; and two claims on one tally.
The leader also refuses two claims on one object. An amendment is not voted on, and is still trusted.

## Every other hash or serial that stands for something

| Where | What it is | Verdict |
|---|---|---|
| A receipt's key | 128 bits of BLAKE3, of object, caller and key | Hitting another's is out of reach, but 2⁶⁴ work makes two of one's own collide. **Mended:** a resend and a GET now compare all three. The second key would get `key_reused`, and never the first one's answer |
| A returning program's transaction | The gateway's serial alone | An earlier life may have used it. **Mended:** the time when it began must match too |
| The benchmark's fingerprint of an identifier | xxh3 of the time, seeded with the serial | The same mistake, in a checker. **Mended:** both are hashed as input |
| An attempt, a history identifier, a transaction's age | A time and a serial | Sound, as a revision is |
| A read, a survey, a life in a probe | A serial alone | Left. An answer must cross a restart, and then hit one of a few open numbers among 2⁴⁸ |
| A ticket | A count | Sound: it never leaves the process |
| Polls of the clock, requests to the directory, a replica's life in Raft | 64 random bits | Sound: few are open at once, and no client sees or chooses one |
| The index of heads, and their cache | The whole id | Sound: hashes only choose the bucket or feed a filter |
| A letter's id | 128 bits of BLAKE3, of the receipt's key and a time, and a number | Sound: the vote checks that it is unused, so a collision could only fail its own sender. Two runs of one request may make the same id, and only one commits |
| A letter's line | 64 bits of BLAKE3, of sender and target | Left. A collision joins two lines, and each keeps its order |
| Whose letter it is, for the quota | 64 bits of BLAKE3, of a name that the operator chose | Left. A collision joins two quotas |
| A program, a token, an entry, the audit's root | 256 bits of BLAKE3 | Sound |
| A token's id, for revoking | 64 bits of its hash | Left. The cluster draws tokens, and checks them by the whole hash |
| A continuation's program | 32 bits of its hash | Only catches a mix-up. The program is chosen by the whole hash, which travels beside it |
| A memory patch | The bytes that differ | No hash |
| The audit's landmarks and buckets | 64 bits of BLAKE3 | They only say where two records differ. The root says whether |
| An object's slot; a request that returns to the door | xxh3; a keyed hash | Placement and priority, not identity |

## Tests

`races.rs` sells tickets from two regions, on real processes. With the old binary the second show sold ticket 1 twice.
`unfit_claims.rs` forges ten prepares that name the right revision and cannot be applied. Without `fits`, or without the
rule on two claims, the replicas stop. The two attacks now have no hash to aim at, so that they fail proves little.
