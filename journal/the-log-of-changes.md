# The log of changes

**Decision.** The directory appends a hash-chained entry as it obeys each command that changes something. The log is part of the catalog, begins when protocol 27 comes in force, and keeps its latest 8 MiB.
[The manual](../docs/changes.md) says what holds now.

| Where the log lives | Verdict |
|---|---|
| In the log of the node that took the request | What there was. An auditor cannot read it, it dies with the node, and "may have" is the best that it can say |
| In an object's history, under the audit's digests | A command and its entry would commit in two groups, and a closed cluster runs no transaction |
| In the directory's state alone | Other nodes would save nothing. But it needs a query of its own, and is lost with the directory's disks, which a restore can otherwise do without |
| **In the catalog** | Joins, loans, caches, backups and restores carry it with no new path. Every node saves it whole at each change, so it must be bounded |

The options were weighed by argument. Only the last was built.

## When it begins
Replicas of two builds apply one log during an upgrade, and must reach one state. So the new build cannot log while an old one may still be a replica.

We first meant to have the replica that takes a request ask the gate, and wrap the command with its description. Then applying would depend on nothing but the entry.
But that replica may lag, and would let a command through unlogged just after the finish. So the gate is asked while applying, which the rules for upgrades otherwise forbid.
It is sound here because it asks the replicated state and not a node's copy. Every replica gets the same answer at the same entry, and the old builds are shut out before that entry is proposed.

The price is that an entry's wording is part of what its command does. A test pins every sentence and the last hash. The wording avoids `Debug`, whose escapes follow the standard library's tables of Unicode,
and so could differ between two builds of one source. The nodes' own logs now use the same sentences, except for tokens, so their descriptions of commands are gone.

## How a catalog gained a field
The encoding does not describe itself, and a catalog lies in the middle of a checkpoint. But its listing already says which protocol is in force. From 27 on it ends with a list of *annexes*, and before that it has the bytes that it had.
A later feature, such as trusted issuers, is one more variant of annex. A parcel for a node has the same list, with only the entries that the node lacks.

## What counts as a change
The catalog's version rises when an operator asks for what is in force already, so that older commands are shut out. Going by the version alone would have logged every repeat. Settings are compared first.
The balancer's steps are left out, since they would crowd out the rest. What a node does to machines by itself is kept, and so is the listing of a founding token, which shows that someone edited a `cluster.toml`.

## The bound
An entry for each token would take about 40 MB for 200,000 tokens, so tokens that are issued together share one. All text is stored as it is shown, which doubles the size of hashes and ids.
In return the hash can be checked from the JSON with no knowledge of Hopwire's encoding, and the directory, the backup and the command share one type.

| When the log is full | Verdict |
|---|---|
| Refuse commands | A full log would stop a revocation |
| Let it grow | A node with no catalog gets it in one message of at most 64 MiB. Tokens can take 24 MiB of that, and their attributes 16 |
| **Drop the oldest entries** | The numbers and the chain show it. An operator can flush the log on purpose, so an auditor must keep copies |

A backup keeps only what the cluster does. Keeping dropped entries there would be better, and is not built.

## What it costs
These runs were on four cores of a busy machine, with three nodes and the dev profile.

| The log | Its size | Issuing one token, median | `hopwire changes` |
|---|---|---|---|
| About 30 entries | Under 10 KB | 105 ms | 13 ms |
| 190,000 tokens, in 19 entries | 5.4 MB | 240 ms, and 200 ms on a release build of `c4310433` | 0.8 s |
| Full, with 45,151 entries | 8.4 MB | 181 ms | 1.2 s |

The first two rows are from `lab/measure/tokens`. For the third, 200 connections issued 52,000 tokens one by one, in 52 s. The log's last number then matched the count of commands exactly,
and all three nodes gave the same first entry and the same last hash. A send does not touch the log.
