# A send that gave up during a leap of time was told `unreachable`

**Status.** Fixed.

**Found by.** The simulator.

**How it showed.** `storms_that_fill_the_room_for_letters_keep_every_promise` failed at seed 3111541933023. In a healed cluster a post had
found no room for its letters for 1.5 s. Just then time leapt by 3.9 s, and it was told `unreachable` instead of `contended`. Nothing was applied.

**Cause.** A leap leaves every node without the time for a fraction of a second. A gateway without the time
[never said `contended`](leap-after-a-conflict.md), since it might have missed a leap, and blamed the directory. But this one had been told of the leap.
There were two twins. A try that was due in that moment put the want of the time in place of the contention.
And in a long leap the send was told `too_old` before any node had the new time.

**Fix.** A gateway that is without the time, and has been told of a leap that explains it, keeps the contention as the send's obstacle.
If the send gives up then, its answer waits for the new time, for 2 s at most and not past its deadline. It is then `contended`, or `too_old` after a
long leap. No further try is made. A gateway that has heard of no leap answers as before.

**A timeout that ends during the leap.** A send with a timeout of 700 ms or less could reach its deadline while it waited, and was told `too_old` before any node had the new time.
If it had lost to others while its gateway still had the time, no leap caused that, and it is now told `contended`.

For a send that first loses while its gateway is without the time, the leap may be the cause. It was told `too_old` before any node had the new time, which timeouts of 100 to 300 ms showed.
`contended` would break [promise F14a](../../lab/outside/promise-list.md) if another node already has the new time, which the gateway cannot tell. So it is told `unknown`, which is true of any send whose timeout ends.

**A leap that was only due.** A tester of the fix suspected, rightly, that a gateway which had been told of a leap, and then lost the directory, said `contended`.
If the new time has not come when the wait ends, it now names the directory.

**A send that came just after a leap.** For a second, one that really lost to others [was told `too_old`](leap-after-a-conflict.md), and the simulator's judge of new work had been softened to allow that.
That second now counts back from its latest try and not from its arrival, and it is tried until a try lies clear of it. Only one whose timeout leaves no room for that is still `too_old`. The judge is as it was.

**Test.** `leaps::a_send_that_gives_up_during_a_short_leap_is_told_of_the_contention` and
`one_that_gives_up_during_a_long_leap_is_not_too_old_before_time_has_leapt`, in the simulator. In each, a post gives up every 10 ms around the leap.
`nor_is_one_whose_timeout_ends_during_the_leap` does the same with short timeouts. That, `a_leap_that_is_only_due_does_not_hide_a_lost_directory` and `nor_are_those_that_come_within_a_second_after_the_leap` failed before their fixes.

**Cost.** Such an abort comes up to 2 s later. No message or format changed.
