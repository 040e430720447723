# A controller served without its half after a confirmation

**Status.** Fixed, unless the operator accepts a loss or declares the witnesses gone.

**Found by.** It was left open by [the three forgetful disks](three-disks-forget-a-half.md#what-is-left). A tester, which was a language model, showed it on processes in the case `controller_serves_without_its_half`.

**How it showed.** A payment committed on two controllers. The three machines of one rebooted with disks that had lost it, and the other's stayed down. The last probe confirmed the disks. Of 200 in all, the payee had been seen with 111, and the payer now had 99.

**Cause.** A group that restarts asks every node how far it had come, but does not wait for those that are down. Waiting had been built and undone, since two dead machines then stopped every controller with nobody there to help.

**Fix.** Three disks that forget together come with a reboot, and so with a closure and an operator. The node that has the evidence now holds it back until at most one replica of each controller is silent, and then for another second, in which the groups ask the newcomers.
After 5 s it has the status name the controller that it waits for. It goes on by itself when the machines return. Revoked machines are not waited for, so `--gone` is one way out.
`--accept-loss` is another, since `--gone` cannot be undone, and a region may be only down.

**What is left.** The confirming node sees that the witnesses run, and not that the forgetful group has heard them. If just that link is cut, the group serves until it is mended. The simulator's operator gives its evidence to the directory directly, so its scenes are as they were.

**Cost.** A confirmation takes a second longer. With two machines of one controller down, the other controllers no longer serve until the operator acts.

**Test.** `reboots::a_confirmation_waits_for_two_machines_of_every_controller_and_then_goes_on_by_itself`.
