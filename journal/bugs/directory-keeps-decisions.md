# The directory kept its decisions while a link was broken

**Status.** Fixed.

**In the joined node.** Fixed again: see [the directory](../the-directory.md).

**Found by.** A reviewer of the fix for [a lost controller that locked objects](lost-controller-locks-objects.md).

**How it showed.** With homed placement and one link between regions down, two replicas of the directory kept every decision that
they made, without bound.

**Cause.** A decision goes once every participant's settled mark covers it. A replica knew only the marks of the controllers whose
polls reached it.

**Fix.** It also goes by the marks that its own polls bring from the other replicas (`Directory::hear_settled`). A mark stays true
for ever, so it does not matter who brought it.

**Test.** In `crates/sim/tests/sim`: `seals::the_directory_forgets_while_a_link_between_regions_is_broken`.

**Cost.** None.
