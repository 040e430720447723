# No backup has the store of personal data

**Status.** Open. No backup can both give the values back by itself and obey erasures. Two other fixes are sound, and have not been built.

**Found by.** A reader of the documents, which was a language model.

**How it shows.** If the store's one folder or bucket is lost, every value is gone, and no restore brings it back.

## Why a backup cannot have them

Take two runs. In both, a value is stored, a backup is taken, and its disk is unplugged.

1. The cluster and the store are then lost. The backup alone must give the value back.
2. The person is then erased, and the command succeeds. Nothing that Hopwire has written may give the value back.

The backup has the same bytes in both, so one of the two fails.

| Option | Verdict |
|---|---|
| The backup copies the values, and deletes those of erased people at its next run | No. A single backup, or a follower that has stopped, keeps them for ever, and nothing tells whoever erased |
| It copies them encrypted, with a key for each person | No. The first run needs the keys in the backup, and the second needs them out of it. If they are kept in the store, they are lost with it |
| An erasure fails until every backup has deleted its copy | No. The cluster knows neither of all backups nor of their copies, and a lost disk would stop erasures for good |
| It copies them encrypted, and the nodes keep the keys in files that an erasure destroys | Not built, and the one to try next. A second reader proposed it. It would survive the loss of the store, though not that of the cluster too |
| The nodes write to, and erase from, two stores | Not built. It is sound, since an erasure reaches both or fails. It is a second store for the operator to provide, and so an option and no mend of the backup |

So a copy has to be one that erasures reach. Today that is the redundancy of the bucket or the volume itself, or a copy that the operator keeps for no longer than an erasure may take, as [the manual](../../docs/personal-data.md#the-store) says.
