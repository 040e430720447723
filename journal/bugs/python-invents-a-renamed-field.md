# The generated Python client made up the value of a renamed field

**Found by** a tester of the clients.

**How it showed.** After a deployment renamed `frozen`, a client that was generated earlier read a frozen account as `frozen=False`, on every route.

**Cause.** A member that an answer lacked fell back on its dataclass's default, which is there for making arguments.

**Fix.** A missing member raises `OutOfDate` if the answer also has one that the client does not know, as it always has after a renaming. The TypeScript client fills in no defaults.

The first fix raised for any missing member. Its tester showed that a *result* has only the members of the version that ran, so a newer client could not read the answer to a resend.

**Cost.** A result from which a later version has only dropped a member still shows that member's default. It cannot be told from an earlier version's. A kind's fields are never dropped.

**Test.** `test_the_default_of_a_field_that_was_renamed_is_not_passed_off_as_its_value`, which failed without the fix, and `test_an_earlier_versions_result_may_lack_a_member_that_has_a_default`, which failed with the first.
