# Letters

## The problem

A handler must be able to send a message, now or later, that commits with its transaction and is
delivered exactly once through any fault. The commit protocol was already model-checked and
simulated, so the aim was to add nothing to it.

## A letter is an object

A send creates an object, and the delivery is a transaction that destroys it. "Destroyed at most
once" was already promised, so exactly once costs no new rule, cancelling is destroying, and the
audit needed no change at all to replay deliveries. The alternative, an outbox in the log with
acknowledgments and a table of what was received, would have been a second protocol with its own
recovery and its own forgetting. It was not built.

## In the host, not in the SDK

The first design had the SDK add a kind of letter to each program, with generated `deliver` and
`bounce` handlers. I read the code with that in mind, and moved it into the VM before writing any:

- Every SDK would have had to get the time check and the destroy right. Now one needs two imports.
- A refusal undoes the whole transaction, so it needed a second, `bounce`, and a courier that could
  die between the two. The host drops the target's claims and rewrites the letter in one.
- A program must read an object to create it, which may be a hop. The host knows that the id is new,
  and only claims its absence.
- A sender with no `@home` could not have had its letter beside it. A letter's id now names the
  sender's slot, so a send adds no hop and no participant.

The price is that the host knows one built-in kind, and the ledger looks inside its objects.

Creating without reading opened a hole. A rerun at the owner could not touch an object that had not
been voted on, only because it could not read one. A letter it could, and that letter would have
been dropped in silence. `rerun.rs` now votes No. The probe as first extended sent the same letters
in every run, so could not have shown this; it now varies their ids with what it has read.

## Order

Two transactions can send from one object without conflicting, and their outcomes reach the sender's
controller in either order. So a letter waits while any pending vote at or below its identifier
would send on the same line, as a shared add waits for its sequence number. Numbering letters in the
sender would have been simpler, and would have made every sender a hot object that is rewritten.

At first one line carried one letter for each commit. Now [a backlog goes in batches](letters-in-batches.md).

## The index

Waiting letters are in the ledger, so in memory and in every checkpoint, up to 250,000 for each
controller. Filling one controller of `hopwire dev` (a development build, on a busy machine) took its
replicas from 30 MB to 350 MB, the store's caches included. The next send got `contended`, other
transactions went on, and after the leader was killed the next commit took 0.5 s. An index on disk
would lift the bound, and a code of its own would say more than `contended`. Neither is done.

## A share for each firm

At first one firm could take all 250,000 places, and so stop everyone's timers on that controller. A
test of that showed two more ways to do it:

| How | Now |
|---|---|
| Fill the room | A caller may have four letters for each place that is free: 200,000 alone, and 111,111 each for two that grow together |
| Send them all at once. Only committed letters were counted, so 260,000 got in | The desk counts those that have had a Yes (`desk/room.rs`) |
| Have thousands fall due together. The courier went by time, 32 at once | Callers take turns (`agenda.rs`) |

A fixed quota was the other choice. Shared among 4,000 firms it would be 62 letters, and anything
larger can be used up by enough of them. A limit inside the VM would have given a better error. But the
count differs between replicas and changes while a program travels, so the audit could not have
replayed that refusal. A No at the vote leaves no record. It still says only `contended`.

## Upgrades

Each transaction already named its version by hash, and the SDK already kept fields that it did not
know. Reading the rest against the promise found five things, now fixed:

| What could happen | Now |
|---|---|
| A later version changed an added field's default, and so every object not rewritten since | Refused |
| A request encoded for one version ran on the next, which had another parameter, and was refused for good | It gets the default |
| Its resend was encoded with that default, and got `key_reused` | It is known for a resend |
| Two parameters of one type changed places, and a request in flight was misread | Refused |
| A leader with an old catalog delivered a newer version's letter | It waits for that version |

The middle three were instances of one mistake, and mending them so left others. Requests are now
[kept by name](requests-across-deployments.md), and parameters may move.

A letter keeps its arguments as JSON by name, so that it can be read, and a message that any version
ever sent must stay. Whether such letters still wait is not looked at: it would need a cut.

## Planted bugs

Two seeds in three send letters, and most deploy the probe's second version just before a fault.
Each bug was planted alone, and run with `hopwire-sim --seeds 0..200`.

| Bug | Seeds that failed | Chiefly as |
|---|---|---|
| The courier ignores pending votes | 12 | out of order |
| It does not wait for the letter before | 39 | out of order |
| It and the host ignore the time | 132 | early |
| It does not wait for the catalog | 2 | wrongly refused |
| A new leader's courier starts empty | 84, then stopped | never delivered |
| The index is lost with a checkpoint | 26 | never delivered |
| A rerun may send a letter that was not voted on | 1 | not sent with its transaction |
| `cancel` says yes and does nothing | 97 | cancelled, yet delivered |
| A delivery does not destroy its letter | 47, then stopped | effects with no cause |
| A refused delivery commits | 84 | not what the model says |
| A rerun takes the newest version, and amends no write | 6 | two versions |
| The old version drops the added field | 8 | field lost |

With none planted, seeds 1000 to 5000 passed. Two of these bugs show in one seed of a hundred or
fewer, so a short run can miss them.

## What it costs those who send nothing

A comparison of an id's prefix for each claim and each placement. Tallyhall keeps an escrow's timer
in an object of its own, so escrows are as small as before; its static data grew by 128 bytes.
`hopwire bench --workload skewed --scale 0.05 --rate 400 --seconds 10`, before and after side by side
with three seeds, used 1.1%, 1.8% and 2.0% more processor time for each transaction. Those were
development builds on an overloaded machine. [Under overload](history/measurements-of-the-old-node.md), builds with
letters, traces and the console settled from 21% less to 11% more than those without: too noisy to
show that the sustained rate fell by under 5%. [Later runs](history/measurements-of-the-old-node.md#what-tls-and-the-later-features-cost) were steadier.

## AssemblyScript's `join`

Its library casts the only element of an `i64[]` to 32 bits. The compiler exposes its library as
text, so the SDK corrects that one cast before compiling. A test of the VM would notice its return.
