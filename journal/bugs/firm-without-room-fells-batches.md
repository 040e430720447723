# A firm without room for letters felled every batch

**Status.** Fixed.

**Found by.** The developers, who admitted it in [Planted bugs in the lane](../planted-bugs-in-the-lane.md).

**How it showed.** Beside a firm that sent letters for which it had no room, 34 of a lane's batches fell for 18 that committed.
Each fall cost every other firm in the batch a round trip.

**Cause.** Only a vote knows how much room a firm has. The lane forgot each No, and put the firm's next letters in the next batch.

**Fix.** The lane remembers a firm whose letters were refused twice within a second (`lane/src/lane/roomless.rs`). For another
second, a batch takes only one of its transactions that add letters. If even its first was refused, none is taken for a second.
The others are returned at once. A timer that repeats, and a delivery that other firms' letters wait behind, are not held back.
Nor is [one that is alone in the lane](lane-refuses-a-lone-post.md).

At first every No that named no object counted. Now one for a request's age does not, and one for a key that is taken names the
addressed object. One for a firm's share of a disk still counts, and rightly: that is as lasting, and fells batches in the same way.

**Test.** Both tests of `lane_neighbours`, in `crates/sim/tests/sim`, now count the falls.
`a_no_for_a_used_key_is_not_taken_for_one_about_room` there, and `a_firm_is_taken_to_lack_room_for_letters_only_by_noes_that_may_mean_that` in `lane`.

**Cost.** A firm that floods still fells about one batch a second, which is how the lane learns that it has room again. Meanwhile
its contended transactions can be told `contended` even if their letters are for a controller that has room.
