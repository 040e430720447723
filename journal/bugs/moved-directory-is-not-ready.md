# The directory's nodes are not ready at new addresses until the others are told

**Open: the only fixes that we know bring back a worse bug.** It is a cost of [whom a node hears](../whom-a-node-hears.md).

**How it shows.** The last release had the directory's nodes move first, and the other files edited only once those were ready. They are now not ready before that edit, though the cluster serves after it.

**Cause.** The directory must hear the other nodes, and those refuse it at an address that they do not list. They cannot tell these runs apart:

| The procedure | Its twin |
|---|---|
| The directory's machines stop. Their files are edited, and they start at the new addresses | They stop, and are cloned block by block. The clones' files get the same edits, and the clones start at the new addresses, while the originals are still down |

Every byte on the disks that run, and so every message, is the same. To serve in the first is to [confirm payments in a copy](node-serves-a-copy.md) in the second.

| Option | Result |
|---|---|
| Answer `/readyz` with 200 once the movers hear each other, and only the others refuse them | Begun, on the guess that the release did not serve at that point either. It does: all six of its nodes answered `/readyz` and `/v1/now`. So this would be a false answer, and was dropped |
| Let the others tell a mover their landmarks, and nothing else | From reading: the directory would run, but a node is ready only with its controllers' replicas, whose peers refuse it |
| Hear a mover whose `origin` shows that it is on its own disk | From reading: a clone of the disk has the same inodes. And a disk that was left behind by a migration is an original too |

**Way out.** Edit every file without waiting, as the changelog says.

**Test.** `admission::the_directorys_nodes_serve_at_new_addresses_before_the_other_files_are_edited` is expected to fail.
