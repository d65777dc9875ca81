# Bug 2424: a logger that was slower than Varnish did not stop

**How it showed.** On three starved cores, two tests restarted Varnish's logger under traffic. It was still running eight minutes after its `SIGTERM`. Its losses were marked.

**Found by** a model hunting for tests that fail now and then.

**Cause.** Each step copied until it met the ring's end, and the logger looks for a signal only between steps.

**Fix.** Once the logger is told to stop, a step ends when it has passed the eighth of the ring that was newest at its start. A logger that stops with records unread notes that it is absent, even if Varnish has just ended. So a boot that takes them is a gap.

**Test.** `deploy.TestALoggerThatCannotKeepUpStopsWhenItIsTold`. No test has Varnish end during the last step.

**Cost.** Its first form ended every step so, which caused [bug 2502](2502-a-busy-logger-paused-with-records-unread.md).
