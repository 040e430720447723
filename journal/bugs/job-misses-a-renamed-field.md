# A job's condition missed a renamed field, and the run was called done

**Status.** Fixed.

**Found by.** A tester, which was a language model, on the release build of `80eaa815`.

**How it showed.** After a renaming was rolled back, `--where class=client` visited 0 of 20 accounts. A renaming during a run's last pages left 19 of 100 out.

**Cause.** The worker sought the field under its name in the version in force, while a listing shows the latest name. It took a missing field for no match.

**Fix.** The worker goes by the kind that listings use, and finds a field there by any name that it has had. A listed object that lacks the field pauses the run, which goes on under the new name when it is resumed.
The audit's sums, the conserved rules and statements already go by a field's place.

**Test.** `jobs::a_condition_finds_its_field_by_any_of_its_names_even_after_a_rollback`, and `an_object_that_is_listed_without_a_conditions_field_is_not_passed_over` in `crates/worker/src/job/steps.rs`.

**Cost.** None.
