# `hopwire test` passed over tests in subfolders, and reported success

**Status.** Fixed.

**Found by.** A user of the command.

**How it showed.** With failing tests in `tests/margin/bad.test` and `tests/Bad.TEST`, it printed "0 failed".

**Cause.** It listed one folder, compared the ending exactly, and took a folder that it could not read for an empty one. A file whose lines
end in CR alone was one line: a test with a long name and no steps.

**Fix.** It walks all of `tests/`, ignores case, and stops at what it cannot read. It warns of a name such as `jar.test.txt`.

**Test.** `every_test_of_a_program_is_run_wherever_and_however_it_was_saved`.

**Cost.** Tests that were parked in a subfolder now run.
