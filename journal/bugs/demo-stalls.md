# The demo stalls without a controller

**Status.** Fixed.

**Found by.** A reader who looked for the blind spots of the project's own checks.

**How it showed.** With one of its four controllers killed, `hopwire demo` settles nothing for over 10 s at a time, although many
of its deals need only the other three.

**Cause.** The demo's own traffic. It keeps at most 500 deals open (`crates/hopwire/src/demo/market.rs`), and those
places fill with deals that need the lost controller and resend for 30 s.

**Fix.** When every place is taken, a deal that is over 2 s old gives up its own to a new one.

**Test.** `deals_that_wait_for_a_lost_controller_do_not_keep_the_others_out`, in that file. On real processes about half of the deals
now go on settling.

**Cost.** While a controller is down, the demo stops following such deals sooner, so its count can miss a few that settle later.
