# The demo stalls without a controller

**Status.** Open.

**How it showed.** With one of its four controllers killed, `hopwire demo` settles nothing for over 10 s at a time, although many
of its deals need only the other three.

**Cause.** By reading, the demo's own traffic. It keeps at most 500 deals open (`crates/hopwire/src/demo/market.rs`), and those
places fill with deals that need the lost controller and resend for 30 s.

**Fix.** Not tried yet. A deal that is told `unreachable` could give up its place at once.

**Test.** [`edges/demo_stalls_without_a_controller`](../cases/edges/demo_stalls_without_a_controller.py), expected to fail.

**Cost.** Not known yet.
