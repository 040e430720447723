# A deployment under load turned ordinary trades away

**Status.** Fixed.

**Found by.** [The run at full size](../where-the-time-goes-at-full-size.md#5-a-deployment-turns-100000-ordinary-trades-away).

**How it showed.** At 110,000 trades a second, one deployment sent 108,000 to a lane, and 102,000 were told `contended`.

**Cause.** A pending vote of the old version closed every object that it held, even against reads. The No was a conflict, so the gateway handed each such trade to the lane, which shed what it could not take.

**Fix.** Such a vote bars only changes, and only until it is sealed. The No has its own reason from protocol 28, and the gateway runs the trade again. [The design's entry](../deployments-under-load.md) has the promise, the options and their figures.

**Test.** `replaced_versions::a_deployment_sends_no_add_to_a_lane` and the three before it, in the simulator, and the model `deployments`.

**Cost.** A row of the leader's table is up to 16 bytes longer. A send that is barred by an old vote in doubt is tried until three quarters of its timeout have passed, and is then told `contended`.
