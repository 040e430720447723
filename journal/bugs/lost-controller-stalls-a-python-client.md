# One lost controller held up a Python client's sends to the others

**Status.** Fixed.

**Found by.** A tester of the clients.

**How it showed.** At 500 sends a second, with one controller of three lost, those to the other two took a median of 8 to 10 s, and not 0.04 s.

**Cause.** Sends to the lost controller are tried again for 30 s, so thousands were waiting for the client's 256 places, in one queue with all the rest. Their slow failures also shrank its window.

**Fix.** Requests that a controller has failed as `unreachable` share a quarter of the places. A 503 does not shrink the window.

**Test.** `test_resends_to_a_lost_controller_leave_room_for_other_sends`.

**Cost.** When the controller is back, that backlog goes 64 at a time.
