# An old directory served as soon as the nodes that knew better had been silent for 3 s

**Status.** Fixed.

**Found by.** A tester of the operator's tools.

**How it showed.** The directory's machines came back from their first image, while the other nodes were paused. It
served with an empty catalog: the revoked founding token issued tokens, and good ones got 401.

**Cause.** At first, founding disks waited for nobody, and a true landmark that came late was dropped once the new history had got further.
The first fix held every landmark against the history, and waited for the nodes. But it waited only for 3 s, so that a dead node would stop nothing.

**Fix.** The timeout is gone (`directory/src/told.rs`). A replica that starts elects nobody until it has been polled by most of the nodes outside the directory, which is
[the other half of the rule for answers](old-directory-goes-unnoticed.md). It also waits for the poll of each peer that it has heard. A node that is revoked or `--gone` does not count.

A plain majority would stop six nodes after any power cut while the sixth is long dead. So each landmark names the one machine or region that had been silent for 3 s, and a start does not wait for
those that its highest landmark names. A replica that is still waiting gives out no landmark, or a second restart would excuse the node that the first had waited for.

`hopwire status` lists the directory as stopped `for want of` those nodes, with the `--gone` command.

A tester then found two false stops in this fix:

| False stop | Cause | Mend | Test |
|---|---|---|---|
| A region was lost, and another outsider was stopped 6 s before the rest | No one fault explained all the silent nodes, so the landmark named none | It keeps what it named while that stays silent | `nor_does_a_lost_region_that_has_half_of_the_outsiders` |
| Two machines had joined with `--no-run` | With few controllers, nodes with no replica counted | Only founders do | `a_machine_that_has_joined_and_been_given_nothing_is_not_awaited` |

**Test.** `forgetting::directory::nor_do_they_if_the_controllers_are_silent_for_longer`, which was expected to fail, `forgetting::outsiders`, and `old_disks.rs` on processes.
`a_late_landmark_stops_a_directory…` relied on the timeout to start its second history. Now only one node has seen the first, and that node is the one that is paused.

**Cost.** A start of the whole directory, the very first included, needs most outsiders. With four, six or seven nodes that is all of them, so one that dies in a power cut of all stops the whole cluster until it is
started or declared gone. A voter of the directory that died so always did, but an outsider stopped only its own controllers. With up to nine nodes, two dead outsiders in different regions do the same, until they are revoked or their replicas have been made again.
