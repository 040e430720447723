# Dated ids

**An id may carry a date, `order:~MILLISECONDS-name`, and can then be created only within an hour of it.** Once that hour
has passed, nobody needs to know whether it was ever used, and the replicas drop its tombstone. Letters and Tallyhall's orders
have such ids. Any other destroyed id is still remembered for ever.

| To keep an id from being created twice | The cost, at 1.7 billion destroyed ids a day | |
|---|---|---|
| Keep every tombstone, as before | 25 bytes for a counter and 51 for a random name: 15 to 32 TB a year for each copy, and 1 TB of filters | Once the filters no longer fit in memory, a `create` reads every run: 37 µs among 128 million keys, and 1.2 ms with no page cache |
| Keep only 128-bit hashes | 11 bytes each | It still grows for ever |
| Move old tombstones to the archive | Flat | Every `create` would need the archive, and no vote may |
| Forget after a while | Flat | It breaks "created once" |
| **Put a date in the id** | **Two hours of tombstones** | Programs and clients must ask for it |

The costs are from a prototype, which was not kept.

## The problem

[Sealed segments](sealed-segments.md) and [the archive](the-archive.md) take history off the nodes, and receipts expire. That left
one thing that grows with every trade: each `buy` destroys an order, and each delivery a letter. No exact set is flat, so the
*question* had to change, from "was this ever used?" to "was it used in the last two hours?".

## Three rules

Replicas forget at different moments, each at a checkpoint of its own. A program may read on one that has forgotten, and be
judged by one that has not, or the other way round.

1. **The window is checked before the id is looked up,** against the request's time. Outside it the answer is `id_too_old` or
   `id_too_far_ahead`, whatever was found, and so the audit gets the same one when it runs the request again.
2. **A vote is No if its proposal is past the window.** The request's time is not enough: a request can be held up for any length
   of time. A store forgets only once a *commit* has raised the closed timestamp past the window, and not by any clock, so whoever
   votes Yes on an id's being unused still knows. The gateway then runs the request at a new time, and it is refused.
3. **Except in `create`, destroyed and unborn are the same claim,** `Revision::ABSENT`. Otherwise a program that merely asks whether
   an old order exists would get No from every leader that differed from the replica that it had read.

Before any of it was built, a small model of one id, two replicas and three requests in flight was searched whole: 277,553 states.
It was sound, and it found a second creation when the vote ignored the date, and when replicas forgot by the clock.

## What it costs

- **The window can never change.** A longer one would let a forgotten id be created again. It is part of the digest that disks and
  peers compare, and the audit of an export must be told it.
- **A forgotten id's past is slower to find.** Its tombstone said where its history ends. Now its date says in which few closed
  indexes it can have been born, and a galloping search finds the one in which it died (`storage/src/store/forgotten.rs`). That may need
  the archive, even to say that an old id never existed. An id that can still be created never does.
- **A program needs a time.** `now()` would tie its commit to one millisecond. `Ref.dated` uses the request's own time, which is
  fixed before the first run and ties it to nothing.

## How it is checked

A fifth of the simulator's seeds have a window of one to four seconds, and a load that creates, destroys and retries ids as their
windows close, in and out of lanes. Its store is compared with a chronicle that forgets nothing, and may say "unborn" only after a commit
beyond the window. `hopwire chaos` runs the same load on real processes, with a window of ten seconds.
