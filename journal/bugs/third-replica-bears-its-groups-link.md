# After a cut had healed, one paused follower got sends refused for 2 s

**Fixed.** `the_loss_of_a_follower_fails_no_send_after_a_cut_has_healed` passes at 64 seeds.

**At first** it was partly fixed. No group stops any more after a plain cut between regions. But on links of 100 ms, a few sends can still be refused
if a follower of the directory falls silent during a cut or within about 10 s of it. The likely cause is that their gateway still reached another
directory replica through that one. And the third replica still bears if the first search for a bearer has had no answer within 300 ms. Its loss then costs what it did.

**In the joined node.** A link that was cut once is used again as soon as it is back, and the test that was expected to fail passes: see [its peers and ways](../replacing-nodes-and-choosing-routes.md).

**Found by.** A tester of the fix for [flapping links](long-link-is-not-kept-avoided.md).

**How it showed.** On links of 100 ms, regions a and b were cut apart for 4 s. Two seconds after every link was whole again, `dir-c`, a follower, was paused.
For about 2.3 s, payments through any gateway got `unreachable`, in 11 of 24 pauses. Pausing `c0-c` did the same to its controller.
The loss of a follower is promised to cost nothing. Nothing was lost, and no answer was wrong. Commit f842873 did not show it, probably because it could do without the directory for 5 s.

**Cause.** A link that has failed is avoided for 10 s, and its messages go through another node, the bearer. That could be the third replica of the group of both ends.
Its loss then took a replica and also the only way in use between the other two, so the group had no majority until that detour was given up.

**Fix.** In `controller/src/ways/`, that replica is left out of the first search, and is not picked as a standby before it.

**Test.** In `crates/sim/tests/sim/broken_links.rs`: `a_replica_does_not_bear_the_link_between_its_peers_if_another_node_can`.
Over 16 seeds of that scene, a pause of `dir-c` failed 12 to 18 of 50 sends at 11 seeds without the fix. With it, 5 seeds fail one or two.
A pause of `c0-c` failed 10 to 21 at 7 seeds, and now fails none. `the_loss_of_a_follower_fails_no_send_after_a_cut_has_healed` was then expected to fail.
On real processes, the tester's script had failed 49 to 91 of 450 payments. With the fix it failed 3, 0, 7 and 8, at most 4 in one pause.

**Cost.** Where only the third replica can bear, the detour is found at least one knock later, which is 300 ms.
