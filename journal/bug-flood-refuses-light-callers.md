# One member's flood gets light callers refused

**Status.** Open.

**How it showed.** In [the check from outside](../docs/checked-from-outside.md#after-the-fixes), on a busy machine, a member with
no quota sent a flood that burnt fuel, and up to a third of light callers' requests got `overloaded`, for 11 s. That was in three
runs of six.

**Cause.** Not found.

**Fix.** Not tried yet.

**Test.** [`commit/a_heavy_flood_gets_light_callers_refused`](../cases/commit/a_heavy_flood_gets_light_callers_refused.py),
expected to fail. There the light firm's failures are [called `unreachable`](bug-overload-called-unreachable.md), so its cause may
differ.

**Cost.** Not known yet.
