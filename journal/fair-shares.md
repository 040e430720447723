# Fair shares

**One rule against floods: a payer may hold no more than it leaves free** (`protocol/src/shares.rs`). The released tree had answered each flood with a
mechanism of its own. Their tests now run against this one.

| What is scarce | Counted | One that has too much |
|---|---|---|
| Memory for what waits | Once for a node, 256 MiB. Each thing counts as 8 KiB at least, so no payer can fill a queue with small ones | A program is turned away. A read or a prepare is dropped, and sent again |
| Memory for [large results, and for messages in transit](bugs/waiting-programs.md) | As much again for each | `overloaded`, or the message is dropped |
| A gateway's places | By caller, for sends and for reads | `overloaded` |
| Letters and deliveries | By poster, on each controller | Its send gets No, and its letters wait |
| Disks | By member in each state machine, and summed by each node against its own disk | `disk_space`, from each controller on [that disk](bugs/member-fills-the-disks.md) |
| A replica's turn | A megabyte of reads and large prepares, for one caller after another | It waits |

The first 1,024 small programs in the executor's queue are not counted, since that would cost every transaction a lock.

## Disks

| Option | Why not, or why |
|---|---|
| Compare each controller's count with its disks, as before | A disk now serves many controllers. A member that is spread over *n* could take all but 1/(*n*+1) of it |
| Use the count for the storage quota | That is kept where the receipt is, and not where the bytes are |
| **Each node sums its replicas' counts, and names who is over** | It needs one small message to each peer. What has been compressed or archived is taken off everybody in proportion |

## Admission
One threshold for everything let one slow controller throttle the cluster. A governor for each controller would each see too few requests to steer by.
So there is one governor, and a lag now names its node. If those nodes hold a fifth of the controllers at most, a request that misses the threshold
is let in with a list of them, and ends if it reads from one. It is then refused at once, where a threshold for all would have let it wait for a second.

## Private tallies
Whoever may make a bounded add can [find the room](bugs/escrow-room.md), and each way that was closed showed another. So a member's bounded add to another's tally is
now refused before its amount is looked at, unless the kind shares that tally. That took away asking last, and the holds of a refusal.

## Leases
One member could have another's object leased by reading it often, and each write then waited up to two seconds. No member's reads now count for over a quarter.

## What is left
- Floods on real processes have taken a node [to 384 MB](bugs/waiting-programs.md). None has come from dozens of members or peers.
- Callers take turns at a replica one read at a time, and not by cost. So each of a light caller's reads may wait for one heavy read of every other caller.
- A request that a lagging controller has turned away is not remembered, so its resend runs as far as that controller again. No storm draws a lag, or a disk that one member fills.
