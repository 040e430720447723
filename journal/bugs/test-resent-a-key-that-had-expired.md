# A test of long doubts could resend a key that had rightly expired

**Fixed in the test, on a cause that is reasoned and not shown.**

`a_doubt_that_outlasts_the_retention_lets_no_key_pay_twice` failed once, on a machine with a load of 200. A key that was in the history ran again when it was resent. Its cluster was not kept.

The test resends every key that was left without an answer, 90 s later, under a retention of 60 s. It took all of those to be in doubt, or never to have committed.
But a payment can also commit, with its outcome known to the payer's controller, and lose only its answer. If it is older than the oldest doubt, its receipt then expires after 75 s, as [the rule](../retention.md#the-rule) says.
On a quiet machine the answer leaves 30 ms before the outcome arrives, so that hardly happens. On a starved one the gateway can be killed between the two, or the send can time out.

The test now leaves out the keys that already have a receipt when the wait begins. A payment in doubt has none, so it is judged as before. If the test fails so again, the fault is the product's.
