# Bug 2302: an empty outbox refuses a new name (open)

**How it showed.** A shipper ran on an empty log under a wrong branch's name. Under the right one it exited, and said that its outbox had the first one's requests.

**Found by** a model testing the latest fixes.

**Cause.** Only a blank outbox takes a new name, and it stops being blank once the log is opened.

**Fix.** None. One was built and undone. An outbox that had had no line took a new name, if one more reading of the log found none either. That reading committed nothing, since lines that were served while the shipper was off may be of either name.
It mended this case, and caused bugs [2466](2466-a-refused-visit-renamed-an-empty-outbox.md) and [2467](2467-a-renamed-outbox-claimed-a-loss.md), which are worse than a refusal. An outbox has more of its branch than the name: its batches' numbers, and what it knows of imports and other producers.
A narrower rule passed all three cases: only an outbox with just its first batch, and only for a branch with no such shipper. It was not kept, since no tester had tried it and one restart under the wrong name defeats it.

**Test.** `ship.TestAnOutboxThatNeverHadALineServesAnyBranch` is expected to fail.
