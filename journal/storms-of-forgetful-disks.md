# Storms of forgetful disks

The simulator let only one disk of a group forget at a time, so it could not see the worst of [the lost data](bugs/vouching-for-a-forgotten-log.md).
Now some seeds end with a second storm, in which two or three disks of one group forget (`crates/sim/src/simulation/amnesia.rs`). The
storms also draw syncs that fail, and disks that fill. Every seed has that second storm with:

```
cargo run --profile sim -p hopwire-sim -- --amnesia --fresh 1000
```

## The faults
A third replica often lags. One disk may still be making good its loss when the others forget. The group may then restart while it is cut off
from the directory, or be started with the override on two of its disks.

## The demand
The group goes on with every commit, or stops and says so. If it has stopped, the real disks come back one at a time, and it must go on by the
time that only one is still missing. No leader may ever lack a commit, and the audit finds whatever was overwritten or left half done.

There is one exception. Where two of the directory's disks come back old beside a laggard that still runs, the commits of the last 1.5 s
may be lost, if no answer, decision or catalog was given out after them. The laggard may catch up to all but those, and then nothing shows that they were made.

## What it found
Asking what these storms could meet led to [an old disk that passed for current by restarting](bugs/old-disk-restarts-into-a-current-one.md).

## What is not drawn
The directory's disks come back old only beside a laggard, and in calm. The comments that begin with "Open" in that file say why, and what
else is left out.
