# Two machines can hold one seat

**Status.** Partly fixed. A node whose disk has not heard of a move still lets the old machine in at its old address, until it reaches
the directory. It has nothing by which to tell that machine from the right one.

**How it showed.** A machine was replaced. The old one was then given the newer `cluster.toml` and started, and the cluster let it in beside its successor.
Two processes that vote under one name can elect two leaders, and lose commits.

**Cause.** Nodes compared only the address that a caller claimed, which it takes from its configuration. The secret and the certificate prove the seat, and
not the machine. Also, a connection that had been dropped at a move was still read until its other end closed it.

**Fix.** Each process draws an id, and both ends give theirs in the handshake. A caller is let in only if a call back to the address that it claims finds
the same process. That holds for every seat, moved or not, so it also stops a second machine that is started under a name by mistake. A new process at an address
ends the connections of the last, and nothing more is taken from a connection that has been dropped.

**Test.** `a_machine_that_claims_its_successors_address_is_turned_away` and `a_machine_is_not_heard_once_its_seat_has_moved`, in `crates/node`.

**Cost.** The handshake between nodes has changed. Each connection takes a second, short one to open, so about twice as long. A node that cannot be dialled at
its own address is no longer let in when it dials out.
