# Bug 575: while etcd is slow, an edit fails the questions of a crowd

This is the bug as it stood at `bae4d86b`. See [what became of it](../../checks/830-what-became-of-the-known-bugs.md).

**How it showed.** etcd was 120 ms from a coordinator with 100 askers. Each edit of the roster at another coordinator gave 503 to 10 to 30 questions.
Some were told to put back `fleet.db` or run `treetop accept-roster`, though nothing was lost. No answer was wrong.

**Found by** a tester, in runs of the checker on a loaded machine, and then with real processes and a slow relay.

**Cause.** A question in a crowd goes ahead before etcd is read, so that a 429 is not late. It then cannot tell whether a change was confirmed before it arrived, and to start again would take over three round trips.
A branch often shows the change before etcd does. The refusal then gave the advice for an outdated coordinator at once, without the usual 2 s for catching up.

**Fix of the advice.** With etcd, such a question is only told to ask again. One that finds the coordinator outdated for 2 s still gets the advice, which begins with reaching etcd.

**Why the 503 is open.** To wait for the read before admission breaks `refuses-soon`, and to pass over the news can give an exact answer on an old roster.
A question would have to wait between its admission and its first round, and be planned again if the read brings news. That is a change of the scheduler, and was not tried.

**Tests.** `coordinator.TestAQuestionThatAnEditOvertakesIsNotToldOfALoss`. `TestAnEditFailsNoQuestionOfACrowdWhileEtcdIsSlow` is marked as open.

**Cost.** If etcd has really lost a change, the questions that are under way when that shows get no advice. The next ones do.

**Tests that are gone.** Commit `02d567ec` took out `TestAQuestionThatAnEditOvertakesIsNotToldOfALoss`.
