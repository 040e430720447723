# The check from outside crashed with one controller

**Status.** Fixed.

**Found by.** A run of the check with `--controllers 1`.

**How it showed.** The cells' probes ended in a Python exception, after the cluster had been started.

**Cause.** The probes and the counters draw two different controllers. The fault `two_groups` likewise drew up to four groups, where two controllers make only three.

**Fix.** `outside/check` refuses to run the cells with fewer than two controllers, since much of what they judge lies between controllers.
`two_groups` draws no more groups than there are. With three controllers or more, a seed deals what it did before.

**Test.** `outside/test_options.py`, for the refusal.

**Cost.** None.
