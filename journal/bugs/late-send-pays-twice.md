# A send that arrived late paid twice

**Status.** Fixed. In `383fbcbf` a send without a date could still pay twice if a *proxy* held it, since it has the same bytes as a new one.

**In the joined node.** Fixed wholly: the receipt of a send with no date [never expires](../dating-requests.md).

**Found by.** The developers had written it into the documents as an exception, and who met it first is not recorded.
A reader of the code for time who had written none of it showed it on real processes.

**How it showed.** A node was paused for longer than the retention, with payments in its sockets. Their clients had
paid through another node, with the same keys. When the node went on, it paid again. Separately, sends that were under way
at a leap of time were answered `contended`, naming an object that nobody else had touched.

**Cause.** A controller votes No to a send that is older than a grace, but the age counted from when the replica took it.
And that No gave no reason, so the gateway blamed the object and tried again in vain.

**Fix.** Every send has a cluster time that had come before it was sent.
- Every answer has the header `Hopwire-Time`, which a majority of the witnesses has shown. The three clients hand the
  latest back as `Hopwire-Sent-After`. No clock of the client's takes part, not even to add the time since.
  A date that the node does not know to have come is passed over, since a false one would hide a pause.
- A new date would make a resend look new. So after a doubt the clients also give `Hopwire-Doubt-After`, the date of the first try that may
  have been applied, and a node dates the resend no later than the retention after that. Without it, a client that was patient or
  asleep for longer than the retention paid twice. That date is [the one that the try itself bore](idle-client-dates-doubt-late.md).
- For plain HTTP, the thread that reads the sockets notes that time ten times a second (`api/lookout.rs`). A request bears a
  note from before its socket, or the listener's queue, was last found empty. Notes age by ticks, and not by a clock.
- The No has a reason, and is answered at once as `aborted`, with the new code `too_old`, unless it grew old by real contention. A send that has used half the
  grace before it arrives is turned away before it runs, so no client can fell a lane's batches by its dates.
  A send whose receipt is still there gets that. After an `unknown`, the clients still report `unknown`.

A send grows old by cluster time, and receipts aged by their leader's clock. So while the witnesses froze again and again, a resend could outlast its receipt without growing old.
A leader now counts no more than it has seen cluster time advance (`a_resend_that_is_held_up_while_the_witnesses_freeze_does_not_pay_twice`).

A caller that itself resends after the retention makes a new request, as before. A client that has never been told a time
[learns it first](first-send-has-no-date.md).

**Test.** `a_send_that_was_held_before_any_node_read_it_finds_its_receipt_or_is_too_old` and
`sends_that_a_leap_overtakes_are_told_that_they_are_too_old_and_not_contended` in the simulator,
`a_send_is_dated_before_the_pause_unless_its_client_gives_a_date` and the others of `api/tests/late.rs` and `lookout.rs` in the node, and
`a_send_bears_the_time_last_told_and_is_dated_again_if_that_is_too_old` and `no_time_that_is_told_later_makes_a_doubt_younger` in each client.
`retention::so_does_one_without_a_date` shows what is left, and is expected to fail.

**Cost.** Once any key has expired, a client that is new or was idle for 30 s needs one more exchange, and a plain send
can get `too_old` for up to a second after a node starts or wakes, or time leaps. A send in doubt stays `unknown` if time has leapt by the retention
and it has no receipt. A header each way, and another in a resend. A journey carries
the date (protocol), and a logged No its reason (format). The metrics count `too_old` among `unreachable`.
