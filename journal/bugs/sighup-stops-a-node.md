# SIGHUP stopped a node for good

**Fixed.** Found by reading the unit against systemd.service(5). No real systemd has run it.

**How it showed.** Tools send SIGHUP after they change a certificate or rotate a log. It ended a node, and systemd counts that as a clean end, so `Restart=on-failure` left the node down.
One such command on every machine would stop the cluster. A following backup ended in the same way. A SIGTERM from anyone but systemd also left a node down, since it exits with 0, as a retired node does.

**Fix.** A node and a following backup ignore SIGHUP, SIGUSR1 and SIGUSR2. There is nothing to reload, since a node reads its keys four times a second and logs to standard error.
For the other ends, the unit had to tell a retired node from a stopped one:

| Option | Against |
|---|---|
| `Restart=always`, and another exit code for a retired node | Under anyone's own `on-failure`, a retired node would be restarted for ever |
| End by the signal itself, after SIGTERM | Scripts that expect 0 from a node that they stop would fail |
| `Restart=always`, with a condition on the retired node's folder | Whether a failed condition ends the restarts depends on systemd's version, and could not be tried |
| **`--stop-code`, which the unit sets to 75 and counts as a success that forces a restart** | One more option |

The unit also forces a restart after the four signals that systemd calls clean, since they can come before the node has its handlers.

**Tests.** The first three in `crates/cli/tests/processes/supervisors.rs`.

**Cost.** Closing a terminal no longer stops a node that runs in it.
