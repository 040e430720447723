# The command asked only one node, if that one had just been cut off

**Status.** Fixed.

**Found by.** A tester of the clients.

**How it showed.** For about 7 s after the first of three nodes lost its peers, `hopwire get` exited with 4, though the other two served.

**Cause.** The command's patience was 5 s, which is also the time that a node is given for one try.

**Fix.** It is 8 s. The libraries' is 30 s. By the end of a second try, a node that is cut off answers at once.

**Test.** `the_command_tries_again_after_a_node_has_used_all_its_time`.

**Cost.** The command gives up on a dead cluster 3 s later.
