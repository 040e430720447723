# The API in the joined tree

**The released tree's handlers are the trunk, on the rebuild's node.** They differed from their common parent far more than the rebuild's did:
3,017 added lines, against renamings and a few new routes. A three-way merge after the rebuild's renamings still gave 139 conflicts, so each
file that reads was taken whole, and the rebuild's changes were written into it.

| Part | Choice |
|---|---|
| What a request holds | Its memory and its place among the open requests go with it into the node's table of answers, so a client that cancels frees nothing |
| Dating a request by how long it lay in a socket (`lookout.rs`, 212 lines) | Not ported. A send with no date has its receipt kept for good, and a command must name the catalog that it saw |
| A date that this node has yet to hear | Believed up to 5 s ahead, since another node may have told it. Believing none would keep many ordinary receipts for good. Beyond that the send counts as undated |
| `/readyz` | Answered from the status that the node takes for its own log. Before, a stranger could have every replica locked 50 times a second |
| A node that the map lacks | `Placement::name` gives a placeholder. An `Option` was proposed, but every caller would only have written the same placeholder |
| Receipts under a quoted key | Looked for only on a cluster that a restore has made, since no other can have one |

## What is left
- Diagnosis with an issued token after a power cut (`Node::vouched`), and `every_way` and `referrals` among the rehearsal's cuts.
- A split and `PUT /v1/members/{name}/machine` do not ask for `Hopwire-Seen`. A late split undoes nothing, and the second route goes when no machine inherits a replica.
