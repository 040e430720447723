# Prepared restores

**`hopwire prepare` runs the restore's own pass over a backup ahead of time, and keeps the resulting stores in an archive, as a *base*.
`restore --prepared` fetches a base's indexes and replays the tail. The new cluster reads the base's segments in place.**

| Option | Verdict |
|---|---|
| More threads | No. The time still grows with history |
| A snapshot of the objects alone | No. Old reads, the feed and the audit need history |
| Ship Raft's log | No. It ties backups to the commit protocol |
| Each live store's checkpoint as a base, through a new route | Our first design, and not built. Segments are in log order, so a checkpoint is no cut: each base needs two bounds, and rows between them must be compared. Letters and stored bytes must be known at one cut across all ranges. Splits move the ranges under it |
| **Stop the restore's pass at a cut, and keep all that it knows** | Built. A base is exactly one cut, the nodes do no work, and nothing on the wire changes. It costs the replay's CPU all the time, and one more copy of history |

## The problem

A restore appended every row to new stores. A day at 74,000 a second is 6.4 billion transactions, and 7 TB of backup.

## How it works

A base has an *image* of each controller's store, which names each file's copy in the archive. It also has the stored bytes of each payer, the letters that exist, and the list of halves.
A run loads the last base, replays up to the backup's cut, and uploads only the files that the last image lacks. Both commands fill stores through one `Filling`.

| Danger | What prevents it |
|---|---|
| A base of another past of the same cluster. The chains of hashes would show that only for objects in the tail | A base has each range's last transaction at its cut, and the backup must have the same |
| A base has dropped receipts that the restore's cut still vouches for, so that a resend pays twice | The restore takes the later of the two expiries |
| The archive has lost old history | Nothing that takes less than all of history's time. So the result is never proven whole, and a warning names the audit |
| Two runs at once, or one that is killed | Files have fresh names, and `latest` is replaced last. [A routine run cannot undo `--afresh`](bugs/routine-prepare-undoes-afresh.md) |

A restored cluster has a new id, and the archive put that before every name. We had planned a list of inherited prefixes in `cluster.toml`.
A name that begins with a slash does the same with no setting, and so a restore from that cluster's disks works unchanged.

The backup's reader walked each range from its first file, which in S3 is a request for each half second of history. It now bisects.

## Measured

[The manual](../docs/recovery.md#a-prepared-restore) has the times. With 11 times the history and the same tail, a prepared restore took 1.67, 0.92 and 0.88 times as long, and a full one 5.5 to 6.5 times.
The machine's load was about 100, so processor time says more:

| Seconds of CPU | 36,000 and the tail | 410,000 and the tail |
|---|---|---|
| Full | 1.84, 1.74, 1.64 | 7.99, 9.82, 10.38 |
| Prepared | 0.93, 1.03, 0.95 | 1.45, 1.27, 1.33 |

So an old transaction costs a full restore about 20 µs, and a prepared one about 1. We take that 1 to be its receipt and its rows in the last index, since nothing had expired.
It should then stop growing after one retention, but that was not measured. With no tail at all, the ratio would be worse.

`prepare` took 4.7 s for 374,000 transactions, with 24 µs of CPU for each. At 74,000 a second that is 1.8 cores. One thread merges the ranges, and its limit was not found.



- Receipts within their retention, the receipts of undated sends and the tombstones of undated ids are fetched whole, by each run and by the restore.
- Runs that a later merge has replaced stay in the archive, as do old bases.
- It has run against `s3s-fs`, and not against Amazon's S3. The simulator does not run it.
