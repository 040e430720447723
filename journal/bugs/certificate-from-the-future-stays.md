# A certificate from the future stayed

**Found by** a tester of a node's surroundings.

**How it showed.** A node with `ca.key` started once with its wall clock 30 days ahead. With the clock right again, clients got "certificate is not yet valid", and the status was healthy.

**Cause.** The node signed by its wall clock before it knew the cluster's time. After that, both the choice between two certificates and the need for a new one went only by their ends.

**Fix.** A certificate that has not begun by the cluster's time is due. Of two, a node shows the one that is valid by more of its two clocks, and then the one that lasts longer.
While it does not know the cluster's time, it goes only by their ends.

| Option, judged by reading | Why not |
|---|---|
| Prefer what is valid by the wall clock | A clock that is stepped back would bring back an expired certificate from the folder of keys |
| Prefer what is valid by the cluster's time | That is behind after a long outage, and the operator needs a valid certificate to open the cluster |
| Sign nothing until the cluster's time is known | A node that cannot reach the directory could not be asked why. It would also not mend a certificate that is already cached |

**Cost.** One more renewal after an outage of over a day.

**Test.** `certificates::a_certificate_that_a_wrong_clock_has_dated_in_the_future_is_replaced`.
