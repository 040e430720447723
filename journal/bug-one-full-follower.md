# One nearly full follower stops its controller

**Status.** Open.

**How it showed.** One follower whose disk is nearly full makes its controller refuse all new work, though the other two have
room.

**Cause.** crates/controller/src/admission/space.rs refuses if *any* replica is nearly full, because a replica cannot decline
appends.

**Fix.** Not tried yet. This is the plan. Refuse only if the replicas that have room and keep up are no majority. A lone full one
hands over the lead, takes no appends (like crates/consensus/src/group/receiving.rs) and is not ready; it still answers rejoins,
and spends its reserve if the group needs it. Dropping the refusal alone would fill its disk.
crates/hopwire/tests/processes/full_disk.rs and commit/a_lane_goes_on_writing_to_a_nearly_full_disk expect a refusal from one full
follower, so both must then fill two.

**Test.**
[`storage/one_nearly_full_follower_stops_all_new_work`](../cases/storage/one_nearly_full_follower_stops_all_new_work.py), expected
to fail.

**Cost.** Not known yet.
