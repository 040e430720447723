# Three disks from before the first start founded the directory again, and it never noticed

**Status.** Partly fixed. If every controller is silent for over 3 s, it serves until one is heard, which belongs to
[the limits of landmarks](bug-old-disk-beside-an-empty-one.md).

**In the joined node.** As before, but it takes a majority of [five disks](join-directory.md).

**Found by.** A tester of the operator's tools.

**How it showed.** The directory's three machines came back from their first image, while the controllers' nodes were paused for 2 s. It
served with an empty catalog: the revoked founding token issued tokens, and good ones got 401. It went on so after the pause.

**Cause.** Three founding disks did not wait for the controllers at all. And a group kept only the highest landmark that it had been told,
so a true one that came late was dropped once the new history had got further.

**Fix.** A founding waits for the controllers' polls too, for 3 s at most, since none may have been started yet. And the directory's leader
holds every landmark against its own history, and not only the highest (`check_lower_landmark`).

**Test.** `forgetting::three_such_disks_found_no_directory…` and `a_late_landmark_stops_a_directory…`, in the simulator.
`nor_do_they_if_the_controllers_are_silent_for_longer` is expected to fail.

**Cost.** A first start takes up to 3 s longer if a controller is not yet running.
