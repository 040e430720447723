# A large cluster takes 13 s to restart, where 6 to 8 are promised

**Open. No fix has been tried yet.** It was found [at full size](../where-the-time-goes-at-full-size.md#3-a-restart-of-every-node-takes-13-s-where-6-to-8-are-promised), which has the figures and the cause.

A node answers the roll call only if it gets each of its replicas' locks within 100 ms, and those are busy reading their objects. The fix to try is to answer from what each replica last published.

The case is `replicas/restart_of_many_objects_is_slow`. It shows the late elections, but not the roll call's whole wait.
