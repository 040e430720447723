# A firm without room for letters felled every batch

**Status.** Fixed.

**How it showed.** Beside a firm that sent letters for which it had no room, 34 of a lane's batches fell for 18 that committed.
Each fall cost every other firm in the batch a round trip.

**Cause.** Only a vote knows how much room a firm has. The lane forgot each No, and put the firm's next letters in the next batch.

**Fix.** The lane remembers a firm whose letters were refused twice within a second (`lane/src/lane/roomless.rs`). For another
second, a batch takes only one of its transactions that add letters. If even its first was refused, none is taken for a second.
The others are returned at once. A timer that repeats, and a delivery that other firms' letters wait behind, are not held back.

**Test.** Both tests of `lane_neighbours`, in `crates/sim/tests/sim`, now count the falls.

**Cost.** A firm that floods still fells about one batch a second, which is how the lane learns that it has room again. Meanwhile
its contended transactions can be told `contended` even if their letters are for a controller that has room.
