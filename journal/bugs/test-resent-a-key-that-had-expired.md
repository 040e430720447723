# A test of long doubts could resend a key that had rightly expired

**Fixed in the test. The cause has been reproduced, and the product kept its promise.**

`a_doubt_that_outlasts_the_retention_lets_no_key_pay_twice` failed once, on a machine with a load of 200. A key that was in the history ran again when it was resent. Its cluster was not kept.

## The cause

The test resent every key that was left without an answer, 90 s later, under a retention of 60 s. It took all of those to be in doubt, or never to have committed.
But a payment can also commit, with its outcome known to the payer's controller, and lose only its answer. If it is older than the oldest doubt, its receipt then expires after 75 s, as [the rule](../retention.md#the-rule) says.
On a quiet machine the answer leaves 30 ms before the outcome arrives, so that hardly happens. On a starved one the gateway can be killed between the two.

A second reader showed this with the old test, by putting a proxy before the gateway that held each answer for 300 ms. Its first scene failed as it had on the loaded machine.

| Of that scene's 40 keys | When the wait began | Resent after the wait |
|---|---|---|
| 4 had committed before the oldest doubt | Each had its receipt, and a resend got it | Ran again |
| 12 were in doubt, and committed at the end | The receipt could not be read yet | Got the first answer |
| 24 never committed | The same | Ran once |

## Can a client that follows the manual pay twice?

It cannot. The old test began a new call for each key after the retention, and [the promise](../../docs/promises.md#the-life-of-a-key) calls that a new request. The four keys' controller had served resends throughout.

| A client that resends after the retention | Is told |
|---|---|
| Within one call of a client library, however long its process slept | `too_old`, since the call gives `Hopwire-Doubt-After`. It then ends as unknown |
| With `--key`, `send --file`, or a client that keeps its keys | The first answer, or `too_old` for good if the first send had a date |
| In a new call of a library, with the old key | Nothing: it runs again. Each library's `send` says so |

## The test

The first mend left out the keys that had a receipt when the wait began. That was looser, since it also left out receipts that a doubt must keep. And it could still fail, if that one look timed out.

The test now looks for receipts throughout the wait, and leaves no key out. One that was in doubt, or is later than one that was, is judged as it always had been.
An older key whose receipt was seen is resent with `Hopwire-Doubt-After`, and must not run again. Every scene has one such key, and one that was settled after the doubts began.

It passed five times of five on four cores, and failed twice of two with a planted bug that let receipts expire up to the newest doubt, and not the oldest.
With four of its clusters on one core, three passed, and the fourth timed out while its cluster was being founded.
