# The generated Python client made up the value of a renamed field

**Found by** a tester of the clients.

**How it showed.** After a deployment renamed `frozen`, a client that was generated earlier read a frozen account as `frozen=False`, on every route.

**Cause.** A member that an answer lacked fell back on its dataclass's default, which is there for making arguments.

**Fix.** A missing member raises `OutOfDate` if the answer also has one that the client does not know, as it always has after a renaming. The TypeScript client fills in no defaults.

The first fix raised for any missing member. Its tester showed that a *result* has only the members of the version that ran, so a newer client could not read the answer to a resend.

**A dropped member.** A result from which a later version had only dropped a member still showed that member's default, since it cannot be told from an earlier version's. It need not be: neither version computed that value.
Such a result is now decoded without the member, and only reading that member raises `OutOfDate`. A kind's fields are never dropped, so they keep their defaults.

**Cost.** Code that read a new member of an earlier version's result got its default, and now gets that error.

**Test.** `test_the_default_of_a_field_that_was_renamed_is_not_passed_off_as_its_value`, which failed without the fix, and `test_a_result_that_lacks_a_member_does_not_show_its_default`.
