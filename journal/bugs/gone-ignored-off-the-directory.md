# `--gone` did nothing on a node outside the directory

**Status.** Fixed.

**Found by.** A tester of the operator's tools.

**How it showed.** Six nodes lost power, and one of the directory's stayed dead. With `--gone` on the sixth node, the cluster stayed stopped.

**Cause.** A node told only its own replica of the directory. Its request to revoke the machine needed a directory that was already working.

**Fix.** A node with no such replica tells all of them. Each believes it only if the machine has not polled it for 3 s, since the sender may have no reason to hear a machine that runs.

**Cost.** One more kind of message.

**Test.** `forgetting::outsiders::a_machine_can_be_declared_gone_on_an_outsider`, in the simulator.
