# A halt was missing from the log of changes

**From protocol 28, a halt is logged whenever it keeps closed a cluster that would have opened by itself.**

A tester, which was a language model, moved the wall clocks an hour ahead, so that the cluster closed itself. An operator gave `hopwire halt`, and the clocks were mended. The cluster stayed closed, as it should, but the log had no `close`.

A command that asks for what is in force gets no entry, and the catalog was closed already. But the state also knows whether it is closed only until its time has caught up, and the halt ends that. The entry now goes by both.
An entry is part of what a command does, so this waits for the upgrade's finish. It costs nothing.

The test is `a_halt_is_logged_if_the_cluster_would_have_opened_by_itself`.
