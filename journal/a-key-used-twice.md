# The audit and a key that was used twice

**Decision.** The audit remembers every idempotency key on disk, and always shows those that come again. It is a
finding only if the two identifiers are closer than the retention.

| Option | Against | |
|---|---|---|
| Every reuse is a finding | After the retention a key is free by design. One honest reuse would leave a record unsound for ever | Not built |
| Remember only the last retention's keys, in memory | A day at 40,000 a second is 3.5 billion keys. And it would have missed two of the known double payments | Not built |
| Record the retention in the export | No digest covers it, so a forger would write zero | Not built |
| **Remember all, show all, and judge by the identifiers** | Reuse across a leap of time is shown, but passes | Chosen |

## The problem
A resent payment could be paid twice, and the audit called the record sound. It was right about all that it checked: each of
the two transactions was whole, and replayed exactly. Since `f9765a3` it had checked transactions one at a time, and
"exactly once" is a promise about pairs. The simulator's checker and the outside judge did check it, from the clients'
side, so nobody missed it in the audit.

## When it is a finding
Retention counts from when an outcome became known, and only time that the cluster saw pass. Both can only make a
receipt outlive what the identifiers suggest. So two uses closer than the retention are certainly a fault.

The converse is false. Of the old double payments, one followed a leap of a day, and one a doubt that outlasted a short
retention. In the record both look like legal reuse: a leap cannot be told from a quiet day. The audit cannot judge
them, so it lists them for someone who knows what the caller meant.

A cluster is asked for its retention. An export cannot say, and is held to the default of 24 hours unless `--retention`
gives another. That errs towards a false alarm, which one flag ends, and not towards silence. `hopwire export` prints the flag.

On a real cluster with a retention of 60 s, a key resent every 10 s ran again after 70 s, twice. The audit listed both and
passed. Its export failed without the flag, with a message that names it.

## Bounded memory
The audit already keeps every object's history in a store with a bounded cache, where appending an entry finds the one
before. A key's uses are kept as one more history, under a hash of object, caller and key. That needed no new storage, and
resuming works as it did. An audit of 126,000 transactions took 54 and 58 µs of CPU each, where it had taken 52 and 54, on a busy machine.
