# Deployments under load

**Decision.** A pending vote of a replaced version bars only changes of its objects, and only until it is sealed. What it bars is run again without a lane.

The load below is 9,000 of Tallyhall's trades a second with no hot object, on three nodes 100 ms apart, with one deployment. Trial builds took turns on twelve cores, and every run was checked. Each cell has the worst and the best of its runs.

| Option | Runs | Run again | To a lane | Told `contended` | Over 2 s | p99 in that second, ms |
|---|--:|--:|--:|--:|--:|--:|
| A superseded vote closes its objects, as before | 3 | 5,960 to 6,340 | 7,170 to 8,570 | 610 to 1,140 | 3,750 to 4,210 | Over 2,400 |
| The same, but its No has a reason of its own | 3 | 5,850 to 6,810 | 0 | 0 | 0 to 15 | 1,810 to 1,880 |
| Reads share, and so do changes above a seal. The No is still a conflict | 3 | 27 to 46 | 27 to 46 | 0 | 0 | 1,130 to 1,240 |
| Reads share, and the No has its reason. A seal changes nothing | 2 | 255 to 295 | 0 | 0 | 0 | 1,350 to 1,530 |
| **All three** | 2 | 34 to 66 | 0 | 0 | 0 | 1,160 to 1,320 |

Other seconds had a p99 of about 640 ms. These were only reasoned:

| Option | Why not |
|---|---|
| The leader keeps a barred prepare until the old vote is sealed | It saves a few dozen runs here. But no vote ever waits for a hold, a lane's batches must keep their order, and an old vote in doubt would make the controller seem silent |
| Admit the change, and refuse the old vote's seal if its time is later | Unsound. Another participant may have sealed it, and the directory upholds any one seal |
| Give each deployment a time, which no old identifier may pass | A controller that has missed the deployment still proposes any time. The gateway would have to put a bound on every attempt, which ordinary ones would then miss |

## The promise

[Promise 9](../docs/promises.md) says that a try of an older version never commits after a newer version has *changed* an object that the try reads or changes. The order is that of identifiers.
A controller that has heard of a deployment gives no older try a Yes, so only those that have one already can break it. They can do so only where two attempts share an object, as adds and reads do. The old try's identifier is its highest proposal, which this leader does not know.

The old rule closed such an object altogether, which is more than that needs in two ways.

- **A read changes nothing,** so it can be on either side of the old try. Every trade reads its firm and its custodian, and few of those are ever free of pending readers. That was 96% of the refusals.
- **A seal says when the old try commits, if it does.** From then on the leader can compare. An add whose own proposal is later is sure to follow it. A doubt is no seal, since the directory may uphold another participant's.

We first thought that a reason of its own was the main fix, since the report blamed the lane. The second row shows that it is only just enough: two thirds of a second's trades run twice, which a cluster near its limit could not afford.
It is still needed, or the adds to a busy account would go to a lane. A lane's own batches get a plain conflict, since a lane already waits for any holder.

`lab/spec/src/deployments.rs` has the rule in 177 states, and breaks without each of its five parts. Each change was also taken out of the code in turn, and exactly one test of `replaced_versions` then failed.

| Taken out | Fails |
|---|---|
| The reason | `a_deployment_sends_no_add_to_a_lane` |
| Reads share | `the_new_version_reads_what_a_pending_try_of_the_old_holds` |
| A seal lets changes in | `and_adds_to_it_once_that_try_is_sealed` |
| But only later ones | `but_not_below_the_time_of_that_seal` |

190 fresh seeds passed. They deploy under faults, but their checker does not compare the order of versions, so the scripted tests and the check from outside stand for that.

## The wait for the compiler

**This is still open.** A version is in force as soon as the directory has it, and each node then compiles it. Until that ends, the program's transactions stand still on every node at once.
That is what [held up busy objects on starved machines](the-books-from-outside.md#a-deployment-holds-up-busy-objects), as far as the times show. With three nodes and the generator on two cores, `hopwire deploy`, which waits for its node's compiler, took about 2 s, and the trades of those seconds were late. None went to a lane or was told `contended`, before the change above or after it.

`155165cd` had a node run the new version in the interpreter until its native code was ready. One build was run with that on and off in turn, with Tallyhall's usual mix and 30 ms between regions.

| The new version meanwhile | Over 2 s, of 2,500 a second on two cores | p99 in that second, at 14,000 a second on twelve cores |
|---|---|---|
| **Waits** | 332, 1,195, 3,016 | 823, 848, 537 ms |
| Is interpreted | 349, 1,032, 3,364 | 1,188, 709, 696 ms |

So it gained nothing, and was undone. Presumably the slower runs take the processor time that the compiler needs. We had pushed it on reasoning alone, and it [stopped nodes](bugs/interpreter-overflows-the-stack.md) whenever a long transaction met the interpreter in a trial build.

**Left to try.** Have every node compile the module at a low priority before the directory takes it. That needs a new message, and a deployment that waits for most of the nodes.
