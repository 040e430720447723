# A closed standard error aborted a command

**Every line that a command writes to standard error now goes through `hopwire_progress::tell`, which ignores a failure.**

A tester, which was a language model, ran `hopwire send --json --file F 2>&1 | head -1`. The next line of progress made `eprintln!` panic, and the command died by SIGABRT with a third of the file paid.
[Standard output](lost-output.md) had been mended for this before, and standard error had not. The command's crate now hides the standard macro with its own, so new code cannot bring the fault back there.

It costs nothing. The test is `a_file_is_sent_to_its_end_though_standard_error_is_full`.
