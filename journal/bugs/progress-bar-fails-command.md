# A progress bar could fail its command

**Found by** a reviewer of the checks, a model, in one of three runs of the full test suite.

**Symptom.** `backup` exited 1 with a `NullPointerException` in the progress bar library, while another test in the same process ended its bar.

**Cause.** The library keeps one static terminal. Its default consumer opens and probes that terminal without the lock under which every ending bar clears it.

**Fix.** `ProgressDisplay` supplies the library's single-line consumer, which reads only the width, under that lock. A command shows one bar at a time, so it needs no cursor movement.

**Failed attempts.** Eight threads with 1,000 bars each, and a thread that closed the terminal in a loop, did not hit the window of a few instructions.

**Test.** `ProgressDisplayTest` holds the lock, and checks that a new bar leaves the terminal alone.
