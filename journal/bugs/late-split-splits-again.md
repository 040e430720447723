# A late copy of a split split again

**Status.** Fixed. A split requires `Hopwire-Seen`, and is `overtaken` if a split of that controller was ordered after that version.

| Option | Taken | Why |
|---|---|---|
| Require `Hopwire-Seen`, as other commands do | Yes | The directory already kept the version of each controller's last split, and the API never gave it one to compare. So the protocol is unchanged |
| Have the request name the controller's last child | No | It would be a second way to say what a command was made against |

**How it showed.** Three copies of one request made three splits, and nothing joins controllers again. The route had been left without the header because a late split undoes no other command.

**What is left.** If a request is refused because its controller is moving, a copy that arrives after the move makes the one split that was asked for.

**Test.** `late::a_late_copy_of_a_split_does_not_split_again`.

**Cost.** A split by plain HTTP needs the header. In return, `hopwire split` now tries again through a node's failure, where it used to ask only once.
