# Several `replace` commands at once lost each other's addresses

**Status.** Fixed.

**In the joined node.** No machine takes over a node any more: see [its peers and ways](../replacing-nodes-and-choosing-routes.md).

**Found by.** The check of the promises from outside.

**How it showed.** The seats of one machine were replaced at once. Some commands exited with `cannot write cluster.toml`, after the
directory had taken the move. Another succeeded, but its node later started on its old address, and its controller stayed without a leader.

**Cause.** Each wrote the whole file as it had read it, plus its own move, through one temporary name and with no lock.

**Fix.** `save_move`, in `crates/hopwire/src/replace.rs`, locks the folder, reads the file again, and keeps what others have written since.

**Test.** `seats_that_are_replaced_at_once_all_keep_their_new_addresses`, in that file.

**Cost.** None.
