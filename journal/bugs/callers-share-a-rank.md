# Callers with one name share a rank

**Status.** Fixed.

**Found by.** A reader who looked for security holes, and had written none of the code.

**How it showed.** A member that was given the name `operator` had the operator's sends refused along with its own flood.

**Cause.** Ranks, places and fair turns were keyed by the name, which a member, an auditor and an operator may share.

**Fix.** They are keyed by role and name: at the door, in a node's places, in a gateway's open transactions, in the backlog, and
in a lane's load. What is stored stays keyed by name: receipts, the shares of waiting letters, and the quotas that an operator
sets.

**Test.** `a_flood_does_not_hold_up_an_operator_of_the_same_name` and `an_auditor_has_places_though_a_member_of_its_name_has_none`
in `node`, and `an_operator_does_not_wait_behind_a_member_of_its_name` in `controller`.

**Cost.** None.
