# A send that gave up during a leap of time was told `unreachable`

**Status.** Fixed, but for a send that first loses during a long leap, and whose timeout ends in it.

**Found by.** The simulator.

**How it showed.** `storms_that_fill_the_room_for_letters_keep_every_promise` failed at seed 3111541933023. In a healed cluster a post had
found no room for its letters for 1.5 s. Just then time leapt by 3.9 s, and it was told `unreachable` instead of `contended`. Nothing was applied.

**Cause.** A leap leaves every node without the time for a fraction of a second. A gateway without the time
[never said `contended`](bug-leap-after-a-conflict.md), since it might have missed a leap, and blamed the directory. But this one had been told of the leap.
There were two twins. A try that was due in that moment put the want of the time in place of the contention.
And in a long leap the send was told `too_old` before any node had the new time.

**Fix.** A gateway that is without the time, and has been told of a leap that explains it, keeps the contention as the send's obstacle.
If the send gives up then, its answer waits for the new time, for a second at most and not past its deadline. It is then `contended`, or `too_old` after a
long leap. No further try is made. A gateway that has heard of no leap answers as before.

**A timeout that ends during the leap.** A send with a timeout of 700 ms or less could reach its deadline while it waited, and was told `too_old` before any node had the new time.
If it had lost to others while its gateway still had the time, no leap caused that, and it is now told `contended`.

**What is left.** For a send that first loses while its gateway is without the time, the leap may be the cause. It is still told `too_old`, which the test's sends never meet.
It applied nothing, and the leap is by then in the directory's log. `contended` would break [promise F14a](../lab/outside/promise-list.md) if another node already has the new time, which the gateway cannot tell.

**Test.** `retention::a_send_that_gives_up_during_a_short_leap_is_told_of_the_contention` and
`one_that_gives_up_during_a_long_leap_is_not_too_old_before_time_has_leapt`, in the simulator. In each, a post gives up every 10 ms around the leap.
`nor_is_one_whose_timeout_ends_during_the_leap` does the same with short timeouts.

**Cost.** Such an abort comes up to a second later. No message or format changed.
