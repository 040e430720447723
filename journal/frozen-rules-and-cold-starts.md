# Frozen rules, backups across splits, and cold starts

**One cut says which records have `FORMAT` 12's rules. A backup follows ranges as they split. A cold start after over a minute closes the cluster in the same log entry that starts its time.**
[Backups](backups.md) has the format and its figures, which were taken before the join.

## The frozen rules

The two trees differ in fuel, in the depth of the stack, in the words of a trap, and in every hash and letter id. `crates/rules12` keeps the released ones, for the audit.

| How a record says that it is old | Verdict |
|---|---|
| By its module | No. One module can have run under both |
| A field in the record | No. The half of a transaction that an accepted loss left may have no record, and its entries are in the digest |
| A field in every entry too | Not built. It would cost every future entry a byte, and a change to the store's columns |
| A mark on the migration's era | No. An export or a digest below the migration has no such era, and eras travel with every hop |
| **A cut in the catalog, `format12_through`** | Built. An export below it is written in the old format, which says as much. One above it names the cut, so a later digest covers that |

The interpreter is the released VM, less suspension, read-ahead and the ranges of tallies, none of which could change a verdict. It makes a new instance for each run, where the server reset one.
It shares today's types for values and schemas, and keeps its own copy of what has changed in them: an id with `~` was invalid, and the refusal's words named no dates.
A copy of the whole old model would be proof against any drift, at about 1,500 more lines. The frozen export guards that instead. By today's rules the same export fails both the chain and the replay, and a test demands that too.
Its speed was not measured.

## Backups

The format needed only a new key space. A page can be asked for any range, so a follower that has not heard of a split carries on, and the gateway joins the halves.
When it hears, the parent's range ends where it is, and the children begin there.

A child has no last transaction until it has stored one. Until then, the check that the cluster still has the backup's past does not cover its keys.
Each page says which receipts had expired. Where the gateway joins two halves, it gives the earlier of their times, since a receipt that is kept too long repeats nothing.

Reading twice a second keeps every controller awake. These are 60 controllers on six nodes, in a test build on 4 shared cores, for 20 s each:

| | Nodes' CPU, of one core | `behind_ms`, median / worst |
|---|---|---|
| Idle, three runs | 31 to 32% | |
| Idle and followed, three runs | 49 to 62% | under 0.1 s / 0.5 s |
| Followed while the benchmark loads 328,000 objects and sends 500 a second, one run | | 0.5 s / 1.3 s |

`behind_ms` counts from the newest time that the cluster has told the follower, so the cut's true age is more. The drills bound that by 5 s.

The successors of the retired tests strike the same faults, on `dev --apart`. The directory has five members now, so where two of three were destroyed, four of five are.
The three tests of the benchmark use the usual shape, in which nodes share groups.
`after_a_power_cut_an_issued_token_replaces_a_dead_directory_replica_unless_revoked` now declares the dead machine `--gone` first, since a stopped directory replaces nobody.

The drills found two faults in `hopwire status`. When the directory had lost commits, it offered a restart with no `--gone` in it, and did not name the restore.
When all the directory's disks were empty it named no outage at all, since an empty replica cannot know that anything is missing.

## The closed cold start

A witness that starts with no peer to follow, and finds the middle of the directory's wall clocks over a minute from where it starts, marks its reservation.
The entry that grants it also closes the catalog. Every date comes with the catalog's version, so no request is dated in that time and finds the cluster open.

| Option | Verdict |
|---|---|
| Resume behind, and serve | Tried before the join. Expired tokens worked, and the later leap cut short every span that was set meanwhile |
| Tell no time until an operator speaks | No. Tokens are checked against the time, so the operator could not speak |
| Close, and let `open` only open | No. It would serve behind, as in the first row |
| Close, and let `open` follow the nodes' clocks | No. The operator's word would add nothing to theirs |
| **Close, and let `open` leap only if its own machine's clock agrees** | Built. It waits for the leap before it opens |

At first only clocks that were ahead closed it. Clocks that are behind its time are surely wrong, and hid an outage of any length, in which tokens had expired.
They now close it too, and `open` goes by its own machine's clock.

The simulator's plans trust the clocks unless a test says otherwise, as `hopwire dev` does, since a run has no operator. So its storms do not cover the closed start.
`a_cold_start_does_not_follow_wall_clocks_that_are_all_an_hour_ahead` was expected to fail. It now runs with the default of `hopwire init`, and passes with its assertions unchanged.

## What is left

- If most wall clocks stood still for an outage, to within a minute, nothing shows that time has passed. The cluster resumes where it stopped, and
  [closes once they are put right](bugs/open-with-its-time-behind.md). So it does after a pause of every machine together with its clock.
- No storm in the simulator covers the closed start.
- The 29 drills took 286 s three at a time on 4 shared cores, and six at a time were no quicker. Their times add up to about 14 minutes, and the longest takes 76 to 93 s.
  On 32 cores eight run at once, which should take about two minutes. That was not measured.
