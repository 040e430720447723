# After an accepted loss in the directory, healthy clocks were blamed

**Status.** Fixed.

**Found by.** A tester of the operator's tools saw it once. It then showed at the first try.

**How it showed.** The directory's disks were emptied, and the loss was accepted at once. `hopwire status` then said of every other node that its monotonic clock seemed wrong, and to replace its machine if that lasted.

**Cause.** Witnesses that have lost their ceilings do not wait for their old readings to expire. They started some seconds ahead of those, and a node that several witnesses contradict [suspects itself](one-fast-witness.md) for a minute.

**Fix.** A node whose catalog shows a newly accepted loss drops its suspicions, and raises none for one lease. How it bounds the time is unchanged.

**Test.** `witnesses_that_start_afresh_after_an_accepted_loss_get_no_clock_blamed`, in `directory`.

**Cost.** A clock that goes wrong only in those 6 s is not named. A node that hears the new time before it has the new catalog may still log one warning.
