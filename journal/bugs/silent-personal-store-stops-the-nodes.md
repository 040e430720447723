# A silent store of personal data stopped the nodes

**Requests now take turns at the store, and a turn is kept until its work has really ended.**

## How it showed

A tester, which was a language model, gave three nodes a bucket that took connections and never answered. One member's 4,000 uploads to each node used up its 8,192 files, and the nodes exited with "Too many open files".
With a folder that hung, 700 uploads took all 512 of the threads on which the HTTP runtime may block. The feed, the backup, the metrics and every large answer then hung too.

## The cause

Only a caller's memory bounded its requests at the store, at 4 KiB each. What ran out was sockets and threads. A timeout dropped the request, but not the thread that was stuck in the folder.

## The fix

`visit`, in `crates/server/src/api/personal/store.rs`, is now the only way to the store. It waits for one of at most 128 turns, fewer under a low limit on files, and runs the work as a task that nothing cancels.
The turns are shared out as the permits to scan are, by the same code. A request that gets no turn has not begun, and is told `overloaded`.

The limit of 300 s on a change is gone, since for a folder it only hid a thread that was still stuck. Each request to a bucket now has 15 s, so a dead connection is replaced and its turn comes back.

## Cost

One member has at most 64 requests at the store through each node. Behind a bucket that answers in 20 ms, an upload's four requests then allow it 800 a second on each node, by reckoning.

## Test

`uploads_to_a_folder_that_hangs_leave_threads_for_other_requests` puts a named pipe in the place of a marker. The bucket has the same turns, and was tried only by the tester's script.
