# A repair that was stuck did not say so

**Status.** Fixed.

**How it showed.** `whatever_else_is_lost_each_frame_that_one_replica_has_comes_back_to_all` failed once, after 90 s. Two lost
frames were still being asked for, and had not been called stuck.

**Cause.** By reading: a repair reported its state only in the middle of a turn. If the peers' answers came faster than the saver
stepped, each turn was over whenever it looked.

**Fix.** A repair reports at the end of a turn too.

**Test.** That test, in `crates/store`. Without the fix it fails only now and then.

**Cost.** None.
