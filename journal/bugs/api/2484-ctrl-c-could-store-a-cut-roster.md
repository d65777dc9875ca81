# Bug 2484: Ctrl-C could store a cut roster

**How it showed.** Ctrl-C on `export | treetop roster --remove -` removed the unread branches, in 2 of 383 tries on a busy machine (`ctrl-c-applies-cut-roster`).

**Found by** a model testing the core.

**Cause.** The same signal ends the writer. The end of its output could be read before the signal had ended the context.

**Fix.** `input` waits 250 ms for an interrupt before it reports the end of standard input. A model testing this fix cut the roster through `/dev/stdin` in 9 of 578 tries, so any file that is not regular is now read in that way.

**Test.** `main.TestInputThatEndsJustBeforeAnInterruptIsNotWhole` and `main.TestAFileThatIsNotRegularIsReadAsStandardInputIs`.

**Cost, and what is left.** A command that reads to the end takes that much longer. A writer that dies alone, or over 250 ms before the signal is handled, leaves the same bytes as a short roster. Export to a file first.
