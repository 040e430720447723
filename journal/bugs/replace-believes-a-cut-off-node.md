# `replace` believed a node that was cut off

**Status.** Fixed.

**Found by.** A tester of the core.

**How it showed.** The first founder in `cluster.toml` was cut off from its peers, but answered clients. `hopwire replace` of another, dead machine said each time that the directory was stopped, and advised `--gone`. The directory worked.

**Cause.** The command took `/v1/cluster` from the first node that answered, and that is one node's view.

**Fix.** If that view has the directory stopped, it asks each node in turn, and goes by the first that sees it work.

**Cost.** The refusal for a directory that really is stopped takes up to 2 s longer for each node that is down.

**Test.** `membership::a_node_that_is_cut_off_does_not_keep_replace_from_a_working_directory` runs real processes, and failed without the fix.
