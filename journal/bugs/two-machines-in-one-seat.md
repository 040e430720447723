# Two machines can hold one seat

**Status.** Fixed.

**In the joined node.** No machine takes over a node any more: see [its peers and ways](../replacing-nodes-and-choosing-routes.md).

**Found by.** The developers had written it into the documents as an exception.
A reader who looked for security holes showed it on real processes, and the check of the promises from outside lost payments by it.

**How it showed.** In two ways. A replaced machine was given the newer `cluster.toml` and started, and the cluster let it in beside its successor.
And a paused machine was replaced, its successor and one peer committed twenty payments, and that peer restarted on an empty or old disk. It rejoined on the word of
the old machine, which had woken, and of the third replica, which lagged. The payments stayed credited and were no longer debited.

**Cause.** The secret and the certificate prove a seat, and not a machine. Nodes took a caller's word for its address. And only a node's
own copy of the catalog told it of a move, so it forgot the move with its disk, and could let a successor take part before it had heard of one.

**Fix.** A machine is known by its address, and two rules make that count.

- A caller is let in only if a call back to the address that it claims finds the same process (`crates/node/src/peer`). Its first words are signed with the
  secret, or a stranger could have a node dial anywhere. Nothing more is taken from a connection that has been dropped.
- A replica admits a peer's life only if the two agree on the machines in all three seats, and only once that is saved with its term and vote
  (`crates/consensus/src/seating.rs`). Their greetings pass on the latest moves, and a move shuts out the old machine and voids its report. A successor needs both
  peers' reports, so both have saved the move before it takes part. One that forgets needs the other's report, and is told.

The second is inside consensus, so it holds for the directory too, and through a bearer. Waiting for the directory's word at each start would not serve the directory itself.

At first a seat could still be moved *back* to a machine that had never stopped, through the API or by an accepted loss of the later move. It had no
reason to ask its peers, and a laggard elected it without its successor's commits. So a move is now dated by its own version of the catalog, which an
accepted loss does not raise. Every move shuts out the seat's life, even if it names the same machine, and a replica that hears of one of its own seat rejoins as at a start.

The model `seating` then found three more ways in, each with a peer that forgets in the middle of a move. A successor could rest on the report of a peer that forgot the move before the other
had saved it, so it now greets the first again once the second has agreed. And a machine that is given its seat back now passes that move on, and begins a new life even if it has heard of a later one.
It also waits for the directory's landmark again, as at a start. Without that it vouched for an empty disk, and its successor's commits were lost.

**Test.** `crates/consensus/tests/group/replacing.rs`, `running_nodes_whose_seats_are_moved_to_where_they_are_rejoin` on real processes, and `only_a_move_dates_a_seat_anew_and_a_renewal_does_not` in `directory`. In `crates/node`: `a_machine_that_claims_its_successors_address_is_turned_away`,
`a_machine_is_not_heard_once_its_seat_has_moved` and `a_stranger_cannot_have_a_node_call_an_address_of_its_choosing`.

**Cost.** The handshake between nodes and the greeting between replicas have changed, and a group with a moved seat saves about 30 bytes more with each write.
A running node whose seat is moved, even to where it is, waits for both its peers. Each connection takes a second, short one to open. A node that cannot be dialled at its own address is not let in. Replicas whose configurations differ on
a seat's address wait for each other, unless `replace` moved it. A replica that has forgotten a move and reaches the old machine waits until it
reaches the directory, or that machine is stopped. If both other directory replicas stop before either has saved a move of the third, and the
successor has not either, `replace` must be run again. A start in a seat that has moved takes two more round trips.
