# The check said "held" of seconds that it could not time

**Status.** Fixed.

**Found by.** The check of the promises from outside, on a loaded machine.

**How it showed.** `outside/check` printed "held" for the promises about time after a run in which 234 of 362 s could not be timed.
Only a line among its observations said so, and its table did not.

**Cause.** Seconds in which the recorder ran late are left out of the timing, and the verdicts did not know of it.

**Fix.** Such a row now reads "held in the 128 of 362 s that could be timed", in the terminal and in the table.

**Test.** `outside/test_verdicts.py`.

**Cost.** None.
