# A read at a future cut delays others' reads

**Status.** Fixed.

**Found by.** A reader of the code for time, letters and deployments who had written none of it.

**How it showed.** A member kept one GET open at each replica, at a cut almost a second ahead. Other callers' GETs of that
controller then waited for it.

**Cause.** A replica asked its leader only for the highest floor that a visitor wanted, and the leader raises none until that time
has passed.

**Fix.** The lobby asks for each floor as soon as it is wanted, with one errand for those of a turn that lie within 2 ms. Its
reminders name the lowest and the highest. Only the asking has changed: the leader still raises the floor only to a time that has
passed, so order is untouched. See also [the leader's half](reads-fill-the-log.md).

**Test.** `floors::a_read_at_a_future_cut_delays_no_other_read`, in the simulator.

**Cost.** A replica can send its leader more errands than before: at most one for each visitor, besides reminders.
