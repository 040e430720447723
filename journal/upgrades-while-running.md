# Upgrades while running

**Decision.** A build speaks a range of protocols. The catalog keeps two numbers: the protocol that the cluster *requires*, and the one *in force*.
`hopwire upgrade finish` raises the first, waits until every node has saved it and shut older builds out, and then raises the second.
[docs/upgrading.md](../docs/upgrading.md) has the steps and the rules.

The problem: the handshake demanded equal versions, so any change to a message stopped the whole cluster. The options were reasoned about, and only the chosen ones built.

| Question | Option | Verdict |
|---|---|---|
| Who decides what may be sent | Each connection agrees on a version | No. Log entries and forwarded messages pass through nodes unread, and disks outlive connections |
| | One version in the catalog | Chosen. Every node has the catalog, so a cluster sends no more messages than before |
| When it rises | By itself, once all nodes are new | No. The operator could not try a release on every node and still go back |
| | One command, after one survey | No. A node can go back between its answer and the command, and would then be sent entries that it cannot apply |
| | Two commands, each after a survey | Chosen. It adds a half-finished state, which the same command ends |
| How a node shows its build | It registers at each start | No. That is a logged command for each restart, and says nothing of a node that has since gone back |
| | In its answer to a survey | Chosen. Silence refuses the finish |
| The mark on a disk | In the stamp | No. Its shape must never change |
| | An empty file's name | Chosen. No bit of it can rot unseen |
| Where a new cluster begins | At the running build's version | No. Two builds would replay one log to different states |
| | `founding_protocol` in `cluster.toml` | Chosen. It is in the digest that disks and peers compare |

## What failed

The first run with two builds stopped the cluster 1 s after the first node was upgraded. `founding_protocol` was in the configuration, but the server never passed it to the
node's settings, whose default was the build's own version. So the new node's replica of the directory replayed to "27 is required", and told the five old nodes, which exited.
All 698 tests with one build had passed, since there the two numbers are equal. `Settings::new` now takes the founding catalog, and has no such default.

That also showed that one peer's word stops an old node. It is kept, since a node on an empty disk has nobody else to ask, and the word is covered by the handshake's proof.

A test of the transport expected a node to report a link down when it closed that link itself. Only the next failed dial does so.

## What was run

After that fix, the same run: `lab/outside/check --hopwire OLD --upgrade-to NEW --processes 1 --seconds 40 --seed 1 --faults kill_leader`, with `dev` builds of `cff33e02`, and six nodes on four shared cores.

- Every node went forward, back and forward again. A finish was refused for a silent node, and for old ones.
- One node went back in the middle of a finish, and so met the very race that the two steps are for. It exited, the upgrade stayed half finished, and the next finish ended it.
- Each node first received the new message after that finish.
- The old build was refused on a current, an old and an empty disk, twice each, and changed no byte of the current ones.
- Every promise that was judged held, over 43,922 transactions, with the audit and its sum of money. The longest time with no commit during a fault was 0.3 s.

The upgrade used up the 40 s, so no `kill_leader` was dealt.

## Attempts to break it

Each was tried once, by scripts that were not kept, with release builds of `4a9b54ea` with and without the patch, while two clients paid. None lost a payment or kept a cluster from starting.
Each run ended with a check of every balance, 100 resends and the audit.

| Tried | Seen |
|---|---|
| All of three or five nodes killed 2, 6, 15, 50, 250 and 500 ms into a finish, and started with the old build, and then the new | In the last four the requirement had been logged. In three of those every old node exited, twice with no `protocol-27` on any disk. In the other only the node with that file had exited after 9 s. The new build then finished all six |
| A finish by a member, an auditor and a monitor | 403 |
| A finish to 0, 25, 28 and 2³² − 1 | The first two change nothing, and the others are `unsafe` |
| A node that joined with the old build, before it ran and after | It holds up the finish until it is drained |
| An old build that joins during the finish, and after | Refused |
| After the finish, an old disk and an empty one, each run five times by the new build for under a second and then by the old | The old build exited each time, and the new one then caught up |
| An old build's follower through the finish, and bases prepared by both builds | Both builds restored the same digest. The old one refused the disks, even with `--salvage` |

Just after a finish, another node's `/v1/cluster` often still showed it half finished, since that answers from the node's own copy of the catalog.

## What is left

- The second build is this source with a patch (`lab/outside/next-protocol.patch` at `c4310433`). No released build has the mechanism, so no upgrade between releases has been made.
- CI has only one build. It would miss a bug like the one above, and does not notice if the patch stops applying.
- No test pins the encoding of every message. Only the controllers' log and the checkpoints are pinned.
- `scripts/test-upgrade` as a whole, and `--upgrade-to` with `--reshape`, have not been run.
- The simulator does not finish an upgrade.
- A new `FORMAT` still needs a stop and a restore.
