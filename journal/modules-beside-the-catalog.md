# Modules beside the catalog

**Decision.** From protocol 27, a node's file `catalog` leaves the programs out. Each lies in a file of its own under `programs`, named for its hash, and is durable before any catalog that names it.

| Option | Verdict |
|---|---|
| Write the catalog less often | A node must remember a revocation, and a map before it opens a replica |
| A log of changes beside a whole catalog | It needs compaction, and a new format to replay |
| **A file for each program** | Programs never change, and are never removed. The catalog's encoding stays as it is, since its listing already names them |

The options were weighed by argument. Only the last was built.

**The problem.** A node writes its catalog at every change, and that held every module that was ever deployed. The file also could not pass 4 GiB.

Three nodes ran on two cores, with modules of 495 KB. Each cell is five tokens, and counts all that a node wrote in the second after one, to files or sockets.

| Versions | Before | After |
|---|---|---|
| 20 | 10.1 to 10.3 MB, and 0.11 to 0.15 s to issue | 0.14 to 0.17 MB, and 0.06 to 0.11 s |
| 200 | 99.4 MB, and 0.27 to 0.41 s | 0.20 to 0.23 MB, and 0.10 to 0.11 s |

A catalog with a program's file missing or damaged counts as lost, as a damaged catalog always did, and is written again once the directory has answered. A running node writes a deleted file again.
Until an upgrade is finished the catalog is written whole, so that a node can go back to the earlier build.

## What is left

- The directory's checkpoint still holds every module. Its log always has entries for the time, so it was written every 20 s. It now waits one such interval for each 8 MiB, unless its log has grown or a replica needs it. That was not measured.
- The catalog in a node's notes is still whole, so that an operator can copy it as one file. It is written only when machines change.
- Every node keeps all modules in memory, and reads them all at its start.
