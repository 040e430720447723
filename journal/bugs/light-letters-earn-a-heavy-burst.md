# Light letters earn places for a burst of heavy ones

**Status.** Open. `shares::so_does_one_that_follows_light_letters` is expected to fail.

**How it shows.** A member's letters are held to its fuel quota by their dispatcher, which learns what a run has cost only when it comes home. That used to let 32 deliveries overshoot for each controller.
A [window](../letters-in-batches.md#the-window) that light letters have earned can have about 6,000 places, and heavy letters that wait behind them take all of those at once.
In the test, the quota allows 60 heavy letters in two seconds, and over 120 arrive if 400 light ones went first.

**What still holds.** The debt is kept, so the member's letters then wait until the average is within its quota. The runs take turns with other callers', and long ones get a quarter of a node's threads.
On real processes, with 1,600 light letters and 800 of about 20 million fuel on one line, another firm's sends to that same target took 50 to 60 ms throughout.

| Option | Verdict |
|---|---|
| Limit the window to what the quota would allow if every letter burnt all its fuel | No. That is 20 places under the default quota |
| Judge a letter by the last runs of its handler | No. Its arguments can make it heavy |
| Have the node that runs an earned delivery turn it away when its poster is over the quota there, as it does a request | The likely fix. A run does not say that it is earned, and a new field in it must be kept from nodes of protocol 26 |
