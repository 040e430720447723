# Work ran five seconds ahead of what the directory would remember

**Status.** Partly fixed. A group that is short of a replica, as this one was, no longer runs ahead at all. A whole one can, by two seconds at most,
which matters only if all three of its disks forget, or two do and get the override. [Never running ahead was tried](old-disk-beside-an-empty-one.md#what-is-left), and failed fault tests.

**In the joined node.** As before, by [witnesses that fall silent](../dating-requests.md).

**Found by.** The check of the promises from outside.

**How it showed.** A controller's third replica was dead, and the directory's syncs hung. Payments were acknowledged for 5.5 s more.
Then everything restarted, with the controller's two disks as they had been 4 s before. They elected a leader and served, with no
alarm, and 75 payments were gone. With two controllers, money was destroyed.

**Cause.** An old disk is known by the landmark that the directory has logged for it. But a witness tells the time from a lease of
5 s, and needs no log for that. So requests were dated and committed, while all that the directory heard of them was only in memory.

**Fix.** A witness dates no request while a landmark that it heard a second ago is still not in its log
(`crates/directory/src/landmarks.rs`). It awaits one set of landmarks at a time, so a log that is always slow lets work through in
spells, and does not stop it for good. The leader logs landmarks four times a second, and a follower passes on those that are late.

While a group is short of a replica, every vote and answer [waits for the directory's log](old-disk-beside-an-empty-one.md).

**Test.** `forgetting::work_does_not_run_far_ahead_of_a_directory_whose_disks_hang`, and
`a_directory_with_very_slow_disks_still_lets_work_through`, in the simulator. What is left is `three_disks_that_all_forget_their_last_moment_are_noticed`, which is expected to fail.

**Cost.** Availability. While the directory cannot log, as with hung disks or a long election, new requests wait after 1 s, and not
after 5 s. If its syncs take 300 to 500 ms, some requests wait 0.2 to 0.9 s longer. At 600 ms, where its clock already falters, 16 of 60
failed in the simulator, against 3. It logs up to two more entries a second.
