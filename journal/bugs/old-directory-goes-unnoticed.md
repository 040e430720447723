# Every disk of the directory forgot its last seconds unnoticed, and revoked tokens worked again

**Status.** Fixed for tokens and programs, if most nodes outside the directory were up, or the nodes' notes do not go back too. [The rest leaves no trace](#what-is-left).

**Found by.** A tester of the operator's tools.

**How it showed.** Everything was stopped, the directory's disks were put back, and everything was started. Nothing was said. Acknowledged revocations and deployments were gone, and later
ones were ignored by nodes whose copies of the catalog had a higher version. With one slow wall clock time went back, and fresh reads missed a payment that no disk had lost.

**Cause.** Only the *outsiders*, the nodes that hold no replica of the directory, can notice such a loss. They saved the directory's landmark up to 5 s after a command had been answered.

**Fix.** One rule joins the answer to the next start (`directory/src/outsiders.rs`). A change of tokens or programs is acknowledged only once most outsiders have synced a landmark that covers it,
and [a replica that starts waits for most outsiders](founding-disks-found-it-again.md). Two majorities share a node, so no timeout comes into it. The node that has the answer asks the others itself (`directory/src/reminders.rs`).

| Answer | Waits for most outsiders, or else for | Why no more |
|---|---|---|
| Tokens, deployments and rollbacks | Every node that seems alive, for up to 1 s, but only if the missing outsiders are one machine or one region | One fault must stop no command |
| `halt`, `open`, machines, quotas and other settings | Every node that seems alive, for up to 1 s | They are how an operator mends a cluster whose outsiders are dead |
| The decision of a doubt | The same, or three of the directory's nodes | Objects are held meanwhile |
| A move or a split | Nothing at all | Repairs are made of these |

| Passed over | Because |
|---|---|
| The landmark in each write of a controller's log, or a write of its own soon after each change | Both narrow the window, and neither closes it |
| Excusing any outsider that has been silent for a while | A pause of all of them would then lose a revocation |
| Counting every node outside the directory | A drained node that retired just before an outage was awaited for ever, in two tests of `admission.rs`. Now none counts that is draining, or that has no replica though there are enough to go round |
| A majority of all nodes | Up to nine nodes, the directory's own are one |
| Having decisions wait as settings do | With two controllers lost, `doubt::the_others_decide_without_them…` found objects still held after its 1.2 s |

**Cost.** A command or a decision takes one more round trip and a sync, up to 100 ms until a node's next round of chores, and two messages for each node. No speed was measured.
While half of the outsiders or more are down, and they are not one machine or one region, a change of tokens or programs takes effect and is answered `undecided`. So a new token's secret is then not given out.
Seven nodes with both outsiders dead are such a case. It ends once the dead are revoked or replaced, or their replicas have been made again elsewhere. The file `landmark` has one more field.

**Test.** In `sim/forgetting/`: `so_they_are_if_everything_stops_at_the_instant_of_the_answer`, and `outsiders.rs` for the faults that must still heal. On processes, `old_disks.rs`.
`lab/spec/src/outsiders.rs` is sound for three to six outsiders, and has a counterexample without each of its four rules.

Six tests demanded an acknowledgement while every outsider was stopped, paused or cut off, which is the very run that loses it. `so_they_are_if_no_controller_has_written_since_the_answer` became the first test above.
On processes, `returning::after_a_freeze…` now counts its 10 s from when the revocation is in force.
The other four now demand that the change is *in force* within the same time: `the_directory_obeys_commands_while_no_controller_runs`, `so_do_five_that_obeyed_while_no_controller_ran`,
`the_directory_does_not_forget_a_command_of_its_last_moment` and `a_directory_whose_logs_have_lost_its_last_command…`.
A second reader found that these no longer show an answer. They cannot, under this rule. `a_change_that_no_outsider_heard_is_acknowledged_as_soon_as_most_are_back` demands one at the first moment that is safe, within 900 ms.

## An outsider with a full disk
A tester of that fix filled the disk of the only outsider of six nodes. It could not save the landmark, was excused after 1 s as a dead one is, and the revocation was then lost unnoticed.

Each save made a new file. Now a node makes the file when it starts, with two copies a page apart, and overwrites them in turn (`server/src/data_dir/landmark.rs`). Where even that needs room,
it draws on [the cushion](reads-stop-on-full-disks.md). Damage to one copy no longer erases the landmark either. A save takes two syncs, as before, and a start takes two more.

At first only whole pages were read, so a start erased the landmark that an earlier build had saved. A tester found that, and a short file is now read too.

