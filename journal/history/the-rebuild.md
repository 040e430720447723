# The rebuild of the node

**Decision.** A rebuild of the node was set aside unfinished, since it failed a test for a reason that nobody knew. It stays in
history: `git checkout 0d372f4` gets it, with its own journal and results. It lacks the fixes that this tree has had since 9ad5f53.

## What it is
A process is a node with many controllers, on a pool of threads and one shared log. History is kept in sealed segments, which can go
to an archive. Replicas move and controllers split as a balancer orders, and machines join and drain. Objects that are read often and
seldom changed are leased. Programs are compiled, and not interpreted.

## What it reached
These are its author's figures, and were not measured again.

| | |
|---|---|
| `skewed`, on 24 machines of 8 cores | 120,000 a second in one run of 50 s, against 40,000 before. The aim was 200,000 |
| One machine | 50,000 a second, against 37,600. The aim was 80,000 |
| One controller | 15,000 a second. The aim was 100,000 |
| Moves, splits, leases, joining and draining | They work on real machines. The balancer does not come to rest on busy hosts |
| Not read by anyone else | Joining, certificates, the five seats of time, and the quota of stored bytes |

## What it fails
- Now and then, `growing::joined_nodes_take_over_replicas_and_clients_under_load_and_the_old_ones_exit` "gave up waiting for a replica
  on a new node" (`crates/cli/tests/processes/growing.rs:33` there).
- In seed 302371 of its simulator, a move of the directory outlasts the limit of 25 s.

We read the first, and did not run it. It waits for the balancer to give each of three new nodes a replica. The balancer moves one
only if that evens the load, it counts the requests that clients send to a new node, and it rates a node slow for many minutes if its
threads have waited for a core. So on a busy host it may see no gain, which is a guess. We found no cause in code that this tree
shares: here nothing joins, moves or balances.

## What was taken from it
No code was merged. Its journal tells of bugs that were found in it, and each was looked for here.

| Found there | Here |
|---|---|
| A torn write brings an old batch of the log back | [Fixed](../bugs/torn-write-revives-a-batch.md) |
| The folders above the log are not synced | [Fixed](../bugs/folders-above-the-log.md) |
| Two survivors split the vote again and again | [Fixed](../bugs/split-votes.md) |
| A replica that needs a snapshot does not apply its own log | [Fixed](../bugs/laggard-leaves-its-log-unapplied.md) |
| A late refusal asks for a snapshot that the follower has; a start must write its last batch again; an outcome finds no room; a broken link; a leader without the time; a silent witness is called ready; a wrong clock is not named | Found here too, and fixed apart from it |
| One snapshot follows another under load, since each has costs that do not shrink | [Fixed](../bugs/one-snapshot-after-another.md) |
| Admission measures slow commits by the oldest entry that waits, and so misses some | The same code, and not changed. It decides only how early work is shed |
| Only manifests name the format | The same, but they are read before the log. If both are lost, another version's log is taken for damage |
| A peer's message names a node that does not exist | No message is sent to such a node |
| Races of its pool and its jobs; stopped replicas of a running node; resumed transfers; changes of members; leases; dated ids; the meter | This tree has none of that code |
