# The generated Python client made up the value of a renamed field

**Found by** a tester of the clients.

**How it showed.** After a deployment renamed `frozen`, a client that was generated earlier read a frozen account as `frozen=False`, on every route.

**Cause.** A member that an answer lacked fell back on its dataclass's default, which is there for making arguments.

**Fix.** Any missing member raises `OutOfDate`, since a node writes them all. The TypeScript client fills in no defaults.

**Cost.** None.

**Test.** `test_the_default_of_a_field_that_was_renamed_is_not_passed_off_as_its_value`, which failed without the fix.
