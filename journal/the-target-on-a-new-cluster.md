# The target on a new cluster

**Finding.** The target is not met. A new cluster of 36 machines came to settle 150,000 trades a second in time only after 115 s, and with a region gone it settled about 124,000. Nothing was wrong in the run that was checked.
**Decision.** A store's warming no longer counts as work, since it made the balancer split controllers without end.

| Option against the endless splits | Verdict |
|---|---|
| **Leave a warming replica's turns out of the meters** | Chosen. It removes the false signal where it arises, also after a restart or a move. The cluster ended with 48 controllers, where it had reached 146 and was still splitting |
| Take a part's work to cost at most 1.2 times what its whole's did, for two minutes, and judge no speeds for 20 s after a split | Built ("Cap a new part's cost at what its whole cost") and reverted. It guessed at the cause, needed three more constants, and its own test of cold parts gave eight parts with it and without it |
| Warm only the part's own heads | Not possible as the files are. Rows are in the order of their ids, and a range is of their hashes, so a part must look at every row of its parent |
| Warm on a storage thread | Not tried. The heads belong to the replica's turn |

## The questions

The target is 150,000 trades a second on 200 million objects, on 36 machines of 8 cores, with nothing split or moved by hand. It had been approached only on a cluster that was prepared, in a run that was not checked.
One machine of 32 cores sustains half of that rate on a fiftieth of those objects, so it cannot answer these.

| Question | The smallest cluster that answers it | Answer |
|---|---|---|
| Does a new cluster with default settings come to settle 150,000 a second in time, and how soon? | 36 nodes of 8 cores, and two generators in each region. What stopped the earlier runs showed only with 36 | After 115 s, where the aim is 20 |
| Are the seconds after a region's loss and its return in time at that rate? | The same | No |
| Does the check of such a run end in ten minutes? | The same, since its time grows with the largest firm's history | Four minutes of trades took 172 to 233 s to check. A run of ten minutes was not made |
| What stops a higher rate? | The same | A trade's cost of about 830 µs, and the node that leads the largest firm |

## The runs

The machines were virtual (AMD EPYC), in three regions 60 ms apart, and their network took about one of each node's cores. The builds are of the `trial` profile, and each node had `--memory 14GiB` and larger TCP buffers.
There was no archive. Each cluster began with the default of 36 controllers, and loading its 200 million objects took 290 s.

```sh
hopwire bench --url $URL --generator $I/6 --region $R --scale 1 --accounts 48500 --skip-load \
  --members --bulk --random-keys --rate 150000 --warm-up 2 --patience 4 --threads 6
```

The figures are one generator's, times six where they are rates. In run C the other five agreed with it within a few points, apart from those of the region that was lost, which fared better.

| Run | Code | Seconds | Settled | Cold and hot within 2 s | Controllers at the end | Checked |
|---|---|--:|--:|---|--:|---|
| A, a new cluster | An early form of `2f3829ba` | 120 | 119,000 | 77.1%, 68.5% | 110 | Stopped: 1 to 8 million entries in a minute |
| B, the same cluster | The same | 200 | 131,700 | 86.7%, 82.1% | 146 | No |
| C, a new cluster on other machines, with a region lost for 40 s | `6e274892`, but for late edits to `2f3829ba` | 240 | 127,500 | 82.8%, 73.8% | 48 | 0 wrong, in 36 million requests and 326 million entries |
| D, the same cluster | The same | 50 | 149,300 | 98.5%, 96.7% | 48 | No |

The hosts of A and B withheld up to 2.8 of a node's cores, and those of C up to 0.75 while it was steady. The machines of C that we looked at had older processors. So the rates of A and C do not compare, though their splits do.
In D the late seconds were those in which a profiler ran on four nodes, the busiest among them. The rest had 99.9% in time or more, but the run does not show that the cluster holds that.

## The endless splits

In A, 74 splits came in 100 s. A few sets of three nodes had all the parts, up to 34 replicas on a node where most had three or four. In B, controllers of ordinary size went the same way, one of them into about 15 parts.

We first blamed the rule for controllers that are hard to pack, and then cold caches that make each vote dearer. But parts with very little work were split too, so the cost could not be in proportion to the work.
A new part [reads its heads into memory](thirty-six-machines.md) as fast as its turns allow. With five million objects that takes a whole thread for seconds, on each of its three nodes. The balancer splits a replica that is busy half of the time, after two rounds in an overload.
Each split so began two more, and the nodes that they filled were then called slow. No run on one machine had shown it, since a ledger of that size warms in a moment.

The simulator's stores do not warm, so the mend's test is a unit test of the node, with a real store: `the_turns_of_a_replica_whose_store_is_warming_are_not_counted_as_work`.

## Run C, by phase

| Seconds | What happened | Settled | Within 2 s | Nodes that lagged |
|---|---|--:|--:|---|
| 0 to 10 | The first load | 109,000 | 62 to 72% | The three of the largest firm's controller |
| 40 to 100 | Twelve splits were made in the first 110 s, and moves followed | 130,000 | 66 to 90% | Two of those, and mostly the leader |
| 115 to 167 | Steady, with 15 moves under way | 150,000 | 100% for this generator, with a median of 350 ms | That leader, a little |
| 168 to 208 | A region was cut off | 124,000 | 37 to 87% | Eight of the 24 |
| 208 to 240 | It returned | | 67 to 99% | |

- **One node held the cluster back for most of two minutes.** It led the parts of the largest firm, and used six of its eight cores while most nodes used four and a half. It stepped aside several times, but was back within seconds each time. At 130 s it took 5,180 requests a second, where most took 3,800.
- **A trade cost about 830 µs,** where six nodes on one machine take 326. It made 2.7 hops and 29 messages, six of them relayed, and sent 13.8 KB. The older processors and the lack of link-time optimisation explain a part of that, and we do not know how much.
- **Without a region the others used 5 to 7 cores each,** and the cluster was in overload. So the target needs a cheaper trade, and not only a quicker failover.
- **The profile is flat.** On an ordinary node, workers took 73% of the samples, HTTP 14% and the stores 11%. Copying took 7.3%, the kernel about a fifth, and zstd 6%. No function of ours took over 1.2%.

## What to try next

| Try | Why |
|---|---|
| Have a node that lags alone give up its clients and programs for as long as its replicas fill it | Those are half of its work, and any node can do them |
| Split a controller that is several times too large in one go, and spread its parts' leaders at once | The splits came about 10 s apart |
| Run `c4310433` and this code in turn on the same machines, as release builds | Earlier runs on 36 machines took 520 to 650 µs a trade, without random keys. We cannot yet say that the code has not grown dearer there |
| The packaged, profile-guided build | It has saved 9 to 16%, and a flat profile is where it helps |
| Fewer relayed messages and hops | They grow with the cluster |
