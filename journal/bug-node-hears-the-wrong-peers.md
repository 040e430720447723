# A node refuses peers that know better, and admits a copy of its cluster

**Open.** Found by testers of the replicas and of the surroundings.

**How it shows.** Two old disks of five serve and commit as a second cluster. A real node joins a test copy of its cluster, and confirms payments there.
An emptied node never returns once the founders that it knew have left, a cluster stays down if its founders' catalogs are damaged, and the address of a node that joined cannot be edited.

**Cause,** from the code. `check_machine`, in `crates/server/src/peer/membership.rs`, refuses every node that its own catalog lacks, however old that is. `call_back` admits a caller from another address whenever the known one is silent.
`address_in` prefers the catalog's address to the file's.

**Left to try.** One rule for whom a node hears, and what it may take from them before its catalog is current.

**Test.** Expected to fail, in `lab/cases`: `replicas/two_old_disks_of_five_start_a_second_cluster`, `replicas/node_serves_a_copy_of_its_cluster`, `replicas/emptied_node_never_finds_joined_peers`, `replicas/sound_catalogs_on_joined_nodes_start_nothing`, `replicas/edited_addresses_stop_the_cluster`.