`replicas/full_outsider_misses_a_revocation` was expected to fail, and passes. Excusing only an outsider that seems dead was passed over, since one hung disk would then stop every new token and deployment.

## The notes
Each pair of runs below needs the nodes to have the same files. But a node has had a second place since [its notes](machines-are-forgotten-with-the-disk.md), which are to lie off its disk.
They took a landmark only after a change of machines. Now they take each one, before the disk does and so before the node says that it has saved it (`server/src/notes.rs`). A start uses the higher.
So where only the data directories go back, the directory's own nodes show the loss, whoever else is down. That holds for a cluster with no outsiders too, and for a controller's landmarks, and so for payments.

| Option | Against | |
|---|---|---|
| Note only the landmarks that an answer waits for | It needs a flag from the directory to the server, and old disks of three nodes would still lose any number of payments | Not built |
| **Note every one** | The cost below | Built |

**Cost.** Two more syncs for each landmark, on the notes' file system: up to four times a second under load, and every 5 s when idle. A command waits for those too. No speed was measured.
If that file system is full or read-only, or [hangs](hung-notes-stop-the-chores.md), the node warns and goes on as before. Copies of all the disks no longer serve when put back in place, and need a restore.

**Test.** `the_notes_of_three_nodes_show_what_two_old_disks_have_lost`, on processes. Five tests there need a cluster to go back unnoticed, and now delete the notes as well.
So does `replicas/full_outsider_misses_a_revocation`, which a tester found to pass by the notes alone. The `old_directory_*` and `old_controller_*` faults of `lab/outside` delete the noted landmarks of the disks that go back.
The simulator has no notes, so its old disks are whole machines.

## What is left
Since [reboots close the cluster](../reboots.md), the run that loses data waits for an operator, and so does its twin. The rest of this section is from before that rule.

From here on, a *disk* includes the node's notes, as it does in a snapshot of a whole machine, or if they share a device.

In each pair of runs, the nodes that are up at the last start have the same disks, bit for bit, and hear only each other. So whatever they do in one they do in the other. The second is a power cut beside
at most one dead machine, and heals today. That leaves only the moment of the revocation, when at most one machine is down, and an answer is promised too.

| Loses a revocation | Its harmless twin |
|---|---|
| Six nodes. The sixth dies, or its disk hangs. A token is revoked, all stop, the other five disks go back to the moment of that fault, and all start | All six lose power at that moment |
| The sixth is away when the five disks are copied. It returns, a token is revoked, and it is away again when the copies are put back | It has been dead throughout, and the others lose power |
| Seven nodes. One outsider is away at the copy and at the start, and the other from the copy until the start | The first has been dead throughout, and the others lose power |
| Five nodes' disks are copied, three more nodes join, and a token is revoked. The copies are put back, and start before the three | Nobody joined, and the five lose power |

A tester showed the last as `replicas/grown_cluster_forgets_a_revocation`, which is expected to fail. No wait before the answer helps there: all eight nodes had saved the landmark. The directory stops as soon as it hears
one of the three, and serves again once its real disks are back. [A node's notes](machines-are-forgotten-with-the-disk.md) tell the runs apart, unless they go back too, as in a snapshot of the whole machine.
Once there were notes the case passed, since it put back the disks alone. It now puts back both.

A region that has half of the outsiders or more can play the part of that one machine. Refusing every revocation while one machine is down would close the first and the third.
`two_old_disks_of_three_nodes_lose_no_command_in_silence` is the smallest case of the kind, and is expected to fail. The model pins the limits for one outsider and for two.

The lower rows of the first table can still be lost with all the directory's disks, if no outsider that is heard had saved them. So can the time, and a controller's landmark or term, of the last 500 ms under load.
The model does not have the outsiders change between the copy and the start. If most were dead from the copy on, were given up, and are back for the start, they know nothing of what is lost.

A second reader agreed with the first and the last pair, but not with the two between. Their twins are a dead machine and a power cut, after which the promises let a cluster wait for `--gone`.
So a start that excused no outsider would close both, at that cost. Nor has the paragraph above this one a pair.

That was tried, by dropping `was_absent` from the nodes that `Told::count_nodes` awaits. The second pair's loss was then stopped. But two fault tests of `sim/forgetting/` failed:
`a_dead_outsider_holds_up_no_command_and_no_later_start` and `nor_does_a_lost_region_that_has_half_of_the_outsiders`. Nine nodes that had lost a region could restart only by writing that region off for good.
So it is not in force, and no test on processes was run with it. `an_outsider_that_was_away_at_the_copy_is_awaited_too` is expected to fail.
